"""M12, M8, M19, S21: sums of prices that are each within `max_price` (10^17 micros) must not overflow.

Steps:
1. Start two domains whose setup fee is 0 and whose rate is 900,000 micros per Gbps-hour, with links of 10^12 Mbps.
2. Book a group of 60 consecutive reservations of 10^12 Mbps and 100 hours. Each domain's price is 9 * 10^16 micros.
3. Book a feed of the same 60 intervals with `extends`. Read the feed, its refund, and the quote of a revision.

Expected: `cost_micros`, `net_micros` and `credit_micros` equal the sum of the totals, 1.08 * 10^19, or the request that
would exceed the range of the sum is rejected or refused.
With --control the bandwidth is 10^11 Mbps.
"""

import time

from federation import Federation, create_domain, create_link, create_site, format_time, run_check

CAPACITY_MBPS = 10**12
DURATION_S = 100 * 3600
PART_COUNT = 60


def check_sums(control):
    with Federation(
        [create_domain("north", 1, 0, 900_000), create_domain("south", 1, 0, 900_000)],
        [create_link("border", "north", "south", CAPACITY_MBPS)],
        [create_site("stadium", "north", CAPACITY_MBPS), create_site("studio", "south", CAPACITY_MBPS)],
    ) as federation:
        north = federation["north"]

        def call(method, path, body=None):
            return north.send_until_final(method, "/v1/" + path, north.tokens["alice"], body)

        mbps = CAPACITY_MBPS // (10 if control else 1)
        request = {"source": "stadium", "destination": "studio", "mbps": mbps, "duration_s": DURATION_S}
        first_start_s = time.time() + 3600
        starts = [format_time(first_start_s + index * DURATION_S) for index in range(PART_COUNT + 1)]
        members = [request | {"request_id": f"member-{index}", "start": starts[index]} for index in range(PART_COUNT)]
        results = []
        status, group = call("PUT", "groups/group", {"reservations": members})
        if status == 201:
            total_micros = sum(member["total_micros"] for member in group["reservations"])
            results.append(("cost_micros of the group", total_micros, group["cost_micros"]))

        status, first = call("PUT", "reservations/feed", request | {"start": starts[-1]})
        assert status == 201, first
        total_micros = first["total_micros"]
        for index in range(1, PART_COUNT):
            status, part = call("PUT", f"reservations/part-{index}", {"extends": "feed", "duration_s": DURATION_S})
            total_micros += part["total_micros"] if status == 201 else 0
        results.append(("net_micros of the feed", total_micros, call("GET", "feeds/feed")[1]["net_micros"]))
        results.append(
            ("credit_micros of its refund", total_micros, call("GET", "feeds/feed/refund")[1]["credit_micros"])
        )
        status, quote = call("POST", "feeds/feed/quotes", {"mbps": mbps - 1})
        if status == 200 and quote["available"]:
            total_micros = sum(member["total_micros"] for member in quote["reservations"])
            results.append(("total_micros of a revision's quote", total_micros, quote["total_micros"]))
        for name, expected, actual in results:
            print(f"{name}: expected {expected}, got {actual}")
        return all(expected == actual for _, expected, actual in results)


if __name__ == "__main__":
    run_check(check_sums)
