"""F26: the DELETE of delayed extra time gets 200 and releases nothing, after the termination of the reservation that listed it.

Steps: book a feed with two extensions of 30 minutes, and delay it by an hour. The first extension's reservation now carries a part of
the match, and a carrier terminates it (--control: it does not). DELETE the first extension.

Expected: its extra time, from 180 to 210 minutes after the first start, is not booked. Actual: it is.
Cause: extra time exists only while a booked reservation lists it (ExtraTimes).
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


def check_release(is_control):
    start_s = get_future_start_s()
    sites = [create_site("stadium", "a"), create_site("studio", "b")]
    with Federation([create_domain(i) for i in "ab"], [create_link("ab", "a", "b")], sites) as federation:
        federation.call_checked("a", "PUT", "reservations/final", create_request())
        extension = {"extends": "final", "duration_s": 1800}
        extra = federation.call_checked("a", "PUT", "reservations/extra", extension)
        federation.call_checked("a", "PUT", "reservations/penalties", extension)
        federation.call_checked("a", "PUT", "feeds/final/revisions/delay", {"start": format_time(start_s + 3600)})
        if not is_control:
            termination = {"reservation_id": extra["reservation_id"], "reason": "test"}
            federation.call_checked("b", "POST", "domain/terminations", termination)
        federation.call_checked("a", "DELETE", "reservations/extra")
        parts = federation.call_checked("a", "GET", "feeds/final")["reservations"]
        instant = format_time(start_s + 10_800)
        carrying_ids = [part["request_id"] for part in parts if part["start"] <= instant < part["end"]]
        print(f"expected no reservation at {instant}, got {carrying_ids}")
        return not carrying_ids


run_script(check_release)
