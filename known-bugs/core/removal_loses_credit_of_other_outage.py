"""D7, M14: a border's last link can be removed before the notice of an outage has reached the link's owner.

Topology: the chain a-m-d, whose links m owns.

Steps:
1. The customer books 8 s from a to d.
2. After the end of the feed, m removes md, and d imports its descriptor. --control keeps the link.
3. d declares an outage of the studio's access link for the time of the feed.

Expected: the removal gets 409, or all three domains credit the outage.

Actual: the removal gets 200, the origin never gets the notice, and no domain credits the outage.

Cause: m cannot know of a notice that has not reached it, and no signal crosses a border without a link.
"""

import time

from federation import (
    Federation,
    HarnessError,
    create_domain,
    create_link,
    create_site,
    format_time,
    get_future_start_s,
    run_script,
    wait_until,
)


def check_credit(is_control):
    links = [create_link("ma", "m", "a"), create_link("md", "m", "d")]
    sites = [create_site("stadium", "a"), create_site("studio", "d")]
    with Federation([create_domain(domain_id) for domain_id in "amd"], links, sites) as federation:
        outage = {"link": "studio", "start": format_time(time.time()), "end": format_time(get_future_start_s())}
        request = {"source": "stadium", "destination": "studio", "mbps": 6000, "duration_s": 8}
        federation.call_checked("a", "PUT", "reservations/match", request)
        time.sleep(10)
        if not is_control:
            print("removal:", federation.call_until_final("m", "DELETE", "domain/links/md")[0])
            descriptor = federation.call_checked("m", "GET", "domain/descriptor")
            federation.call_checked("d", "PUT", "domain/descriptors/m", descriptor)
        federation.call_checked("d", "PUT", "domain/outages/cut", outage)

        def count_credits():
            return {domain_id: len(federation.read_listing(domain_id, "credits")) for domain_id in "amd"}

        try:
            return wait_until("every domain credits the outage", lambda: all(count_credits().values()), 20)
        except HarnessError:
            print("credit counts:", count_credits())
            return False


run_script(check_credit)
