"""Runs jobs concurrently: each pinned to cores, or in the background on the time that the pinned jobs leave idle."""

import math
import os
import signal
import time
import traceback
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from enum import StrEnum
from pathlib import Path

from supervisor import supervise_command

SKIPPED_EXIT_CODE = 77
# With fewer cores, one job runs at a time.
MIN_CORE_COUNT_FOR_BACKGROUND = 8
CORES_PER_BACKGROUND_JOB = 4
# A multiple of every `jobs_per_core`.
SLOTS_PER_CORE = 6
DIRECTORY_PLACEHOLDER = "{directory}"


@dataclass(frozen=True)
class Cores:
    """A job is pinned to `count` cores, and reserves 1 / `jobs_per_core` of each."""

    count: int
    jobs_per_core: int = 1

    @property
    def slots_per_core(self) -> int:
        return SLOTS_PER_CORE // self.jobs_per_core


BACKGROUND = Cores(0)


@dataclass(frozen=True)
class Job:
    """`name` is STAGE or STAGE/PART. The job's own directory replaces DIRECTORY_PLACEHOLDER in `command`."""

    name: str
    command: list[str]
    cores: Cores = BACKGROUND
    environment: dict[str, str] = field(default_factory=dict)
    working_directory: str = "."
    # The names of the jobs that must have passed.
    prerequisites: tuple[str, ...] = ()
    # Jobs with the same lock run one at a time.
    lock: str | None = None
    # Selects the jobs that must have ended, if they run at all.
    starts_after: Callable[["Job"], bool] = lambda _: False

    @property
    def stage(self) -> str:
        return self.name.partition("/")[0]


class Status(StrEnum):
    PASSED = "passed"
    FAILED = "FAILED"
    SKIPPED = "SKIPPED"


@dataclass
class Run:
    """One execution of a job. `directory` is its TMPDIR. Times count from the creation of the scheduler."""

    job: Job
    directory: Path
    cores: list[int]
    start_s: float
    duration_s: float = 0
    cpu_s: float = 0
    status: Status = Status.FAILED

    @property
    def log_file(self) -> Path:
        return self.directory.with_suffix(".log")


