"""S20: a rule on the links of the path that no route meets is reported as `timeout`, without its name.

Steps:
1. Chain the domains a to e, with 9 parallel links on each border, which gives 6,561 routes.
2. Domain e admits only a pair of links that does not exist. With --control its rule is `'direct' in links`.
3. The customer sends one request to e.

Expected: 409 with `policy`, and the rule's name.
Cause: the refusal of a rule that combines the elements of `links` excludes one route, so the search reaches its work limit.
"""

from federation import Federation, create_domain, create_link, create_request, create_site, run_script


def check_refusal(is_control):
    rules = [
        {"name": "path-rule", "expression": "'direct' in links" if is_control else "links[0] + links[1] == 'direct'"}
    ]
    domains = [create_domain(i) for i in "abcd"] + [create_domain("e", admission={"rules": rules})]
    links = [create_link(f"{a}{b}{index}", a, b) for a, b in ("ab", "bc", "cd", "de") for index in range(9)]
    with Federation(domains, links, [create_site("stadium", "a"), create_site("studio", "e")]) as federation:
        status, reservation = federation.call_until_final("a", "PUT", "reservations/final", create_request())
        refusal = reservation.get("refusal", {})
        print(f"expected policy, got {status} {refusal}")
        return (refusal.get("reason"), refusal.get("rule")) == ("policy", "path-rule")


run_script(check_refusal)
