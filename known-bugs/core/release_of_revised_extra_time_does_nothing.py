"""F1, F26: a DELETE gets 200, but time that only this reservation has bought stays booked and charged.

Steps: book a feed and the extension `extra` of 30 minutes. A revision moves the end by 60 more minutes, and its answer lists
`final:longer`. DELETE `extra` (not with --control), and then `final:longer`. Both get 200.

Expected: nothing is booked after the match. Actual: 60 minutes stay booked as `revision-N`.
Cause: FeedPlanner.planRemainder starts a chain of its own, so `final:longer` no longer resolves to its replacement.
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
        federation.call_checked("a", "PUT", "reservations/final", create_request())
        federation.call_checked("a", "PUT", "reservations/extra", {"extends": "final", "duration_s": 1800})
        federation.call_checked("a", "PUT", "feeds/final/revisions/longer", {"end": format_time(start_s + 12_600)})
        for request_id in ["final:longer"] if is_control else ["extra", "final:longer"]:
            print(
                request_id,
                "replaced_by",
                federation.call_checked("a", "DELETE", f"reservations/{request_id}").get("replaced_by"),
            )
        actual = [
            (part["request_id"], part["end"])
            for part in federation.call_checked("a", "GET", "feeds/final")["reservations"]
        ]
        expected = [("final", format_time(start_s + 7200))]
        print("expected", expected, "got", actual)
        return actual == expected


run_script(check_feed)
