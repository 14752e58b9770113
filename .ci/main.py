"""Runs the named stages or jobs, or all of them. docs/internals/testing.md describes the stages."""

import argparse
import os
import shutil
import signal
import sys
import tempfile
from fnmatch import fnmatchcase
from pathlib import Path

from jobs import BUILT_STAGES, SOURCE_STAGES, Stages, create_build_job
from report import Report
from scheduler import Job, Scheduler, Status

ALL_STAGES = ["build", *SOURCE_STAGES, *BUILT_STAGES]
DURATIONS_FILE = Path(".ci/durations.txt")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(".ci/run", description=__doc__, epilog=f"The stages are: {' '.join(ALL_STAGES)}")
    parser.add_argument("names", nargs="*", metavar="STAGE[/JOB]", help="JOB may contain wildcards")
    parser.add_argument(
        "--save-durations", action="store_true", help=f"update {DURATIONS_FILE}, by which the longest jobs start first"
    )
    options = parser.parse_args()
    for name in options.names:
        if name.partition("/")[0] not in ALL_STAGES:
            parser.error(f"unknown stage in {name!r}; the stages are: {' '.join(ALL_STAGES)}")
    return options


def select_jobs(stages: Stages, names: list[str]) -> list[Job]:
    """Returns the jobs of `stages` that `names` select, and their prerequisites."""
    selected_jobs: dict[str, Job] = {}
    for name in names:
        stage = name.partition("/")[0]
        if stage in stages:
            jobs = list(stages[stage]())
            matches = {job.name: job for job in jobs if name == stage or fnmatchcase(job.name, name)}
            if not matches:
                sys.exit("\n".join([f"error: no job matches {name!r}; its stage has:", *(job.name for job in jobs)]))
            selected_jobs |= matches
    missing_names = {name for job in selected_jobs.values() for name in job.prerequisites} - selected_jobs.keys()
    return [*selected_jobs.values(), *(select_jobs(stages, sorted(missing_names)) if missing_names else [])]


def read_durations() -> dict[str, float]:
    return {name: float(duration_s) for duration_s, name in map(str.split, DURATIONS_FILE.read_text().splitlines())}


def run_jobs(scheduler: Scheduler, names: list[str]) -> None:
    scheduler.add_jobs(select_jobs(SOURCE_STAGES, names))
    if any(name.partition("/")[0] not in SOURCE_STAGES for name in names):
        scheduler.add_jobs([create_build_job(is_incremental="build" not in names)])
        scheduler.run_jobs("build")
        if scheduler.ended_runs["build"].status == Status.PASSED:
            scheduler.add_jobs(select_jobs(BUILT_STAGES, names))
    scheduler.run_jobs()


def run_stages() -> int:
    options = parse_options()
    names = options.names or ALL_STAGES
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    os.environ.pop("BWBROKER_NODE_RUNTIME", None)
    os.environ["BWBROKER_KEEP_CLUSTERS"] = "true"
    work_directory = Path(tempfile.mkdtemp(prefix="bwbroker-ci-"))
    print(f"The logs are in {work_directory}.")
    report, durations_s = Report(), read_durations()
    scheduler = Scheduler(work_directory, durations_s, report.add_run)
    try:
        run_jobs(scheduler, names)
    except KeyboardInterrupt:
        return 128 + signal.SIGINT
    finally:
        scheduler.terminate_jobs()

    runs = scheduler.ended_runs
    if options.save_durations:
        durations_s = {name: durations_s[name] for name in durations_s if options.names or name in runs}
        durations_s |= {name: run.duration_s for name, run in runs.items() if run.status == Status.PASSED}
        DURATIONS_FILE.write_text("".join(f"{durations_s[name]:4.0f} {name}\n" for name in sorted(durations_s)))
    selected_stages = {name.partition("/")[0] for name in [*names, *runs]}
    counts = report.print_summary([stage for stage in ALL_STAGES if stage in selected_stages], scheduler.get_time_s())
    print(f"stages: {counts[Status.PASSED]} passed, {counts[Status.FAILED]} failed, {counts[Status.SKIPPED]} skipped")
    if counts[Status.FAILED]:
        return 1
    shutil.rmtree(work_directory)
    return 0


if __name__ == "__main__":
    sys.exit(run_stages())
