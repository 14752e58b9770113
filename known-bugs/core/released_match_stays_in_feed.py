"""F27: the release of a match does not shorten a feed whose only other reservation is left behind.

Steps: `match` has 19:00 to 20:00, and `extra` 20:00 to 20:30. `moved` replaces `match` on the next day, which leaves `extra` behind.
--control keeps the time. The customer releases `moved`, and sends an empty revision.

Expected: the revision does not buy the released time again.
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


def check_release(is_control):
    sites = [create_site("stadium", "a"), create_site("studio", "b")]
    with Federation([create_domain(i) for i in "ab"], [create_link("a-b", "a", "b")], sites) as federation:
        start_s = get_future_start_s()
        federation.call_checked("a", "PUT", "reservations/match", create_request(start_s=start_s, duration_s=3600))
        federation.call_checked("a", "PUT", "reservations/extra", {"extends": "match", "duration_s": 1800})
        start = format_time(start_s if is_control else start_s + 86_400)
        federation.call_checked("a", "PUT", "reservations/moved", {"replaces": "match", "start": start})
        federation.call_checked("a", "DELETE", "reservations/moved")
        feed = federation.call_checked("a", "PUT", "feeds/match/revisions/repair", {})["feed"]
        starts = [row["start"] for row in feed["reservations"] if row["state"] == "scheduled"]
        print(f"released start={start}, booked starts={starts}")
        return start not in starts


run_script(check_release)
