"""K12; F2, V16: a confirmed group is partial after its origin's restore, if a member lies within the origin.

Steps:
1. Back origin a up. Confirm a group of `remote` (a to b) and `local` (within a; with --control it goes to b too).
2. Restore a, and resume it.
3. Another request takes the capacity of `local`. The customer repeats the group.

Expected: the other request is refused, and the retry gets 201 with both members confirmed.
"""

import time

from federation import Federation, create_domain, create_link, create_site, format_time, run_script


def check_restore(is_control):
    sites = [
        create_site("stadium-1", "a"),
        create_site("stadium-2", "a", 10_000),
        create_site("truck", "a"),
        create_site("studio", "b"),
    ]
    body = {"mbps": 8000, "start": format_time(time.time() + 3600), "duration_s": 7200}
    remote = body | {"source": "stadium-1", "destination": "studio"}
    local = body | {"source": "stadium-2", "destination": "studio" if is_control else "truck"}
    group = {"reservations": [remote | {"request_id": "remote"}, local | {"request_id": "local"}]}
    with Federation([create_domain("a", 3), create_domain("b")], [create_link("a-b", "a", "b")], sites) as federation:
        backup_file = federation.create_backup("a")
        federation.call_checked("a", "PUT", "groups/match", group)
        federation.restore_domain("a", backup_file)
        federation.run_carrier("a", "resume")

        other_status, _ = federation.call_until_final("a", "PUT", "reservations/other", local)
        status, retry = federation.call_until_final("a", "PUT", "groups/match", group)
        expected = (409, 201, {"remote": "confirmed", "local": "confirmed"})
        got = (
            other_status,
            status,
            {member["request_id"]: member["outcome"] for member in retry.get("reservations", [])},
        )
        print("(status of the other request, status of the retry, outcomes of the members)")
        print("expected:", expected)
        print("got:     ", got)
        return got == expected


run_script(check_restore)
