"""F4, S14: two feeds cannot swap their times on a full link if one of them has extra time.

Steps: `early` has an hour and 30 minutes of extra time (--control: one reservation of 90 minutes), and `late` the next 90 minutes.
Each fills the link. A group of two revisions swaps their starts.

Expected: 201, since the load stays the same. Actual: 409 with `capacity`, which blames committed reservations.
Cause: the revision releases the extra time without a replacement, and ReplacedLoads counts only replaced reservations as free.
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


def check_swap(is_control):
    start_s = get_future_start_s()
    links = [create_link("ab", "a", "b", capacity_mbps=1000)]
    sites = [create_site("stadium", "a"), create_site("studio", "b")]
    with Federation([create_domain(i) for i in "ab"], links, sites) as federation:
        federation.call_checked(
            "a", "PUT", "reservations/early", create_request(duration_s=5400 if is_control else 3600)
        )
        if not is_control:
            federation.call_checked("a", "PUT", "feeds/early/revisions/extra", {"extend_s": 1800})
        federation.call_checked(
            "a", "PUT", "reservations/late", create_request(start_s=start_s + 5400, duration_s=5400)
        )
        revisions = [
            {"feed_id": "early", "start": format_time(start_s + 5400)},
            {"feed_id": "late", "start": format_time(start_s)},
        ]
        status, document = federation.call_until_final("a", "PUT", "groups/swap", {"revisions": revisions})
        print(f"expected status=201, got {status} {document.get('refusal')}")
        return status == 201


run_script(check_swap)
