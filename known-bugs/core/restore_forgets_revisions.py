"""K2; B5, F16, V17: a restored origin forgets the revisions that bought nothing, so their retries get other outcomes.

Steps:
1. Book the feed `final` and the feed `other`, which together fill the link a-b. Back origin a up.
2. The revision `uhd` of `final` doubles its bandwidth, and is refused with 409.
3. The revision `first` sets the label camera=1, and the revision `second` sets camera=2. Release `other`.
4. Restore a, and resume it. --control restores from a backup that follows step 3.
5. Retry `uhd` and `first`.

Expected: `uhd` gets 409 again and buys nothing, and the feed has camera=2 before and after the retry of `first`.
At adc90eb: `uhd` gets 201 and is charged. The label is lost, and the retry of `first` sets camera=1.
Cause: only a COMMIT or a RELEASE leaves a receipt with a neighbour (CommitReceipts.createContent, ReleaseHandler.freeAllocation).
Transaction.refuse and Coordinator.applyChanges answer from the origin's own log. docs/recovery.md states this limit.
"""

from federation import Federation, create_domain, create_link, create_request, create_site, run_script


def check_restore(is_control):
    links = [create_link("a-b", "a", "b", capacity_mbps=10_000)]
    with Federation(
        [create_domain(i) for i in "ab"], links, [create_site("stadium", "a"), create_site("studio", "b")]
    ) as federation:
        for feed_id in ("final", "other"):
            federation.call_checked("a", "PUT", f"reservations/{feed_id}", create_request(5000))
        backup_file = federation.create_backup("a")
        federation.call_checked("a", "PUT", "feeds/final/revisions/uhd", {"mbps": 10_000}, statuses=(409,))
        federation.call_checked("a", "PUT", "feeds/final/revisions/first", {"labels": {"camera": "1"}})
        before = federation.call_checked("a", "PUT", "feeds/final/revisions/second", {"labels": {"camera": "2"}})[
            "feed"
        ]
        federation.call_checked("a", "DELETE", "feeds/other")

        federation.restore_and_resume("a", federation.create_backup("a") if is_control else backup_file)

        restored = federation.call_checked("a", "GET", "feeds/final")
        status, _ = federation.call_until_final("a", "PUT", "feeds/final/revisions/uhd", {"mbps": 10_000})
        federation.call_checked("a", "PUT", "feeds/final/revisions/first", {"labels": {"camera": "1"}})
        after = federation.call_checked("a", "GET", "feeds/final")
        expected = (before["labels"], 409, before["net_micros"], before["labels"])
        actual = (restored["labels"], status, after["net_micros"], after["labels"])
        print("(labels after the restore, status of the retry of uhd, net_micros, labels after the retry of first)")
        print("expected:", expected)
        print("got:     ", actual)
        return actual == expected


run_script(check_restore)
