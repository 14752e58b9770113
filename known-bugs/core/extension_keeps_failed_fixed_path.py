"""F10, F21: a healthy feed cannot be revised after its extension has left a fixed path that is out.

Steps: book a feed with `path: [first]`. That link is out for the 30 minutes after its end (--control: no outage). `extends` gets
201 on `second`. A revision halves the bandwidth.

Expected: 201, as after a reroute. Actual: 409 `capacity` on `first`, which the extension does not use.
Cause: RequestResolver.resolveExtension stores the fixed path in the effective request, and it stays there when the search leaves it.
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


def check_feed(is_control):
    start_s = get_future_start_s()
    links = [create_link("first", "a", "b"), create_link("second", "a", "b")]
    with Federation(
        [create_domain(i) for i in "ab"], links, [create_site("stadium", "a"), create_site("studio", "b")]
    ) as federation:
        federation.call_checked("a", "PUT", "reservations/final", create_request(path=["first"]))
        if not is_control:
            outage = {"link": "first", "start": format_time(start_s + 7200), "end": format_time(start_s + 9000)}
            federation.call_checked("a", "PUT", "domain/outages/works", outage)
        federation.call_checked("a", "PUT", "reservations/extra", {"extends": "final", "duration_s": 1800})
        status, revision = federation.call_until_final("a", "PUT", "feeds/final/revisions/smaller", {"mbps": 500})
        print(f"expected 201, got {status} {revision.get('refusal', '')}")
        return status == 201


run_script(check_feed)
