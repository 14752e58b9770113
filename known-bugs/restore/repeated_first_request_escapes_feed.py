"""F15, F13, S26, V14: a feed whose first reservation a restore has lost is not listed, and its DELETE leaves a reservation booked.

Steps:
1. Back origin a up. Book `final` between two sites of a (--control: to b), and revise the feed to another site in b.
2. Restore a, and resume it. b returns the revision's reservation `final:move`. No neighbour knows `final`.
3. List the feeds. The customer repeats `final`, as docs/recovery.md says, and gets 201.
4. The customer sends DELETE /v1/feeds/final, and gets 200.

Expected: the listing has the feed, since a reservation of it is booked. After the 200 no domain has an allocation.
"""

import time

from federation import Federation, create_domain, create_link, create_site, format_time, run_script


def check_restore(is_control):
    sites = [create_site("stadium", "a"), create_site("truck", "b" if is_control else "a"), create_site("studio", "b")]
    body = {
        "source": "stadium",
        "destination": "truck",
        "mbps": 8000,
        "start": format_time(time.time() + 3600),
        "duration_s": 7200,
    }
    with Federation([create_domain("a", 3), create_domain("b")], [create_link("a-b", "a", "b")], sites) as federation:
        backup_file = federation.create_backup("a")
        federation.call_checked("a", "PUT", "reservations/final", body)
        federation.call_checked("a", "PUT", "feeds/final/revisions/move", {"destination": "studio"})
        federation.restore_domain("a", backup_file)
        federation.run_carrier("a", "resume")

        federation.call_checked("a", "GET", "reservations/final:move")
        listed_ids = [feed["feed_id"] for feed in federation.call_checked("a", "GET", "feeds")["feeds"]]
        federation.call_checked("a", "PUT", "reservations/final", body)
        state = federation.call_checked("a", "DELETE", "feeds/final")["state"]
        allocated_ids = [
            row["reservation_id"] for domain_id in "ab" for row in federation.read_listing(domain_id, "allocations")
        ]
        expected = (["final"], "released", [], "released")
        got = (listed_ids, state, allocated_ids, federation.call_checked("a", "GET", "reservations/final")["state"])
        print(
            "(feeds listed after the restore, state in the answer to DELETE, allocations afterwards, state of the reservation final)"
        )
        print("expected:", expected)
        print("got:     ", got)
        return got == expected


run_script(check_restore)
