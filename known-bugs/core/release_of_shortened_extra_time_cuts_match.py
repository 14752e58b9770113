"""F26, F27: after a delay, the DELETE of shortened extra time releases an hour of the match.

Steps: book a feed of two hours with an extension of 30 minutes, and delay it by an hour (not with --control). Shorten the
extension with `replaces` and `duration_s: 900`. DELETE that replacement.

Expected: the feed keeps its two hours. Actual: one hour is left.
Cause: RequestResolver.resolveReplacement gives the replacement the merged time of the match, and NamedPart takes its ID for all of it.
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
        delay_s = 0 if is_control else 3600
        federation.call_checked("a", "PUT", "reservations/final", create_request())
        federation.call_checked("a", "PUT", "reservations/extra", {"extends": "final", "duration_s": 1800})
        federation.call_checked("a", "PUT", "feeds/final/revisions/delay", {"start": format_time(start_s + delay_s)})
        federation.call_checked("a", "PUT", "reservations/shorter", {"replaces": "extra", "duration_s": 900})
        federation.call_checked("a", "DELETE", "reservations/shorter")
        actual, expected = federation.call_checked("a", "GET", "feeds/final")["end"], format_time(
            start_s + delay_s + 7200
        )
        print("end: expected", expected, "got", actual)
        return actual == expected


run_script(check_feed)
