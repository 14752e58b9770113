"""K30; S25, F1, V1: after a rollback of the last second, a reservation whose DELETE got 200 reads `releasing` again.

Steps:
1. Origin a has the neighbours b and c. Book `final` to b, pause b, and DELETE `final`, which gets 202.
2. Book a reservation within a, which sends a's position to c.
3. Within the next second: take a snapshot of a's disk, let b continue, repeat the DELETE, which gets 200, and kill a and b.
4. Revert a to the snapshot, and start it. --control does not revert it. b stays down.

Expected: GET of `final` shows `released`, or gets 503.
At adc90eb: it gets 200 with `releasing`.
Cause: the credit record is in no neighbour's evidence, and Release.mayBeReleased ends the wait once the path has stalled.
"""

import signal
import time

from federation import Federation, create_domain, create_link, create_request, create_site, require, run_script


def check_release(is_control):
    sites = [create_site("stadium", "a"), create_site("local", "a"), create_site("studio", "b")]
    with Federation(
        [create_domain(i) for i in "abc"], [create_link("a-b", "a", "b"), create_link("a-c", "a", "c")], sites
    ) as federation:
        federation.call_checked("a", "PUT", "reservations/warm-up", create_request())
        federation.call_checked("a", "DELETE", "reservations/warm-up")
        federation.call_checked("a", "PUT", "reservations/final", create_request())
        federation.signal_nodes(federation.list_nodes("b"), signal.SIGSTOP)
        federation.call_once("a", "DELETE", "reservations/final", timeout_s=1.5)
        time.sleep(2.5)
        start_s = time.monotonic()
        federation.call_checked("a", "PUT", "reservations/local", create_request(destination="local"))
        federation.create_live_snapshot("a", "recent")
        federation.signal_nodes(federation.list_nodes("b"), signal.SIGCONT)
        federation.call_checked("a", "DELETE", "reservations/final")
        require(time.monotonic() - start_s < 0.9, "step 3 took more than 0.9 s")
        federation.kill_nodes(federation.list_nodes("a", "b"))

        if not is_control:
            federation.revert_to_snapshot("a", "recent")
        federation.start_nodes(federation.list_nodes("a"))
        federation.find_leader("a")
        status, reservation = federation.call_until_final("a", "GET", "reservations/final", timeout_s=10)
        print(f"expected released or 503, got {status} {reservation.get('state') or reservation.get('detail')}")
        return status == 503 or reservation.get("state") == "released"


run_script(check_release)
