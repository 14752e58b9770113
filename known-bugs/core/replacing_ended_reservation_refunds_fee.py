"""M1, M6: `replaces` of a reservation that has been delivered in full refunds its setup fee, so a customer pays one fee for ever.

M9 credits the fee for any replacement, so the promise is doubtful. A revision of the same feed to the same time gives no credit.

Steps:
1. Book two equal feeds, and wait until they have ended.
2. Book the next match for one with a revision of `start`, and for the other with `replaces` and `start`.
   --control sends a revision for both.

Expected: both feeds have the same `net_micros`, or the replacement gets a 4xx.
At adc90eb: every carrier credits the setup fee of the ended reservation to the replacement.
Cause: RequestResolver.resolveReplacement accepts a reservation that has ended, and Billing.computeReplacement credits the fee
whatever remains of it. FeedPlanner.divideLeg skips ended reservations.
"""

import time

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


def check_fee(is_control):
    with Federation(
        [create_domain(i) for i in "ab"],
        [create_link("a-b", "a", "b")],
        [create_site("stadium", "a"), create_site("studio", "b")],
    ) as federation:
        end_s = int(time.time()) + 4
        for feed_id in ("revised", "replaced"):
            federation.call_checked(
                "a", "PUT", f"reservations/{feed_id}", create_request(start_s=end_s - 600, duration_s=600)
            )
        time.sleep(end_s + 2 - time.time())
        move = {"start": format_time(get_future_start_s())}
        federation.call_checked("a", "PUT", "feeds/revised/revisions/next", move)
        path, body = (
            ("feeds/replaced/revisions/next", move)
            if is_control
            else ("reservations/next", move | {"replaces": "replaced"})
        )
        status, _ = federation.call_until_final("a", "PUT", path, body)
        net_micros = {
            i: federation.call_checked("a", "GET", f"feeds/{i}")["net_micros"] for i in ("revised", "replaced")
        }
        print(f"status={status}, net_micros={net_micros}")
        return 400 <= status < 500 or net_micros["revised"] == net_micros["replaced"]


run_script(check_fee)
