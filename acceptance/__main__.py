"""Runs the acceptance tests. Other arguments are those of `python -m unittest`; without any, all tests run."""

import argparse
import signal
import sys
import unittest

from acceptance.runner import Runner, split_by_cluster


def list_clusters(names: list[str]) -> int:
    loader = unittest.TestLoader()
    test = loader.loadTestsFromNames(names) if names else loader.discover(".")
    if loader.errors:
        sys.exit("\n".join(map(str, loader.errors)))
    print("\n".join(split_by_cluster(test)))
    return 0


def run_tests() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parser = argparse.ArgumentParser("check-acceptance", description=__doc__, allow_abbrev=False)
    parser.add_argument("--jobs", type=int, default=1, metavar="N", help="run up to N clusters at a time")
    parser.add_argument("--fail-on-skip", action="store_true", help="exit with 1 if a test is skipped")
    parser.add_argument("--list", action="store_true", help="print the classes and tests that have a cluster each")
    options, unittest_arguments = parser.parse_known_args()
    if options.list:
        return list_clusters(unittest_arguments)
    if options.jobs < 1:
        parser.error(f"--jobs must be at least 1, but is {options.jobs}")
    runner = Runner(options.jobs)
    arguments = [parser.prog, *(unittest_arguments or ["discover"])]
    unittest.main(module=None, argv=arguments, exit=False, testRunner=runner)
    counts = runner.counts
    if options.fail_on_skip and counts["skipped"]:
        print("A test was skipped, which --fail-on-skip counts as a failure.")
        counts["failed"] += counts.pop("skipped")
    print(f"{counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped")
    return 0 if counts["passed"] and not counts["failed"] else 1


sys.exit(run_tests())
