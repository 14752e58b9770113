"""M13, M3, D6: a termination credits delivered time for an outage that had ended, because the last domain has missed its end.

Steps:
1. Book a running feed of 8 Gbps on a, b, c. b declares an outage of an hour, and ends it while c restarts (--control: after that).
2. The feed runs for 10 s. Then b terminates it while the origin is paused for 3 s.

Expected: the customer pays for the time before and after the outage, within the price of 2 s.
Actual: every carrier also credits all time after the end of the outage.
Cause: NoticeSender.relayOutageCopy (money-6) is not repeated, so c keeps the whole hour, and adds it to the release.
"""

import signal
import time

from federation import (
    Federation,
    create_domain,
    create_link,
    create_request,
    create_site,
    format_time,
    run_script,
    wait_until,
)

MICROS_PER_S = 3 * 900_000 * 8 // 3600


def check_credits(is_control):
    links = [create_link("a-b", "a", "b"), create_link("b-c", "b", "c")]
    with Federation(
        [create_domain(i) for i in "abc"], links, [create_site("stadium", "a"), create_site("studio", "c")]
    ) as federation:
        outage_start_s = int(time.time())
        booked = federation.call_checked(
            "a", "PUT", "reservations/final", create_request(8000, start_s=outage_start_s - 60)
        )
        outage = {"link": "b-c", "start": format_time(outage_start_s), "end": format_time(outage_start_s + 3600)}
        federation.call_checked("b", "PUT", "domain/outages/works", outage)
        wait_until(
            "the feed is impaired", lambda: federation.call_checked("a", "GET", "feeds/final")["health"] == "impaired"
        )
        time.sleep(1)
        federation.kill_nodes(federation.list_nodes("c"), signal.SIGTERM)
        if is_control:
            federation.start_nodes(federation.list_nodes("c"))
            federation.wait_for_state("c", "serving")
        federation.call_checked("b", "DELETE", "domain/outages/works")
        outage_end_s = int(time.time())
        wait_until("the feed is restored", lambda: federation.call_checked("a", "GET", "feeds/final")["health"] == "ok")
        if not is_control:
            federation.start_nodes(federation.list_nodes("c"))
            federation.wait_for_state("c", "serving")
        time.sleep(10)
        federation.signal_nodes(federation.list_nodes("a"), signal.SIGSTOP)
        termination_s = int(time.time())
        federation.call_once(
            "b",
            "POST",
            "domain/terminations",
            {"reservation_id": booked["reservation_id"], "reason": "test"},
            timeout_s=3,
        )
        federation.signal_nodes(federation.list_nodes("a"), signal.SIGCONT)
        wait_until(
            "the origin has released",
            lambda: federation.call_checked("a", "GET", "reservations/final")["state"] in ("released", "terminated"),
            15,
        )
        time.sleep(1)
        released = federation.call_checked("a", "GET", "reservations/final")
        print("disruptions:", released.get("disruptions"))
        actual = federation.call_checked("a", "GET", "feeds/final")["net_micros"]
        expected = (60 + termination_s - outage_end_s) * MICROS_PER_S
        print(f"net_micros: expected {expected}, got {actual}")
        return abs(actual - expected) <= 2 * MICROS_PER_S


run_script(check_credits)
