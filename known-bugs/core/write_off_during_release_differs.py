"""B12, M3, M6, M15, M17: a carrier dies between relaying RELEASE and relaying any word of the carriers beyond it. After its write-off
the customer is credited their whole price, but their ledgers have the credit of their tiers.

Steps: book a feed for a later day on a, b, c, d, where c and d refund 40%. Pause c, release the feed, kill b once it has freed its
allocation, and resume c (--control: b is killed before the release). a and c write b off.

Expected: the customer's credits for c and d equal their ledgers. Actual: 2,800,000 against 720,000 each.
Cause: a receives the same signals whether or not b has relayed the release.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from federation import Federation, create_domain, create_link, create_request, create_site, run_script, wait_until


def check_credits(is_control):
    tiers = [{"min_notice_s": 0, "refund_percent": 40}]
    domains = [create_domain(i) for i in "ab"] + [create_domain(i, refund_tiers=tiers) for i in "cd"]
    links = [create_link(link_id, *link_id) for link_id in ("ab", "bc", "cd")]
    sites = [create_site("stadium", "a"), create_site("studio", "d")]
    with Federation(domains, links, sites) as federation, ThreadPoolExecutor() as executor:
        federation.call_checked("a", "PUT", "reservations/final", create_request())
        if is_control:
            federation.kill_nodes(federation.list_nodes("b"))
        federation.signal_nodes(federation.list_nodes("c"), signal.SIGSTOP)
        executor.submit(federation.call_once, "a", "DELETE", "reservations/final")
        if not is_control:
            wait_until("b has freed its allocation", lambda: not federation.read_listing("b", "allocations"))
            federation.kill_nodes(federation.list_nodes("b"))
        federation.signal_nodes(federation.list_nodes("c"), signal.SIGCONT)
        for domain_id in "ac":
            federation.call_checked(domain_id, "POST", "domain/write-offs", {"neighbour": "b", "reason": "insolvent"})
        credits = federation.call_checked("a", "DELETE", "reservations/final")["credit_micros_by_domain"]
        is_correct = True
        for domain_id in "cd":
            rows = wait_until("the credit is written", lambda: federation.read_listing(domain_id, "credits"))
            print(f"credit_micros of {domain_id}: ledger {rows[0]['amount_micros']}, customer {credits[domain_id]}")
            is_correct &= rows[0]["amount_micros"] == credits[domain_id]
        return is_correct


run_script(check_credits)
