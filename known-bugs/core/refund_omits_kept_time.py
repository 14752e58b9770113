"""M8, F26: after the release of merged extra time, its refund differs from the credits that the release has given.

Steps: book a feed with an extension of 30 minutes, and delay it by 10 minutes (--control: no delay). DELETE the extension, and GET its refund.

Expected: the amount by which the feed's net_micros has fallen. Actual: the credit of a whole reservation.
Cause: nothing leads from the request ID to the revision that has released its time, and so to the charges for the time that was kept.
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


def check_refund(is_control):
    sites = [create_site("stadium", "a"), create_site("studio", "b")]
    with Federation([create_domain(i) for i in "ab"], [create_link("a-b", "a", "b")], sites) as federation:
        start_s = get_future_start_s()
        federation.call_checked("a", "PUT", "reservations/final", create_request(start_s=start_s))
        federation.call_checked("a", "PUT", "reservations/extra", {"extends": "final", "duration_s": 1800})
        if not is_control:
            federation.call_checked("a", "PUT", "feeds/final/revisions/delay", {"start": format_time(start_s + 600)})
        net_micros = federation.call_checked("a", "GET", "feeds/final")["net_micros"]
        federation.call_checked("a", "DELETE", "reservations/extra")
        expected = net_micros - federation.call_checked("a", "GET", "feeds/final")["net_micros"]
        actual = federation.call_checked("a", "GET", "reservations/extra/refund")["credit_micros"]
        print(f"credit_micros: expected {expected}, got {actual}")
        return actual == expected


run_script(check_refund)
