"""docs/customer/feeds.md, "Extra time": `replaces` of extra time gets 400 "was released" after a move has merged it into the match.

Steps: `match` has 19:00 to 20:00, and `extra` 20:00 to 20:30. A revision moves the feed an hour earlier (--control: later).
The customer lengthens `extra` with `replaces`.

Expected: 201, since the extra time is booked.
"""

from federation import (
    Federation,
    create_domain,
    create_link,
    create_request,
    create_site,
    format_time,
    get_future_start_s,
    run_script,
)


def check_replacement(is_control):
    sites = [create_site("stadium", "a"), create_site("studio", "b")]
    with Federation([create_domain(i) for i in "ab"], [create_link("a-b", "a", "b")], sites) as federation:
        start_s = get_future_start_s()
        federation.call_checked("a", "PUT", "reservations/match", create_request(start_s=start_s, duration_s=3600))
        federation.call_checked("a", "PUT", "reservations/extra", {"extends": "match", "duration_s": 1800})
        move = {"start": format_time(start_s + (3600 if is_control else -3600))}
        federation.call_checked("a", "PUT", "feeds/match/revisions/move", move)
        replacement = {"replaces": "extra", "duration_s": 2400}
        status, document = federation.call_until_final("a", "PUT", "reservations/longer", replacement)
        print(f"status={status} detail={document.get('detail')}")
        return status == 201


run_script(check_replacement)
