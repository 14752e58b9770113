"""M8: the quote of a revision of an impaired feed omits the credit of the outage, and so gives a wrong cost.

Steps:
1. The carrier `b` refunds 50% of unused time. Book a feed for tomorrow.
2. `b` declares an outage of the studio's access link for that interval, so the feed is impaired and cannot be rerouted.
3. Quote a revision that moves the feed behind the outage, and then make that revision.

Expected: the quote's `total_micros` less `replaced_credit_micros` equals the revision's `cost_micros`.
With --control there is no outage.
"""

import time

from federation import (
    Federation,
    IS_CONTROL,
    SetupError,
    compare_values,
    create_domain,
    create_link,
    create_site,
    format_time,
    require_status,
    run_check,
    wait_until,
)


def check_quote():
    domains = [create_domain("a"), create_domain("b", refund_tiers=[{"min_notice_s": 0, "refund_percent": 50}])]
    with Federation(
        domains, [create_link("ab", "a", "b")], [create_site("stadium", "a"), create_site("studio", "b")]
    ) as federation:
        start_s = int(time.time()) + 86400
        request = {
            "source": "stadium",
            "destination": "studio",
            "mbps": 10,
            "start": format_time(start_s),
            "duration_s": 3600,
        }
        require_status(federation.call_customer("a", "PUT", "reservations/feed", request), 201)
        if not IS_CONTROL:
            federation.declare_outage("b", "works", "studio", start_s, start_s + 3600)
            if not wait_until(lambda: federation.call_customer("a", "GET", "feeds/feed").body["health"] == "impaired"):
                raise SetupError("the feed is not impaired")
        revision = {"start": format_time(start_s + 3600)}
        quote = require_status(federation.call_customer("a", "POST", "feeds/feed/quotes", revision), 200)
        outcome = require_status(federation.call_customer("a", "PUT", "feeds/feed/revisions/move", revision), 201)
        return compare_values(
            "quoted cost", outcome["cost_micros"], quote["total_micros"] - quote["replaced_credit_micros"]
        )


run_check(check_quote)
