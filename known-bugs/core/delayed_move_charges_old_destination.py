"""M9, M12, B12: if the commit of a move to another studio waits for 70 s, the old path charges that time too.

Steps:
1. Book a running feed of 8 Gbps on a-b-c. All carriers have the same rates, no setup fee and no tiers.
2. A group moves it to a studio at v, with max_cost_micros. The commit waits for the paused v for 70 s (--control: 5 s).

Expected: b and c credit the old reservation from the start of its replacement, and the cost stays within the limit.
Actual: they credit it from their own clock, so the customer pays for both paths during the delay, and more than max_cost_micros.
Cause: a domain that is only on the old path needs the attestation of a later domain (Takeovers.applyAttestation). If the paths
do not join again, as with every change of the destination's domain, there is none.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from federation import (
    Federation,
    create_domain,
    create_link,
    create_request,
    create_site,
    parse_time,
    require,
    run_script,
    wait_until,
)

MICROS_PER_S = 900_000 * 8 // 3600


def check_credits(is_control):
    domains = [create_domain(i, fee_micros=0) for i in "abcvg"]
    sites = [create_site(*site) for site in (("stadium", "a"), ("studio", "c"), ("studio-2", "v"), ("gate", "g"))]
    links = [create_link(i, i[0], i[1]) for i in ("ab", "bc", "av", "ag")]
    with Federation(domains, links, sites) as federation, ThreadPoolExecutor(1) as executor:
        booked = federation.call_checked("a", "PUT", "reservations/final", create_request(8000, int(time.time()) - 60))
        move = {"replaces": "final", "destination": "studio-2"}
        quote = federation.call_checked("a", "POST", "quotes", move)
        max_cost_micros = quote["total_micros"] - quote["replaced_credit_micros"] + 10 * MICROS_PER_S
        members = [
            move | {"request_id": "moved", "max_cost_micros": max_cost_micros},
            create_request(request_id="gate", destination="gate"),
        ]
        outcome = federation.stall_commit(executor, "move", {"reservations": members}, "v", "g")
        time.sleep(5 if is_control else 70)
        federation.signal_nodes(federation.list_nodes("v"), signal.SIGCONT)
        require(outcome.result()[0] == 201, "the group is not confirmed")
        wait_until("the origin has its credit", lambda: federation.read_listing("a", "credits"))
        time.sleep(1)
        moved = federation.call_checked("a", "GET", "reservations/moved")
        expected = dict.fromkeys("abc", (parse_time(booked["end"]) - parse_time(moved["start"])) * MICROS_PER_S)
        actual = {i: federation.read_listing(i, "credits")[0]["amount_micros"] for i in "abc"}
        cost_micros = federation.call_checked("a", "GET", "feeds/final")["net_micros"] - booked["total_micros"]
        print(f"credit_micros: expected {expected}, got {actual}")
        print(f"cost_micros={cost_micros}, max_cost_micros={max_cost_micros}")
        return actual == expected and cost_micros <= max_cost_micros


run_script(check_credits)
