"""M10: two replacements avoid most of what the refund tiers keep of a cancelled interval.

Both carriers refund everything until a day before the start, and nothing after that.

Steps:
1. Book two equal feeds of 2 hours, which start in 23 hours and 59 minutes. The tiers would keep all of their usage price.
2. Move `direct` to the 18 hours that follow its end, with one revision.
3. Move `indirect` to the same interval with two revisions. The first starts 2 minutes later and stretches the end, and the
   second clips the original 2 hours. --control moves it with one revision.

Expected: both feeds have the same `net_micros`, within 1%, since they have cancelled and bought the same time.
At adc90eb: the carriers keep 100% of the cancelled 2 hours of `direct`, and 11% of those of `indirect`.
Cause: Billing.computeReplacement spreads `carried_micros` evenly over the stretched interval. The clip then forfeits only the
clipped share of it, and the rest is absorbed by time that the customer pays for anyway.
"""

import time

from federation import Federation, create_domain, create_link, create_request, create_site, format_time, run_script

TIERS = [{"min_notice_s": 86_400, "refund_percent": 100}, {"min_notice_s": 0, "refund_percent": 0}]


def check_tiers(is_control):
    domains = [create_domain(i, fee_micros=0, refund_tiers=TIERS) for i in "ab"]
    with Federation(
        domains, [create_link("a-b", "a", "b")], [create_site("stadium", "a"), create_site("studio", "b")]
    ) as federation:
        start_s = int(time.time()) + 86_400 - 60
        end = format_time(start_s + 20 * 3600)
        for feed_id in ("direct", "indirect"):
            booked_micros = federation.call_checked(
                "a", "PUT", f"reservations/{feed_id}", create_request(start_s=start_s)
            )["total_micros"]
        if not is_control:
            federation.call_checked(
                "a", "PUT", "feeds/indirect/revisions/stretch", {"start": format_time(start_s + 120), "end": end}
            )
        net_micros = {}
        for feed_id in ("direct", "indirect"):
            revision = {"start": format_time(start_s + 7200), "end": end}
            net_micros[feed_id] = federation.call_checked("a", "PUT", f"feeds/{feed_id}/revisions/move", revision)[
                "feed"
            ]["net_micros"]
        kept_micros = {feed_id: net - 9 * booked_micros for feed_id, net in net_micros.items()}
        print(f"net_micros={net_micros}; of the cancelled {booked_micros} the carriers have kept {kept_micros}")
        return abs(net_micros["direct"] - net_micros["indirect"]) <= net_micros["direct"] // 100


run_script(check_tiers)
