"""F6, F26: `replaces` counts its duration from a start that a revision has moved.

Steps: book a feed that starts in 3 s, and move its start 10 minutes earlier. After the original start, revise its bandwidth
(not with --control). Then send `replaces` with the feed ID and `duration_s: 3600`.

Expected: the feed lasts 3,600 s. Actual: it lasts 4,200 s, and the difference is charged.
Cause: NamedPart.resolve takes the later of the start of the feed and the outdated start of the named reservation.
"""

import time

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


def check_feed(is_control):
    start_s = get_future_start_s()
    links = [create_link("first", "a", "b"), create_link("second", "a", "b")]
    with Federation(
        [create_domain(i) for i in "ab"], links, [create_site("stadium", "a"), create_site("studio", "b")]
    ) as federation:
        start_s = int(time.time()) + 3
        federation.call_checked("a", "PUT", "reservations/final", create_request(start_s=start_s))
        federation.call_checked("a", "PUT", "feeds/final/revisions/earlier", {"start": format_time(start_s - 600)})
        time.sleep(max(0, start_s + 1.5 - time.time()))
        if not is_control:
            federation.call_checked("a", "PUT", "feeds/final/revisions/larger", {"mbps": 2000})
        actual = federation.call_checked("a", "PUT", "reservations/shorter", {"replaces": "final", "duration_s": 3600})[
            "end"
        ]
        expected = format_time(start_s + 3000)
        print("end: expected", expected, "got", actual)
        return actual == expected


run_script(check_feed)
