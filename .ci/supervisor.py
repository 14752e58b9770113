"""Runs one command, and ends every process that it leaves behind. Linux only."""

import ctypes
import os
import signal
import subprocess
import sys
from contextlib import suppress
from typing import NoReturn

PR_SET_CHILD_SUBREAPER = 36
TIMEOUT_S = 3600
# The tests need this time after SIGTERM to stop their nodes and to remove their firewall tables and mounts.
TERMINATION_TIMEOUT_S = 30


def kill_children() -> None:
    while pids := subprocess.run(["pgrep", "-P", str(os.getpid())], stdout=subprocess.PIPE).stdout.split():
        for pid in map(int, pids):
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)


def supervise_command(command: list[str], environment: dict[str, str], is_background: bool) -> NoReturn:
    """Exits with the command's status. Detached nodes become children, so the resource usage includes theirs."""
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    if is_background:
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        # A node paces its replication by the load on its cores, in which only a positive nice value does not count.
        os.nice(19)
    # With autogroups, Linux applies SCHED_IDLE only within a session, and gives each session an equal share.
    # All background jobs therefore stay in one session, whereas each node has its own.
    process = subprocess.Popen(
        command,
        env=environment,
        stdin=subprocess.DEVNULL,
        start_new_session=not is_background,
        process_group=0 if is_background else None,
    )
    is_terminating = False

    def terminate_command(signal_number: int, _frame: object) -> None:
        nonlocal is_terminating
        if is_terminating and signal_number != signal.SIGALRM:
            # A second SIGTERM would interrupt the cleanup.
            return
        if signal_number == signal.SIGALRM and not is_terminating:
            print(f"error: the job has exceeded TIMEOUT_S={TIMEOUT_S}", file=sys.stderr)
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL if is_terminating else signal.SIGTERM)
        is_terminating = True
        signal.alarm(TERMINATION_TIMEOUT_S)

    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGALRM):
        signal.signal(signal_number, terminate_command)
    signal.alarm(TIMEOUT_S)
    pid, status = os.wait()
    while pid != process.pid:
        pid, status = os.wait()
    kill_children()
    exit_code = os.waitstatus_to_exitcode(status)
    os._exit(1 if exit_code < 0 or is_terminating else exit_code)
