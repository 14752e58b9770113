"""F1, F26, F27, M13: the DELETE of impaired extra time gets 503 and releases nothing.

Steps: book a feed with an extension of 30 minutes, and delay it by 10 minutes. The access link is out for a minute at the old end
(--control: no outage). DELETE the extension.

Expected: 200, and the feed ends earlier. Actual: 503 "cannot be shortened".
Cause: since the fix of feed-26 the DELETE buys a remainder (PartialRelease), which the outage refuses.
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
    wait_until,
)


def check_feed(is_control):
    start_s = get_future_start_s()
    links = [create_link("first", "a", "b"), create_link("second", "a", "b")]
    with Federation(
        [create_domain(i) for i in "ab"], links, [create_site("stadium", "a"), create_site("studio", "b")]
    ) as federation:
        federation.call_checked("a", "PUT", "reservations/final", create_request())
        federation.call_checked("a", "PUT", "reservations/extra", {"extends": "final", "duration_s": 1800})
        federation.call_checked("a", "PUT", "feeds/final/revisions/delay", {"start": format_time(start_s + 600)})
        if not is_control:
            outage = {"link": "stadium", "start": format_time(start_s + 7200), "end": format_time(start_s + 7260)}
            federation.call_checked("a", "PUT", "domain/outages/works", outage)
            wait_until(
                "the feed is impaired",
                lambda: federation.call_checked("a", "GET", "feeds/final")["health"] == "impaired",
            )
        for _ in range(10):
            status, document = federation.call_once("a", "DELETE", "reservations/extra")
            if status == 200:
                break
            time.sleep(1)
        print(f"expected 200, got {status} {document.get('detail', '')}")
        return status == 200


run_script(check_feed)
