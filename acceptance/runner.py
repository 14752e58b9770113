"""Runs the tests in this process, or in several processes with one cluster each."""

import io
import multiprocessing
import os
import sys
import unittest
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, as_completed
from contextlib import redirect_stderr, redirect_stdout

from acceptance.case import FaultTestCase
from acceptance.cluster import Cluster

Test = unittest.TestCase | unittest.TestSuite

# The worker processes inherit this list through fork, because a test cannot be pickled.
_suites: list[unittest.TestSuite] = []


def list_test_cases(test: Test) -> Iterator[unittest.TestCase]:
    if isinstance(test, unittest.TestCase):
        yield test
    else:
        for child in test:
            yield from list_test_cases(child)


def split_by_cluster(test: Test) -> dict[str, unittest.TestSuite]:
    """Returns a named suite for each fault test, which take longest and so come first, and for each other class."""
    suites: dict[str, unittest.TestSuite] = defaultdict(unittest.TestSuite)
    for case in sorted(list_test_cases(test), key=lambda case: not isinstance(case, FaultTestCase)):
        suites[case.id() if isinstance(case, FaultTestCase) else case.id().rpartition(".")[0]].addTest(case)
    return suites


def run_suite(test: Test) -> Counter[str]:
    """Returns how many tests have passed, failed and been skipped."""
    cases = {case.id() for case in list_test_cases(test)}
    try:
        result = unittest.TextTestRunner(verbosity=2).run(test)
    finally:
        # unittest skips its cleanups after KeyboardInterrupt.
        Cluster.close_all()
    failed_ids = {getattr(case, "test_case", case).id() for case, _ in result.failures + result.errors}
    skipped_ids = {getattr(case, "test_case", case).id() for case, _ in result.skipped}
    # An error or a skip in setUpClass has an ID of its own, and is not counted in testsRun.
    passed_count = result.testsRun - len((failed_ids | skipped_ids) & cases)
    return Counter(passed=passed_count, failed=len(failed_ids), skipped=len(skipped_ids))


def run_suite_with_buffered_output(index: int) -> tuple[Counter[str], str]:
    output = io.StringIO()
    with redirect_stdout(output), redirect_stderr(output):
        try:
            return run_suite(_suites[index]), output.getvalue()
        except KeyboardInterrupt:
            # The executor would give this worker the next suite.
            os._exit(1)


class Runner(unittest.TextTestRunner):
    def __init__(self, job_count: int) -> None:
        super().__init__()
        self.counts: Counter[str] = Counter()
        self._job_count = job_count

    def run(self, test: Test) -> unittest.TestResult:
        """The result is in `counts`."""
        if self._job_count == 1:
            self.counts = run_suite(test)
        else:
            self._run_concurrently(test)
        return unittest.TestResult()

    def _run_concurrently(self, test: Test) -> None:
        _suites[:] = split_by_cluster(test).values()
        executor = ProcessPoolExecutor(self._job_count, multiprocessing.get_context("fork"))
        try:
            futures = [executor.submit(run_suite_with_buffered_output, index) for index in range(len(_suites))]
            for future in as_completed(futures):
                counts, output = future.result()
                self.counts.update(counts)
                print(output, file=sys.stderr)
        except KeyboardInterrupt:
            for worker in multiprocessing.active_children():
                worker.terminate()
            raise
        finally:
            executor.shutdown(cancel_futures=True)
