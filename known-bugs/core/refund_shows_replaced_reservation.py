"""M8, F26: after the release of a revised reservation, its refund shows the credit of the old version, not of that release.

Steps:
1. Book `final` with 1 Gbps, and revise it to 4 Gbps. --control books 4 Gbps at once.
2. GET /v1/reservations/final/refund, DELETE /v1/reservations/final, and GET the refund again.

Expected: the refund after the release equals the preview, and the fall of the feed's `net_micros`.
At adc90eb: the preview and the ledgers have 14,400,000 micros, but the refund afterwards and the DELETE's answer have 5,600,000.
Cause: FeedState.findPresentVersion finds no released version, so CustomerHandler.getPresentVersion falls back to the named one.
"""

from federation import Federation, create_domain, create_link, create_request, create_site, run_script


def check_refund(is_control):
    with Federation(
        [create_domain(i) for i in "ab"],
        [create_link("a-b", "a", "b")],
        [create_site("stadium", "a"), create_site("studio", "b")],
    ) as federation:
        federation.call_checked("a", "PUT", "reservations/final", create_request(4000 if is_control else 1000))
        before = federation.call_checked("a", "PUT", "feeds/final/revisions/uhd", {"mbps": 4000})["feed"]
        preview = federation.call_checked("a", "GET", "reservations/final/refund")
        released = federation.call_checked("a", "DELETE", "reservations/final")
        refund = federation.call_checked("a", "GET", "reservations/final/refund")
        credited_micros = before["net_micros"] - federation.call_checked("a", "GET", "feeds/final")["net_micros"]
        print(
            f"credited={credited_micros}, preview={preview['credit_micros']}, DELETE={released['credit_micros']}, refund={refund['credit_micros']}"
        )
        return refund["credit_micros"] == preview["credit_micros"] == credited_micros


run_script(check_refund)
