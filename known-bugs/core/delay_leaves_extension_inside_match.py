"""F26, F27: after a delay, the DELETE of the first of two extensions cuts a gap into the match.

Steps: book 19:00 to 21:00 and two extensions of 30 minutes; delay the feed by an hour (not with --control); DELETE both extensions.
Expected: the two hours of the match stay booked.
Cause: the revision leaves the first extension at its old time, which now belongs to the match.
"""

from federation import (
    Federation,
    create_domain,
    create_link,
    create_request,
    create_site,
    format_time,
    get_future_start_s,
    parse_time,
    run_script,
)


def check_release(is_control):
    links = [create_link(link_id, "a", "b") for link_id in ("first", "second")]
    with Federation(
        [create_domain(i) for i in "ab"], links, [create_site("stadium", "a"), create_site("studio", "b")]
    ) as federation:
        federation.call_checked("a", "PUT", "reservations/final", create_request())
        federation.call_checked("a", "PUT", "reservations/extra", {"extends": "final", "duration_s": 1800})
        federation.call_checked("a", "PUT", "reservations/penalties", {"extends": "final", "duration_s": 1800})
        if not is_control:
            federation.call_checked(
                "a", "PUT", "feeds/final/revisions/delay", {"start": format_time(get_future_start_s() + 3600)}
            )
        for request_id in ("penalties", "extra"):
            federation.call_checked("a", "DELETE", f"reservations/{request_id}")
        feed = federation.call_checked("a", "GET", "feeds/final")
        print("booked seconds of the match")
        expected, actual = 7200, sum(
            min(parse_time(part["end"]), parse_time(feed["start"]) + 7200) - parse_time(part["start"])
            for part in feed["reservations"]
        )
        print("expected:", expected)
        print("got:     ", actual)
        return actual == expected


run_script(check_release)
