"""M8, S23: the quote of a revision is available, and the revision is refused for good by the hold quota.

Steps: b limits the held bandwidth of a neighbour to 5,000 Mbps (--control: 6,000). A feed of 3,000 Mbps gets extra time. Quote and
send a revision that delays it, which holds two reservations at once.

Expected: the quote and the revision agree. Actual: `available` is true, and the revision gets 409 with the rule `hold_quota`.
Cause: PlanQuote quotes the members singly, and HoldQuota.findGroupRefusal counts only the siblings that are held.
"""

from federation import (
    Federation,
    create_domain,
    create_link,
    create_request,
    create_site,
    format_time,
    get_future_start_s,
    run_script,
)


def check_quote(is_control):
    admission = {"max_held_mbps_per_neighbour": 6000 if is_control else 5000}
    domains = [create_domain("a"), create_domain("b", admission=admission)]
    sites = [create_site("stadium", "a"), create_site("studio", "b")]
    with Federation(domains, [create_link("ab", "a", "b")], sites) as federation:
        federation.call_checked("a", "PUT", "reservations/final", create_request(3000))
        federation.call_checked("a", "PUT", "feeds/final/revisions/extra", {"extend_s": 1800})
        revision = {"start": format_time(get_future_start_s() + 600)}
        quote = federation.call_checked("a", "POST", "feeds/final/quotes", revision)
        status, document = federation.call_until_final("a", "PUT", "feeds/final/revisions/delay", revision)
        print(f"available={quote['available']}, status={status}, refusal={document.get('refusal')}")
        return quote["available"] == (status == 201)


run_script(check_quote)
