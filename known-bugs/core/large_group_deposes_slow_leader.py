"""R2, X18: on a busy host, a group of 256 members with the largest labels causes an election.

Steps: give the origin's leader 5 ms of every 100 ms, as a busy host would. Book groups of 256 members (with --control, of 1 member).

Expected: the leader keeps its term. Actual: a follower starts an election.
Cause: the state thread plans, decides and confirms a group in one turn each, and answers no fetch of a follower meanwhile.
"""

import contextlib
import os
import signal
import threading
import time

from federation import Federation, create_domain, create_link, create_request, create_site, run_script

GROUP_COUNT = 5
LABELS = {f"{index:064d}": "v" * 256 for index in range(16)}


def throttle_process(pid, stop_event):
    with contextlib.suppress(ProcessLookupError):
        while not stop_event.wait(0.005):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.095)
            os.kill(pid, signal.SIGCONT)


def check_groups(is_control):
    links = [create_link(link_id, "a", "b") for link_id in ("first", "second")]
    sites = [create_site("stadium", "a"), create_site("studio", "b")]
    with Federation([create_domain("a", 3), create_domain("b")], links, sites) as federation:

        def create_group(feed_id, member_count):
            members = [
                create_request(1, request_id=f"{feed_id}-{i}", diverse_from=feed_id) for i in range(member_count)
            ]
            return {"reservations": members}

        # The backups inherit the labels.
        feed_ids = [f"feed{index}" for index in range(GROUP_COUNT)]
        warm_up_ids = [f"warm-up{index}" for index in range(30)]
        for feed_id in feed_ids + warm_up_ids:
            federation.call_checked("a", "PUT", f"reservations/{feed_id}", create_request(1, labels=LABELS))
        for feed_id in warm_up_ids:
            federation.call_checked("a", "PUT", f"groups/{feed_id}", create_group(feed_id, 1))
        leader = federation.find_leader("a")
        follower = next(node for node in federation.list_nodes("a") if node["id"] != leader["id"])

        def get_term():
            return federation.call_once("a", "GET", "status", node=follower)[1]["term"]

        term_before = get_term()
        stop_event = threading.Event()
        throttle = threading.Thread(target=throttle_process, args=(federation.find_pid(leader), stop_event))
        throttle.start()
        try:
            for feed_id in feed_ids:
                group = create_group(feed_id, 1 if is_control else 256)
                status, _ = federation.call_once("a", "PUT", f"groups/{feed_id}", group, node=leader, timeout_s=8)
                election_count = get_term() - term_before
                print(f"{feed_id}: status={status}; elections: expected 0, got {election_count}")
                if election_count > 0:
                    return False
            return True
        finally:
            stop_event.set()
            throttle.join()


run_script(check_groups)
