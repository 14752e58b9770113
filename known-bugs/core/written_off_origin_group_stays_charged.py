"""D18, B4, B12: a running group that gets 410 at a returning origin stays charged to that origin.

Steps: a group with a replacement starts now. Origin a decides it, carrier g commits it, and a is killed before the answer of b.
After 6 s both carriers write a off (not with --control). Origin a starts again, and the customer repeats the group.

Expected: 201, or 410 with every charge credited in full. Actual: 410. The customer pays nothing, but b and g bill a for the time until
the write-offs.
Cause: a carrier that writes the origin off cannot tell whether the group was confirmed, and it writes only one credit.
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
    require,
    run_script,
    wait_until,
)


def check_credits(is_control):
    domains = [create_domain(domain_id, rate_micros=3_600_000_000) for domain_id in "abg"]
    links = [create_link("a-b", "a", "b"), create_link("a-g", "a", "g")]
    sites = [create_site("stadium", "a"), create_site("studio", "b"), create_site("gate", "g")]
    with ThreadPoolExecutor() as executor, Federation(domains, links, sites) as federation:
        members = [create_request(start_s=int(time.time()), request_id=i, destination=i) for i in ("studio", "gate")]
        federation.call_checked("a", "PUT", "reservations/old", create_request())
        members[0]["replaces"] = "old"
        outcome = federation.stall_commit(executor, "match", {"reservations": members}, "b", "g")
        federation.kill_nodes(federation.list_nodes("a"))
        federation.signal_nodes(federation.list_nodes("b"), signal.SIGCONT)
        time.sleep(6)
        for domain_id in "" if is_control else "bg":
            federation.call_checked(
                domain_id, "POST", "domain/write-offs", {"neighbour": "a", "reason": "it has failed"}
            )
        federation.start_nodes(federation.list_nodes("a"))
        status, _ = outcome.result()
        print("outcome:", status)
        require(status in (201, 410), f"status={status} is not final")
        if status == 201:
            return True
        wait_until("a has all credits", lambda: len(federation.read_listing("a", "credits")) == 3)
        own_micros, downstream_micros = (
            sum(
                sign * row[field]
                for name, sign in (("charges", 1), ("credits", -1))
                for row in federation.read_listing("a", name)
                if not row["reservation_id"].endswith("/old")
            )
            for field in ("amount_micros", "downstream_micros")
        )
        require(own_micros + downstream_micros == 0, f"the customer pays {own_micros + downstream_micros} micros")
        print(f"net micros that a owes to b and g: expected 0, got {downstream_micros}")
        return downstream_micros == 0


run_script(check_credits)
