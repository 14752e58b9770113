"""B12, M15, M17: the two sides of a dead carrier credit a running feed from the times of their own write-offs.

Steps: book a running feed on a, b, c (--control: one for a later day), and kill b. a writes b off, and c does so 3 s later.

Expected: the customer's credit for c equals the ledger of c. Actual: it is higher by the price of those seconds.
Cause: no signal crosses b, so neither side knows the other's time.
"""

import time

from federation import Federation, create_domain, create_link, create_request, create_site, run_script, wait_until


def check_credits(is_control):
    links = [create_link("a-b", "a", "b"), create_link("b-c", "b", "c")]
    sites = [create_site("stadium", "a"), create_site("studio", "c")]
    with Federation([create_domain(i) for i in "abc"], links, sites) as federation:
        request = create_request(start_s=None if is_control else int(time.time()))
        federation.call_checked("a", "PUT", "reservations/final", request)
        federation.kill_nodes(federation.list_nodes("b"))
        for domain_id in "ac":
            federation.call_checked(domain_id, "POST", "domain/write-offs", {"neighbour": "b", "reason": "insolvent"})
            wait_until("the credit is written", lambda: federation.read_listing(domain_id, "credits"))
            time.sleep(3)
        expected = federation.read_listing("c", "credits")[0]["amount_micros"]
        actual = federation.call_checked("a", "GET", "reservations/final")["credit_micros_by_domain"]["c"]
        print(f"credit_micros of c: expected {expected}, got {actual}")
        return actual == expected


run_script(check_credits)
