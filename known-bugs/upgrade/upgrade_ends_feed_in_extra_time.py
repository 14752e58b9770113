"""O20, O22, F14, F19: a feed whose running extension was rerouted before the upgrade counts as ended while it is on air.

OLD_LAUNCHER is that of afa51d9.

Steps:
1. On afa51d9 the customer books `match` from now for 3 s, and extends it by an hour.
2. During the extension the link md has an outage, and the origin reroutes the extension. --control does that after the upgrade.
3. All domains are upgraded.
4. The customer extends the feed by 10 minutes with `extend_s`.

Expected: the feed is `active` until the end of the extension, and step 4 moves that end 10 minutes later.

At adc90eb: the feed is `ended`, with the reservation that is on air in `left_behind`. Step 4 answers 201 and replaces that
reservation with one that ends 10 minutes after the first part, so extending the feed cuts 50 minutes off it.

Cause: the reroute starts later than the extension that it replaces. FeedEditor.addStored takes the feed's end from the gapless
run of booked reservations, and the released extension leaves a gap in the past.
"""

import time

from federation import Federation, create_diamond, format_time, parse_time, run_main, wait_until


def run_test(old_launcher, is_control):
    with Federation(create_diamond(), old_launcher) as federation:

        def reroute_extension():
            time.sleep(max(0, parse_time(extension["start"]) + 2 - time.time()))
            outage = {"link": "md", "start": format_time(time.time()), "end": format_time(time.time() + 7200)}
            federation.call_operator("m", "PUT", "outages/cut", outage)
            wait_until(
                "the extension is rerouted",
                lambda: federation.call_origin("GET", "reservations/match-x")["state"] == "released",
            )

        federation.reserve_bandwidth(
            "match", {"source": "stadium", "destination": "studio", "mbps": 1000, "duration_s": 3, "path": ["am", "md"]}
        )
        extension = federation.reserve_bandwidth("match-x", {"extends": "match", "duration_s": 3600})
        if not is_control:
            reroute_extension()
        federation.upgrade_domains()
        if is_control:
            reroute_extension()
        feed = federation.call_origin("GET", "feeds/match")
        print(
            f"state={feed['state']}, end={feed['end']}, left_behind={feed['left_behind']}; the extension ends at {extension['end']}"
        )
        status, revision = federation.call_origin("PUT", "feeds/match/revisions/more", {"extend_s": 600}, None)
        added_s = max(parse_time(reservation["end"]) for reservation in federation.list_booked()) - parse_time(
            extension["end"]
        )
        actual = (feed["state"], status, added_s)
        print(
            f"expected (state, status, added_s)=('active', 201, 600), got {actual} {revision.get('refusal') or revision.get('detail') or ''}"
        )
        return actual == ("active", 201, 600)


if __name__ == "__main__":
    run_main(run_test)
