"""D7, M14: a border's last link can be removed before the notice of an outage has reached the link's owner.

Topology: the chain a-m-d, whose links m owns.

Steps:
1. The customer books 8 s from a to d.
2. After the end of the feed, m removes md, and d imports its descriptor. --control keeps the link.
3. d declares an outage of the studio's access link for the time of the feed.

Expected: the removal gets 409, or all three domains credit the outage.

Actual: the removal gets 200, the origin never gets the notice, and no domain credits the outage.

Cause: m cannot know of a notice that has not reached it, and no signal crosses a border without a link.
"""

import sys
import time
import traceback

from federation import (
    NEW_LAUNCHER,
    Federation,
    create_domain,
    create_link,
    create_site,
    format_hour,
    format_time,
    poll_until,
)

TOPOLOGY = {
    "domains": [create_domain(domain_id) for domain_id in "amd"],
    "links": [create_link("ma"), create_link("md")],
    "sites": [create_site("stadium", "a"), create_site("studio", "d")],
}


def run_test(is_control):
    with Federation(TOPOLOGY, NEW_LAUNCHER) as federation:
        outage = {"link": "studio", "start": format_time(time.time()), "end": format_hour(0)}
        federation.reserve_bandwidth(
            "match", {"source": "stadium", "destination": "studio", "mbps": 6000, "duration_s": 8}
        )
        time.sleep(10)
        if not is_control:
            print("removal:", federation.send_request("m", "operator", "DELETE", "/v1/domain/links/md")[0])
            federation.call_operator("d", "PUT", "descriptors/m", federation.call_operator("m", "GET", "descriptor"))
        federation.call_operator("d", "PUT", "outages/cut", outage)
        is_credited = poll_until(lambda: all(federation.read_listing(domain_id, "credits") for domain_id in "amd"), 20)
        reservation = federation.call_origin("GET", "reservations/match")
        print({name: reservation.get(name) for name in ("state", "total_micros", "credit_micros", "disruptions")})
        print("credit counts:", {domain_id: len(federation.read_listing(domain_id, "credits")) for domain_id in "amd"})
        return bool(is_credited)


if __name__ == "__main__":
    try:
        is_correct = run_test("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("PASS" if is_correct else "FAIL")
    sys.exit(0 if is_correct else 1)
