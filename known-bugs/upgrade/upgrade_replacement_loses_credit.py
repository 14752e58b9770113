"""M9, M11, O21: a replacement that is being committed when its origin is upgraded is not credited, so the customer pays twice.

OLD_LAUNCHER is that of afa51d9. Topology: the chain a, m, d. The carriers refund nothing within 30 days of the start.

Steps:
1. On afa51d9 the customer books `match` with 1 Gbps, and sends its replacement `match-2` with 2 Gbps.
2. The transit domain m crashes after its vote and before it reads COMMIT. SIGSTOP of d and a puts the crash there.
3. The origin is upgraded. --control restarts it with afa51d9 instead.
4. The domain m starts again, and `match-2` is confirmed.

Expected: each domain credits the 8,200,000 micros of `match`, as it does with either release alone.

At adc90eb: m and d credit 0, and charge `match-2` in full. `audit` and `reconcile` are clean.

Cause: afa51d9 stores the old reservation as RELEASING with the decision, and sends its RELEASE only after COMMITTED.
Resumer.resumeDecided starts the release of every RELEASING reservation at once, so RELEASE precedes the replacement's COMMIT
and ReleaseHandler.onRelease treats it as a plain release. The order follows the request IDs.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from federation import (
    NEW_LAUNCHER,
    Federation,
    create_domain,
    create_link,
    create_request,
    create_site,
    run_main,
    wait_until,
)

REFUND_TIERS = [{"min_notice_s": 30 * 86_400, "refund_percent": 100}]
TOPOLOGY = {
    "domains": [create_domain(domain_id, refund_tiers=REFUND_TIERS) for domain_id in "amd"],
    "links": [create_link("am"), create_link("md")],
    "sites": [create_site("stadium", "a"), create_site("studio", "d")],
}
REPLACEMENT = {"replaces": "match", "mbps": 2000}


def run_test(old_launcher, is_control):
    with Federation(TOPOLOGY, old_launcher) as federation:
        match = federation.reserve_bandwidth("match", create_request(0, 2))
        origin, transit, destination = (federation.list_nodes(domain_id)[0] for domain_id in "amd")
        destination.send_signal(signal.SIGSTOP)
        with ThreadPoolExecutor() as executor:
            executor.submit(federation.send_once, "a", "jelvane", "PUT", "/v1/reservations/match-2", REPLACEMENT)
            wait_until("m holds the replacement", lambda: federation.read_listing("m", "holds"), 3, 0.01)
            origin.send_signal(signal.SIGSTOP)
            destination.send_signal(signal.SIGCONT)
            time.sleep(0.3)
            transit.send_signal(signal.SIGSTOP)
            origin.send_signal(signal.SIGCONT)
            wait_until("a commits the replacement", lambda: len(federation.read_listing("a", "charges")) == 2, 5, 0.01)
            transit.send_signal(signal.SIGKILL)
        federation.stop_domains("a")
        federation.start_domains("a", None if is_control else NEW_LAUNCHER)
        federation.start_domains("m")
        federation.reserve_bandwidth("match-2", REPLACEMENT)
        wait_until(
            "match is released", lambda: federation.call_origin("GET", "reservations/match")["state"] == "released"
        )
        expected = {hop["domain"]: hop["charge_micros"] for hop in match["hops"]}
        actual = {
            domain_id: sum(line["amount_micros"] for line in federation.read_listing(domain_id, "credits"))
            for domain_id in "amd"
        }
        print(f"credit_micros: expected {expected}, got {actual}")
        return actual == expected


if __name__ == "__main__":
    run_main(run_test)
