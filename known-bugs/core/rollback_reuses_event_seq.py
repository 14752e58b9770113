"""K5b; D1, V18: after a rollback of the last second, an event's `seq` is used again, so a reader misses a termination.

Steps:
1. Book `final` from a to b. After a quiet period, book a reservation within a, which sends a's position to b.
2. Within the next second: take a snapshot of a's disk, have a request refused, read the event feed, and kill a.
3. Revert a to the snapshot, and start it. --control does not revert it.
4. b terminates `final`. The reader continues after its last `seq`.

Expected: the reader gets `terminated`.
At adc90eb: that event has the `seq` of the lost `refused`, so the reader never gets it.
Cause: the floor of EventTable.getNextSeq rises only in a recovery, and RollbackGuard.start does not raise it after a full restart.
"""

import time

from federation import Federation, create_domain, create_link, create_request, create_site, require, run_script


def check_events(is_control):
    sites = [create_site("stadium", "a", 10_000), create_site("local", "a"), create_site("studio", "b")]
    with Federation([create_domain(i) for i in "ab"], [create_link("a-b", "a", "b")], sites) as federation:
        nodes = federation.list_nodes("a")
        federation.call_checked("a", "PUT", "reservations/final", create_request())
        federation.call_checked(
            "a", "PUT", "reservations/warm-up", create_request(20_000, destination="local"), statuses=(409,)
        )
        time.sleep(3)
        start_s = time.monotonic()
        federation.call_checked("a", "PUT", "reservations/local", create_request(destination="local"))
        federation.create_live_snapshot("a", "recent")
        federation.call_checked(
            "a", "PUT", "reservations/too-large", create_request(20_000, destination="local"), statuses=(409,)
        )
        last_seq = federation.list_events("a")[-1]["seq"]
        require(time.monotonic() - start_s < 0.9, "step 2 took more than 0.9 s")
        federation.kill_nodes(nodes)

        if not is_control:
            federation.revert_to_snapshot("a", "recent")
        federation.start_nodes(nodes)
        federation.wait_for_state("a", "serving")
        federation.call_checked(
            "b", "POST", "domain/terminations", {"reservation_id": "a/jelvane/final", "reason": "unpaid"}
        )
        time.sleep(1)
        print(
            "event feed:", [(event["seq"], event["type"], event["request_id"]) for event in federation.list_events("a")]
        )
        event_types = [event["type"] for event in federation.list_events("a", last_seq)]
        print(f"after={last_seq}: expected terminated, got {event_types}")
        return "terminated" in event_types


run_script(check_events)
