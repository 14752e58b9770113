"""O21, O22: the assignment of one large feed blocks the state thread of the origin's leader, so the whole domain stops serving.

OLD_LAUNCHER is that of afa51d9. The origin has 3 nodes.

Steps:
1. On afa51d9 the customer books one feed with 256 backups and 256 extensions, which are that release's limits. --control gives
   each of 256 feeds one backup and one extension instead. It also books `plain`.
2. The origin is stopped, and all of its nodes start with the new release.
3. From the first answer of a node until a feed call gets 200, or for 120 s, the customer reads the reservation `plain`.

Expected: no 6 s pass without an answered read. Only listings, feed calls and changes get 503 during the assignment.

At adc90eb: the domain answers no read for over 10 s at a time, and leaders are deposed. The assignment has taken 18 to 83 s, with
2 to 27 new terms. A feed with one backup and 250 extensions of each leg took 18 s and 6 terms.

Cause: FeedMigration.assignRow loads, rebuilds and compares the whole feed for each of its rows (FeedEditor.addStored and
buildState, which are quadratic in its size), and Sweep visits a page of rows in one turn of the state thread.
"""

import time

from federation import NEW_LAUNCHER, Federation, create_diamond, create_request, run_main, wait_until

PART_COUNT = 256


def run_test(old_launcher, is_control):
    with Federation(create_diamond(origin_node_count=3), old_launcher) as federation:

        def get_term():
            return max(node.get_status().get("term", 0) for node in federation.list_nodes("a"))

        federation.reserve_bandwidth("plain", create_request(0, 2))
        for index in range(PART_COUNT):
            feed_id = f"match-{index if is_control else 0}"
            federation.reserve_bandwidth(
                feed_id, create_request(0, 2, mbps=10, path=["am", "md"], labels={"match": "LIV v EVE"})
            )
            federation.reserve_bandwidth(f"backup-{index:03}", create_request(0, 2, mbps=10, diverse_from=feed_id))
            federation.reserve_bandwidth(f"extension-{index:03}", {"extends": feed_id, "duration_s": 3600})
        time.sleep(1)
        first_term = get_term()
        federation.stop_domains("a")
        for node in federation.list_nodes("a"):
            node.start_process(NEW_LAUNCHER)
        wait_until("a node answers", get_term)
        start_s = last_read_s = time.monotonic()
        max_gap_s = status = 0
        while status != 200 and time.monotonic() - start_s < 120:
            is_read = federation.send_once("a", "jelvane", "GET", "/v1/reservations/plain", timeout_s=1)[0] == 200
            max_gap_s = max(max_gap_s, time.monotonic() - last_read_s)
            if is_read:
                last_read_s = time.monotonic()
                status, _ = federation.send_once("a", "jelvane", "GET", "/v1/feeds/plain", timeout_s=1)
            time.sleep(0.1)
        print(
            f"after {time.monotonic() - start_s:.0f} s: feed status={status}, new terms={get_term() - first_term}, "
            f"longest time without a read: expected under 6 s, got {max_gap_s:.1f} s"
        )
        return status == 200 and max_gap_s < 6


if __name__ == "__main__":
    run_main(run_test)
