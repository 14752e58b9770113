"""F2, F24, V1, B5: a restore undoes a part of a confirmed group, which still reads `confirmed`, and the feed is charged again.

Steps:
1. Origin a has the feed `old` to b, and the feed `late` to c. Back a up.
2. Carrier c goes down. --control leaves it up.
3. One group releases both feeds. It gets 201, and both feeds read `released`.
4. Restore a. Carrier c returns, and a is resumed.

Expected: if the group got 201 in step 3, both feeds are released after the restore, and c has no allocation. A group that
gets no final status while c is down is correct too, and is then repeated.
At adc90eb: `old` is released and `late` is booked again, while GET of the group answers 200 with `confirmed`.
Cause: GroupHandler.answerAfter does not wait for a stalled release, and ReleaseHandler.freeAllocation seals only each
reservation's own release. No receipt names the other releases of a group without members, so
ReservationRebuilder.appendToReleasingGroup rebuilds a partial group. docs/recovery.md accepts the loss only for a call
"which got no success".
"""

import time

from federation import Federation, create_domain, create_link, create_request, create_site, run_script

GROUP = {"revisions": [{"feed_id": "old", "release": True}, {"feed_id": "late", "release": True}]}


def check_restore(is_control):
    links = [create_link("a-b", "a", "b"), create_link("a-c", "a", "c")]
    sites = [create_site("stadium", "a"), create_site("studio", "b"), create_site("remote", "c")]
    with Federation([create_domain(i) for i in "abc"], links, sites) as federation:
        federation.call_checked("a", "PUT", "reservations/old", create_request())
        federation.call_checked("a", "PUT", "reservations/late", create_request(destination="remote"))
        backup_file = federation.create_backup("a")
        if not is_control:
            federation.kill_nodes(federation.list_nodes("c"))
        status, _ = federation.call_until_final("a", "PUT", "groups/cancel", GROUP, timeout_s=10)
        print("status of the group:", status)

        federation.restore_domain("a", backup_file)
        if not is_control:
            federation.start_nodes(federation.list_nodes("c"))
        federation.wait_for_state("a", "awaiting_resume")
        federation.run_carrier("a", "resume")
        if status != 201:
            federation.call_checked("a", "PUT", "groups/cancel", GROUP)

        deadline_s = time.monotonic() + 10
        while (allocations := federation.read_listing("c", "allocations")) and time.monotonic() < deadline_s:
            time.sleep(0.5)
        feeds = {i: federation.call_checked("a", "GET", f"feeds/{i}") for i in ("old", "late")}
        group_status, group = federation.call_until_final("a", "GET", "groups/cancel")
        print("GET of the group:", group_status, group.get("outcome"))
        print("expected: both feeds released, and 0 allocations in c")
        print(
            "got:     ",
            {i: (feed["state"], feed["net_micros"]) for i, feed in feeds.items()},
            len(allocations),
            "allocations in c",
        )
        return all(feed["state"] == "released" for feed in feeds.values()) and not allocations


run_script(check_restore)
