"""Runs the expected-failure tests that docs/known-issues.md names, on real nodes.

A script exits with 1 while its bug shows, with 0 once the product is right, and with 2 if it could not reach the state
that it tests. With --control it leaves its trigger out. This runner fails unless every script shows its bug.
"""

import argparse
import os
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from acceptance.cluster import LAUNCHER, reserve_port_block

TIMEOUT_S = 900
# Several bugs are races.
MAX_RUN_COUNT = 3
BUG_STATUS = 1
LOAD_ERROR_PATTERN = r"(?m)^(Import|ModuleNotFound|Syntax|Name)Error"


def read_cases() -> list[tuple[str, str]]:
    """Returns the pairs of bug ID and script command in docs/known-issues.md."""
    rows = re.findall(r"^\| ([a-z]+-\d+) \|(.*)$", (LAUNCHER.parent / "docs/known-issues.md").read_text(), re.MULTILINE)
    return [(bug_id, command) for bug_id, cells in rows for command in re.findall(r"`(\w+/\w+\.py[^`]*)`", cells)]


def run_script(command: str) -> subprocess.CompletedProcess[str]:
    with ExitStack() as resources:
        result = subprocess.run(
            ["timeout", "-sINT", "-k60", str(TIMEOUT_S), sys.executable, "-B", *shlex.split(f"known-bugs/{command}")],
            cwd=LAUNCHER.parent,
            env=os.environ | {"BASE_PORT": str(reserve_port_block(resources).start)},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
    return result


def check_case(case: tuple[str, str]) -> bool:
    """Returns whether the bug has shown."""
    bug_id, command = case
    for _ in range(MAX_RUN_COUNT):
        result = run_script(command)
        # Python also exits with 1 if the script cannot be loaded.
        if result.returncode == BUG_STATUS and not re.search(LOAD_ERROR_PATTERN, result.stdout):
            print(f"expected failure: {bug_id} {command}", flush=True)
            return True
    advice = "replace it with a regression test" if result.returncode == 0 else "it did not reach its state"
    print(f"FAILED: {bug_id} {command} exited with status={result.returncode}; {advice}\n{result.stdout}", flush=True)
    return False


def run_cases() -> int:
    parser = argparse.ArgumentParser("check-known-bugs", description=__doc__)
    parser.add_argument("bug_ids", nargs="*", metavar="BUG_ID", help="default: all")
    parser.add_argument("--jobs", type=int, default=1, metavar="N", help="run up to N clusters at a time")
    options = parser.parse_args()
    cases = [(bug_id, command) for bug_id, command in read_cases() if not options.bug_ids or bug_id in options.bug_ids]
    if unknown_ids := set(options.bug_ids) - {bug_id for bug_id, _ in cases}:
        parser.error(f"docs/known-issues.md has no script for bug_ids={sorted(unknown_ids)}")
    subprocess.run([LAUNCHER, "--version"], check=True)
    with ThreadPoolExecutor(options.jobs) as executor:
        results = list(executor.map(check_case, cases))
    print(f"{results.count(True)} expected failures, {results.count(False)} failed")
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(run_cases())
