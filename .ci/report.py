"""Checks the JUnit reports of a job, and prints the results of the jobs and stages."""

import shutil
from collections import Counter, defaultdict
from xml.etree import ElementTree

from scheduler import Run, Status

# It needs a machine with too little memory for the full federation.
ALLOWED_SKIPS = {"io.bwbroker.lab.cluster.ClusterCommandIT.tooLittleMemoryStartsNothing()"}
SLOWEST_TEST_COUNT = 3
LOG_TAIL_LINE_COUNT = 150
FAILURE_LINE_COUNT = 16


def read_junit_tests(run: Run) -> list[tuple[str, ElementTree.Element]]:
    files = run.directory.glob("reports/TEST-*.xml")
    tests = [test for file in files for test in ElementTree.parse(file).iter("testcase")]
    return [(f"{test.get('classname')}.{test.get('name')}", test) for test in tests]


def list_failure_lines(run: Run) -> list[str]:
    """Repeats the cause of a failure in a few lines, for a viewer that keeps only the end of the output."""
    lines: list[str] = []
    for name, test in read_junit_tests(run):
        for failure in [*test.findall("failure"), *test.findall("error")]:
            trace = [line.strip() for line in (failure.text or "").splitlines() if line.strip()]
            message = [line for line in trace if not line.startswith("at ")]
            lines += [name, *message[:6], *[line for line in trace if line.startswith("at io.bwbroker")][:3]]
    lines = lines[:FAILURE_LINE_COUNT] or run.log_file.read_text(errors="replace").splitlines()[-FAILURE_LINE_COUNT:]
    return [line[:200] for line in lines]


class Report:
    def __init__(self) -> None:
        self._runs_by_stage: dict[str, list[Run]] = defaultdict(list)
        self._test_times_by_stage: dict[str, list[tuple[float, str]]] = defaultdict(list)

    def add_run(self, run: Run) -> None:
        """Fails `run` if it has skipped a test. Only a failed job keeps its directory, with its clusters."""
        tests = read_junit_tests(run) if run.status == Status.PASSED else []
        for name, test in tests:
            if (skipped := test.find("skipped")) is not None and name not in ALLOWED_SKIPS:
                run.status = Status.FAILED
                with run.log_file.open("a") as log:
                    print(f"error: {name} was skipped: {(skipped.text or '').strip()[:300]}", file=log)
        times = [(float(test.get("time", 0)), f"{run.job.name}: {name.split('.', 2)[-1]}") for name, test in tests]
        self._test_times_by_stage[run.job.stage] += times or [(run.duration_s, run.job.name)]
        self._runs_by_stage[run.job.stage].append(run)

        cores = f"cores={len(run.cores)}/{run.job.cores.jobs_per_core}" if run.cores else "background"
        details = f"{run.duration_s:.0f} s, cpu_s={run.cpu_s:.0f}, {cores}" + f", tests={len(tests)}" * bool(tests)
        print(f"[{run.start_s + run.duration_s:4.0f} s] {run.status:7} {run.job.name} ({details})")
        if run.status != Status.PASSED:
            print(*run.log_file.read_text(errors="replace").splitlines()[-LOG_TAIL_LINE_COUNT:], sep="\n")
        if run.status != Status.FAILED:
            shutil.rmtree(run.directory, ignore_errors=True)

    def print_summary(self, stages: list[str], total_s: float) -> Counter[Status]:
        """Returns the number of stages with each status. A stage without a job has failed."""
        counts: Counter[Status] = Counter()
        print()
        for stage in stages:
            runs = self._runs_by_stage[stage]
            statuses = {run.status for run in runs} or {Status.FAILED}
            status = next(status for status in (Status.FAILED, Status.SKIPPED, Status.PASSED) if status in statuses)
            counts[status] += 1
            print(f"{stage:17} {status:7} {self._describe_times(runs) if runs else 'did not run'}")
            for time_s, name in sorted(self._test_times_by_stage[stage], reverse=True)[:SLOWEST_TEST_COUNT]:
                if name != stage:
                    print(f"    {time_s:4.0f} s  {name}")
        for run in (run for stage in stages for run in self._runs_by_stage[stage] if run.status == Status.FAILED):
            print(f"FAILED: .ci/run {run.job.name}\n    log: {run.log_file}, files: {run.directory}")
            for line in list_failure_lines(run):
                print(f"    {line}")
        print(f"total time: {total_s:.0f} s")
        return counts

    @staticmethod
    def _describe_times(runs: list[Run]) -> str:
        start_s, end_s = min(run.start_s for run in runs), max(run.start_s + run.duration_s for run in runs)
        return (
            f"from {start_s:4.0f} to {end_s:4.0f} s: {len(runs):3} jobs,"
            f" {sum(run.duration_s for run in runs):5.0f} s in total, cpu_s={sum(run.cpu_s for run in runs):.0f}"
        )
