"""K8; B3: a hold beyond a restored transit domain stays for as long as that domain's scan takes.

Steps:
1. The path is a, b, c. Back b up, and book FEED_COUNT feeds (300,000 by default; 1,000 with --control).
2. Stop b after it has voted on one more request, and before it forwards a's COMMIT. c keeps the hold.
3. Restore b. Measure from the moment at which b has a leader and sessions with a and c.

Expected: c's hold is committed or released within 10 s.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from federation import Federation, create_domain, create_link, create_site, require, run_script, wait_until

CAPACITY_MBPS = 10**11
BODY = {"source": "stadium-001", "destination": "studio-01", "mbps": 1000, "duration_s": 7200}


def check_hold_duration(is_control):
    feed_count = 1000 if is_control else int(os.environ.get("FEED_COUNT", 300_000))
    links = [create_link(f"{a}-{b}", a, b, capacity_mbps=CAPACITY_MBPS) for a, b in ("ab", "bc")]
    sites = [create_site("stadium-001", "a", CAPACITY_MBPS), create_site("studio-01", "c", CAPACITY_MBPS)]
    with Federation([create_domain(i) for i in "abc"], links, sites) as federation, ThreadPoolExecutor(1) as executor:
        backup_file = federation.create_backup("b")
        federation.run_checked("bench", "--preload", feed_count, "--duration", 0)
        executor.submit(federation.call_checked, "a", "PUT", "reservations/warm-up", BODY).result()

        federation.signal_nodes(federation.list_nodes("c"), signal.SIGSTOP)
        executor.submit(federation.call_once, "a", "PUT", "reservations/final", BODY)
        for stopped_id, continued_id in ("ac", "ba"):
            time.sleep(0.2)
            federation.signal_nodes(federation.list_nodes(stopped_id), signal.SIGSTOP)
            federation.signal_nodes(federation.list_nodes(continued_id), signal.SIGCONT)
        time.sleep(0.3)
        federation.restore_domain("b", backup_file, starts=False)
        require(federation.read_listing("c", "holds"), "c has no hold")
        require(not federation.read_listing("a", "holds"), "a has not decided the request")

        federation.start_nodes(federation.list_nodes("b"))
        wait_until(
            "b has sessions with a and c",
            lambda: all(
                n["state"] != "unheard" for n in federation.get_recovery("b").get("neighbours", [{"state": "unheard"}])
            ),
        )
        start_s = time.monotonic()
        wait_until("c has no hold", lambda: not federation.read_listing("c", "holds"), 150)
        duration_s = time.monotonic() - start_s
        print(f"feed_count={feed_count}: expected the hold to end within 10 s, got {duration_s:.1f} s")
        return duration_s <= 10


run_script(check_hold_duration)
