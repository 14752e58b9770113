"""M16, M6, M13: an automatic reroute puts a booked feed under refund tiers that a carrier has added since the booking.

Steps, on domains a and b with two parallel links:
1. Book a feed for tomorrow while neither carrier has tiers, so all usage is refundable.
2. Carrier b sets a tier of 0%. The feed's refund is unchanged, as promised.
3. Carrier b declares an outage of the feed's link, and the origin reroutes the feed. --control declares none.
4. The customer releases the feed.

Expected: at least the refund of step 2. The customer has asked for no change, and has not accepted the new terms.

At adc90eb carrier b refunds nothing.

Cause: Admitter.addReplacement keeps the old price (`keepOldPrice`), but the offer has the present `refund_tiers`.
"""

import time

from federation import Federation, create_domain, create_link, create_site, format_time, run_main, wait_until

TOPOLOGY = {
    "domains": [create_domain("a", 1), create_domain("b", 1)],
    "links": [create_link("ab-1", "a", "b", "b"), create_link("ab-2", "a", "b", "b")],
    "sites": [create_site("stadium", "a"), create_site("studio", "b")],
}
SETUP_FEES_MICROS = 2_000_000


def run_test(is_control):
    with Federation(TOPOLOGY) as federation:
        start_s = time.time() + 86_400
        interval = {"start": format_time(start_s), "end": format_time(start_s + 10_800)}
        request = {"source": "stadium", "destination": "studio", "mbps": 6000, "path": ["ab-1"]} | interval
        federation.send_request("a", "jelvane", "PUT", "/v1/reservations/match", request, 201)
        terms = federation.read_listing("b", "terms") | {"refund_tiers": [{"min_notice_s": 0, "refund_percent": 0}]}
        federation.send_request("b", "operator", "PUT", "/v1/domain/terms", terms, 200)
        print(
            "refund after the change of terms:",
            federation.send_request("a", "jelvane", "GET", "/v1/feeds/match/refund", None, 200),
        )
        if not is_control:
            federation.send_request("b", "operator", "PUT", "/v1/domain/outages/cut", {"link": "ab-1"} | interval, 200)

            def is_rerouted():
                events = federation.send_request("a", "jelvane", "GET", "/v1/events?after=0", None, 200)["events"]
                return any(event["type"] == "replaced" for event in events)

            wait_until("the feed is rerouted", is_rerouted)
        federation.send_request("a", "jelvane", "DELETE", "/v1/feeds/match", None, 200)
        net_micros = federation.send_request("a", "jelvane", "GET", "/v1/feeds/match", None, 200)["net_micros"]
        print(f"after the release net_micros={net_micros}, expected at most {SETUP_FEES_MICROS}")
        return net_micros <= SETUP_FEES_MICROS


if __name__ == "__main__":
    run_main(run_test)
