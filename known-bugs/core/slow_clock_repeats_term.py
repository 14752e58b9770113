"""A second restore uses a Raft term again if its machine has a slow clock, no progress file and an old carrier's directory.

Steps:
1. Back a up, restore it, and read its term.
2. Delete the progress file and `restore-term`, as on a new machine with an old copy. --control keeps them.
3. Restore the same backup with a clock that shows the time of the backup. A preloaded library sets it, so this needs gcc.

Expected: the second restore has a higher term.
"""

import os
import subprocess
import time
from pathlib import Path
from unittest import mock

from federation import Federation, create_domain, create_link, create_site, run_script

CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) {
        time->tv_sec = FIXED_TIME_S;
    }
    return result;
}
"""


def check_terms(is_control):
    sites = [create_site("stadium", "a"), create_site("studio", "b")]
    with Federation([create_domain(i) for i in "ab"], [create_link("a-b", "a", "b")], sites) as federation:

        def read_term():
            federation.wait_for_state("a", "awaiting_resume")
            return federation.call_checked("a", "GET", "status")["term"]

        backup_file = federation.create_backup("a")
        library_file = federation.directory / "clock.so"
        command = ["gcc", "-shared", "-fPIC", f"-DFIXED_TIME_S={int(time.time())}", "-o", library_file, "-xc", "-"]
        subprocess.run(command, input=CLOCK_SOURCE, text=True, check=True)
        federation.restore_domain("a", backup_file)
        first_term = read_term()

        (node,) = federation.list_nodes("a")
        federation.kill_nodes([node])
        if not is_control:
            Path(node["pid_file"] + ".seal").unlink()
            (term_file,) = federation.directory.rglob("restore-term")
            term_file.unlink()
        with mock.patch.dict(os.environ, LD_PRELOAD=str(library_file)):
            federation.restore_domain("a", backup_file, starts=False)
        federation.start_nodes([node])
        second_term = read_term()
        print(f"expected a term above {first_term}, got {second_term}")
        return second_term > first_term


run_script(check_terms)
