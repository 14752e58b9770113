"""D8, D11: one minute's outage of an access link keeps a feed from being rerouted around another link that is out for all of it.

Steps:
1. Book 19:00 to 21:00 on `first`. The studio's access link has an outage from 20:59 to 21:00; --control leaves that out.
2. Declare an outage of `first` from 19:00 to 21:00. The parallel link `second` is free.

Expected: the feed is rerouted onto `second`.
Cause: nothing is sold on the access link during its outage, not even to a replacement that adds no load, so the reroute is refused.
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
    wait_until,
)


def check_reroute(is_control):
    links = [create_link(link_id, "a", "b") for link_id in ("first", "second")]
    with Federation(
        [create_domain(i) for i in "ab"], links, [create_site("stadium", "a"), create_site("studio", "b")]
    ) as federation:
        start_s = get_future_start_s()
        end = format_time(start_s + 7200)
        federation.call_checked("a", "PUT", "reservations/final", create_request(path=["first"]))
        if not is_control:
            federation.call_checked(
                "b",
                "PUT",
                "domain/outages/reboot",
                {"link": "studio", "start": format_time(start_s + 7140), "end": end},
            )
            wait_until(
                "the feed is impaired",
                lambda: federation.call_checked("a", "GET", "feeds/final")["health"] == "impaired",
            )
        federation.call_checked(
            "a", "PUT", "domain/outages/cut", {"link": "first", "start": format_time(start_s), "end": end}
        )
        time.sleep(8)
        print("path")
        expected, actual = ["second"], federation.call_checked("a", "GET", "feeds/final")["reservations"][0]["path"]
        print("expected:", expected)
        print("got:     ", actual)
        return actual == expected


run_script(check_reroute)
