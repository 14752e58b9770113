"""D15, D13, F14: with the origin reachable, a termination takes effect and a replacement of the same reservation is confirmed too.

Steps:
1. Book `final` on a-b, where b refunds nothing. A group moves it to the next day, and its commit waits for the paused carrier v.
2. b terminates `final`. The origin is up and connected all the time. --control does this after step 3.
3. Resume v. The group gets 201, and the termination 404: "was replaced first".

Expected: a termination that gets 404 has no effect. docs/disruptions.md: "Only while the origin cannot be reached can a carrier release
a reservation whose replacement is then confirmed."
At adc90eb: b frees the allocation after a second, while the customer reads the feed as `ok` for as long as v is down. b also credits
its whole price (2,800,000 micros) instead of the setup fee (1,000,000), although its operator gets 404.
Cause: TerminationRecorder.recordTermination does not answer while a decided replacement is open, and TerminationNotice.onStalled
takes that for an unreachable origin.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from federation import (
    Federation,
    create_domain,
    create_link,
    create_request,
    create_site,
    format_time,
    get_future_start_s,
    require,
    run_script,
    wait_until,
)


def check_termination(is_control):
    domains = [create_domain(i) for i in "avg"] + [
        create_domain("b", refund_tiers=[{"min_notice_s": 0, "refund_percent": 0}])
    ]
    sites = [
        create_site("stadium", "a"),
        create_site("studio", "b"),
        create_site("voter", "v"),
        create_site("gate", "g"),
    ]
    with Federation(domains, [create_link(f"a{i}", "a", i) for i in "bvg"], sites) as federation, ThreadPoolExecutor(
        1
    ) as executor:
        federation.call_checked("a", "PUT", "reservations/final", create_request())
        members = [{"request_id": "moved", "replaces": "final", "start": format_time(get_future_start_s() + 86_400)}]
        members += [create_request(request_id=site_id, destination=site_id) for site_id in ("voter", "gate")]
        outcome = federation.stall_commit(executor, "move", {"reservations": members}, "v", "g")
        termination = {"reservation_id": "a/jelvane/final", "reason": "repair"}
        if not is_control:
            federation.call_once("b", "POST", "domain/terminations", termination)
        is_allocated = bool(federation.read_listing("b", "allocations", "a/jelvane/final"))
        print("health while v is paused:", federation.call_once("a", "GET", "feeds/final")[1].get("health"))
        federation.signal_nodes(federation.list_nodes("v"), signal.SIGCONT)
        require(outcome.result()[0] == 201, "the group is not confirmed")
        federation.call_checked("b", "POST", "domain/terminations", termination, statuses=(404,))
        credits = wait_until(
            "domain=b has its credit", lambda: federation.read_listing("b", "credits", "a/jelvane/final")
        )
        print("(b has the allocation while v is paused, credit_micros of b)")
        expected, actual = (True, 1_000_000), (is_allocated, credits[0]["amount_micros"])
        print("expected:", expected)
        print("got:     ", actual)
        return actual == expected


run_script(check_termination)