class Scheduler:
    def __init__(self, work_directory: Path, durations_s: dict[str, float], on_end: Callable[[Run], None]) -> None:
        """`durations_s` has the expected durations. `on_end` may change the status of its argument."""
        self.ended_runs: dict[str, Run] = {}
        self._work_directory = work_directory
        self._durations_s = durations_s
        self._on_end = on_end
        self._free_slot_counts = dict.fromkeys(sorted(os.sched_getaffinity(0)), SLOTS_PER_CORE)
        self._core_count = len(self._free_slot_counts)
        self._waiting_jobs: list[Job] = []
        self._runs_by_pid: dict[int, Run] = {}
        self._start_time = time.monotonic()

    def add_jobs(self, jobs: list[Job]) -> None:
        """The unmeasured jobs start first, and then the longest."""
        self._waiting_jobs += map(self._fit_to_machine, jobs)
        self._waiting_jobs = sorted(self._waiting_jobs, key=self._estimate_time_s, reverse=True)

    def run_jobs(self, last_job_name: str | None = None) -> None:
        """Returns when the job `last_job_name` has ended, or else all of them."""
        while last_job_name not in self.ended_runs and (self._waiting_jobs or self._runs_by_pid):
            ended_count = len(self.ended_runs)
            self._start_ready_jobs()
            if self._runs_by_pid:
                self._wait_for_job()
            elif len(self.ended_runs) == ended_count:
                raise RuntimeError(f"the jobs {[job.name for job in self._waiting_jobs]} can never start")

    def terminate_jobs(self) -> None:
        for pid in self._runs_by_pid:
            os.kill(pid, signal.SIGTERM)
        for pid in self._runs_by_pid:
            os.waitpid(pid, 0)

    def get_time_s(self) -> float:
        return time.monotonic() - self._start_time

    def _estimate_time_s(self, job: Job) -> float:
        """Includes the jobs that cannot run beside `job`."""
        jobs = [other for other in self._waiting_jobs if other.lock == job.lock] if job.lock else [job]
        return sum(self._durations_s.get(other.name, math.inf) for other in jobs)

    def _is_ready(self, job: Job, running_jobs: list[Job]) -> bool:
        return (
            all(name in self.ended_runs for name in job.prerequisites)
            and not any(job.starts_after(other) for other in self._waiting_jobs + running_jobs if other is not job)
            and not any(job.lock and other.lock == job.lock for other in running_jobs)
        )

    def _start_ready_jobs(self) -> None:
        is_queue_blocked = False
        for job in list(self._waiting_jobs):
            running_jobs = [run.job for run in self._runs_by_pid.values()]
            if not self._is_ready(job, running_jobs):
                continue
            if unmet := [name for name in job.prerequisites if self.ended_runs[name].status != Status.PASSED]:
                run = self._create_run(job, [])
                run.status = self.ended_runs[unmet[0]].status
                run.log_file.write_text(f"The job did not start, because {unmet[0]} has not passed.\n")
                self._record_end(run)
            elif job.cores == BACKGROUND:
                background_count = sum(other.cores == BACKGROUND for other in running_jobs)
                if background_count < self._core_count // CORES_PER_BACKGROUND_JOB:
                    self._start_job(job, [])
            elif not is_queue_blocked and (cores := self._take_cores(job.cores)):
                self._start_job(job, cores)
            else:
                # Narrower jobs would keep taking the cores that this one waits for.
                is_queue_blocked = True

    def _fit_to_machine(self, job: Job) -> Job:
        if self._core_count < MIN_CORE_COUNT_FOR_BACKGROUND:
            return replace(job, cores=Cores(self._core_count))
        return replace(job, cores=replace(job.cores, count=min(job.cores.count, self._core_count)))

    def _take_cores(self, request: Cores) -> list[int]:
        """Returns no core if too few are free. It prefers cores that are in use, which leaves the others whole."""
        candidates = [core for core, count in self._free_slot_counts.items() if count >= request.slots_per_core]
        if len(candidates) < request.count:
            return []
        cores = sorted(candidates, key=self._free_slot_counts.__getitem__)[: request.count]
        for core in cores:
            self._free_slot_counts[core] -= request.slots_per_core
        return cores

    def _create_run(self, job: Job, cores: list[int]) -> Run:
        self._waiting_jobs.remove(job)
        # The name is short, because Chromium creates a Unix socket below TMPDIR.
        directory = self._work_directory / str(len(self.ended_runs) + len(self._runs_by_pid))
        directory.mkdir()
        return Run(job, directory, cores, self.get_time_s())

    def _start_job(self, job: Job, cores: list[int]) -> None:
        run = self._create_run(job, cores)
        if pid := os.fork():
            self._runs_by_pid[pid] = run
            return
        try:
            log_descriptor = os.open(run.log_file, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
            os.dup2(log_descriptor, 1)
            os.dup2(log_descriptor, 2)
            os.chdir(job.working_directory)
            if cores:
                os.sched_setaffinity(0, cores)
            supervise_command(
                [argument.replace(DIRECTORY_PLACEHOLDER, str(run.directory)) for argument in job.command],
                os.environ | {"TMPDIR": str(run.directory)} | job.environment,
                is_background=not cores,
            )
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(1)

    def _wait_for_job(self) -> None:
        pid, wait_status, usage = os.wait4(-1, 0)
        run = self._runs_by_pid.pop(pid)
        for core in run.cores:
            self._free_slot_counts[core] += run.job.cores.slots_per_core
        run.duration_s = self.get_time_s() - run.start_s
        run.cpu_s = usage.ru_utime + usage.ru_stime
        statuses = {0: Status.PASSED, SKIPPED_EXIT_CODE: Status.SKIPPED}
        run.status = statuses.get(os.waitstatus_to_exitcode(wait_status), Status.FAILED)
        self._record_end(run)

    def _record_end(self, run: Run) -> None:
        self.ended_runs[run.job.name] = run
        self._on_end(run)
