"""M1, M6: with time-of-day rates, a release refunds the unused time at the reservation's average rate, not at its price.

Steps:
1. The carrier `b` charges 100 micros for 1 Mbps and 1 s during a peak of ten minutes, and 1 micro otherwise.
2. Book 10 Mbps for the peak alone, which gives the price of the peak. (The peak has just ended, so nothing has to wait for it.)
3. Book 10 Mbps for the peak and the next 10 hours, and release it after the peak.

Expected: `b` keeps its setup fee and the price of the seconds before the release, which include the whole peak.
With --control the carrier has one rate at all times.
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
    parse_time,
    require_status,
    run_check,
)

MBPS = 10
PEAK_RATE = 1 if IS_CONTROL else 100


def check_refund():
    peak_end_s = int(time.time()) // 60 * 60
    peak_start_s = peak_end_s - 600
    rate = {
        "from": format_time(peak_start_s)[11:16],
        "to": format_time(peak_end_s)[11:16],
        "micros_per_gbps_hour": 3_600_000 * PEAK_RATE,
    }
    domains = [create_domain("a"), create_domain("b", pricing={"rates": [rate]})]
    with Federation(
        domains, [create_link("ab", "a", "b")], [create_site("stadium", "a"), create_site("studio", "b")]
    ) as federation:
        request = {"source": "stadium", "destination": "studio", "mbps": MBPS, "start": format_time(peak_start_s)}
        end_s = int(time.time()) + 5
        short = require_status(
            federation.call_customer("a", "PUT", "reservations/short", request | {"end": format_time(end_s)}), 201
        )
        print(f"b charges {short['hops'][1]['charge_micros']} micros for the peak and {end_s - peak_end_s} s after it")
        require_status(
            federation.call_customer("a", "PUT", "reservations/long", request | {"duration_s": 600 + 36_000}), 201
        )
        released = require_status(federation.call_customer("a", "DELETE", "reservations/long"), 200)
        charge, credit = (
            next(
                row["amount_micros"]
                for row in federation.list_rows("b", name)
                if row["reservation_id"].endswith("/long")
            )
            for name in ("charges", "credits")
        )
        expected_micros = 1000 + MBPS * (600 * PEAK_RATE + parse_time(released["released_at"]) - peak_end_s)
        return compare_values("charge less credit in the ledger of b", expected_micros, charge - credit)


run_check(check_refund)
