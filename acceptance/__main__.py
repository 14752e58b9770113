"""Runs the acceptance tests. Arguments are those of `python -m unittest`; without any, all tests run."""

import signal
import sys
import unittest

from acceptance.cluster import Cluster


def run_tests() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments = sys.argv[1:] or ["discover"]
    try:
        result = unittest.main(module=None, argv=["check-acceptance", *arguments], exit=False, verbosity=2).result
    finally:
        # unittest skips its cleanups after KeyboardInterrupt.
        Cluster.close_all()
    failed_tests = {getattr(test, "test_case", test) for test, _ in result.failures + result.errors}
    # An error in setUpClass is reported through an object that is not a TestCase and is not counted in testsRun.
    failed_run_count = sum(isinstance(test, unittest.TestCase) for test in failed_tests)
    passed_count = result.testsRun - failed_run_count - len(result.skipped)
    print(f"{passed_count} passed, {len(failed_tests)} failed")
    return 0 if passed_count and not failed_tests else 1


sys.exit(run_tests())
