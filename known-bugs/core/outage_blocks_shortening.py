"""F6, F21: an outage of one minute on an access link keeps the customer from shortening the feed, which adds no load.

D5 says that nothing more is sold in an outage, so the promise is doubtful.

Steps:
1. Book a feed of two hours. Its source's access link gets an outage for the second minute. --control leaves out the outage.
2. A revision shortens the feed to one hour.

Expected: 201, since the old reservation's capacity counts as free.
At adc90eb: 409 with `capacity`. No route avoids an access link, so the customer can only keep all of the feed or release all.
Cause: FreeCapacity.getMinimumMbps adds the replaced load to the remainder of a capacity of 0, which leaves 0.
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
    wait_until,
)


def check_revision(is_control):
    start_s = get_future_start_s()
    with Federation(
        [create_domain(i) for i in "ab"],
        [create_link("a-b", "a", "b")],
        [create_site("stadium", "a"), create_site("studio", "b")],
    ) as federation:
        federation.call_checked("a", "PUT", "reservations/final", create_request())
        if not is_control:
            federation.call_checked(
                "a",
                "PUT",
                "domain/outages/works",
                {"link": "stadium", "start": format_time(start_s + 60), "end": format_time(start_s + 120)},
            )
            wait_until(
                "the feed is impaired",
                lambda: federation.call_checked("a", "GET", "feeds/final")["health"] == "impaired",
            )
        status, revision = federation.call_until_final(
            "a", "PUT", "feeds/final/revisions/shorter", {"duration_s": 3600}
        )
        print(f"expected 201, got {status} {revision.get('refusal', '')}")
        return status == 201


run_script(check_revision)
