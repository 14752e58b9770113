"""C23, D2, O22: `events FEED` omits what happened to the feed's backup, extensions and reroutes before the upgrade.

OLD_LAUNCHER is that of afa51d9.

Steps:
1. On afa51d9 the customer books `match` with the backup `match-b`, and a carrier terminates the backup. --control does that after
   the upgrade.
2. All domains are upgraded.
3. The customer runs `events match`.

Expected: the output has the `terminated` event of `match-b`.

At adc90eb: it has only the `confirmed` event of `match`. The API gives the old events `feed_id: match-b`, which is no feed's ID.

Cause: an event of afa51d9 has no feed_id, DisruptionDocuments takes the request ID for it, and EventsCommand filters by that.
"""

from federation import NEW_LAUNCHER, Federation, create_diamond, create_request, run_main


def run_test(old_launcher, is_control):
    with Federation(create_diamond(), old_launcher) as federation:
        if is_control:
            federation.upgrade_domains()
        federation.reserve_bandwidth("match", create_request(0, 2, path=["am", "md"]))
        federation.reserve_bandwidth("match-b", create_request(0, 2, diverse_from="match"))
        federation.terminate_reservation("y", "match-b")
        if not is_control:
            federation.upgrade_domains()
        output = federation.run_command(NEW_LAUNCHER, "events", "match").stdout
        print(
            output,
            [
                (event["type"], event["request_id"], event["feed_id"])
                for event in federation.call_origin("GET", "events")["events"]
            ],
        )
        return "terminated match-b" in output


if __name__ == "__main__":
    run_main(run_test)
