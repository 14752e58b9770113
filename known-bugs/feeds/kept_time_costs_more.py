"""M11: bandwidth and time that a replacement keeps cost more than the old price after a change of rates, in two cases.

Steps:
1. Book two feeds of 10 Mbps from 16:00 until 20:00 UTC tomorrow. `b` charges 1 micro for 1 Mbps and 1 s, and no setup fee.
2. `b` raises its rate to 10 micros from 18:00 until 23:00.
3. Shorten the first feed to 18:00 until 20:00 with a revision, and the second to 16:00 until 19:00 with `replaces`.

Expected: `b` charges at most the old price of the kept time, which is 72,000 and 108,000 micros.
With --control the terms stay.
"""

import time

from federation import (
    Federation,
    IS_CONTROL,
    compare_values,
    create_domain,
    create_link,
    create_site,
    format_time,
    require_status,
    run_check,
)


def check_prices():
    sites = [create_site("stadium", "a"), create_site("studio", "b")]
    with Federation(
        [create_domain("a"), create_domain("b", fee_micros=0)], [create_link("ab", "a", "b")], sites
    ) as federation:
        start_s = (int(time.time()) // 86400 + 1) * 86400 + 16 * 3600
        request = {
            "source": "stadium",
            "destination": "studio",
            "mbps": 10,
            "start": format_time(start_s),
            "duration_s": 4 * 3600,
        }
        for feed_id in ("first", "second"):
            print(
                "b charges",
                require_status(federation.call_customer("a", "PUT", f"reservations/{feed_id}", request), 201)["hops"][
                    1
                ]["charge_micros"],
            )
        if not IS_CONTROL:
            rates = [{"from": "18:00", "to": "23:00", "micros_per_gbps_hour": 36_000_000}]
            pricing = {"setup_fee_micros": 0, "micros_per_gbps_hour": 3_600_000, "rates": rates}
            require_status(federation.call_operator("b", "PUT", "terms", {"pricing": pricing}), 200)
        revision = {"start": format_time(start_s + 7200), "duration_s": 7200}
        revised = require_status(federation.call_customer("a", "PUT", "feeds/first/revisions/shorter", revision), 201)[
            "feed"
        ]["reservations"][0]
        replaced = require_status(
            federation.call_customer("a", "PUT", "reservations/shorter", {"replaces": "second", "duration_s": 10_800}),
            201,
        )
        return all(
            [
                compare_values("charge of b after the revision", 72_000, revised["hops"][1]["charge_micros"]),
                compare_values("charge of b after replaces", 108_000, replaced["hops"][1]["charge_micros"]),
            ]
        )


run_check(check_prices)
