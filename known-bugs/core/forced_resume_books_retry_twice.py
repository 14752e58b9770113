"""After `carrier resume --force`, the retry of a plain request is booked beside the original, which no call can release.

Steps:
1. The paths are a-b-d and a-c-d. Back a up, and book `match`.
2. The transit domain of `match` goes down. Restore a, and resume with --force. --control leaves the transit domain up.
3. Repeat `match`. The transit domain returns, and the customer releases the feed.

Expected: d has no allocation.
"""

from federation import Federation, create_domain, create_link, create_request, create_site, run_script, wait_until


def check_retry(is_control):
    links = [create_link(f"{a}-{b}", a, b) for a, b in ("ab", "bd", "ac", "cd")]
    sites = [create_site("stadium", "a"), create_site("studio", "d")]
    with Federation([create_domain(i) for i in "abcd"], links, sites) as federation:

        def count_recovered():
            return sum(row["state"] == "recovered" for row in federation.get_recovery("a").get("neighbours", []))

        body = create_request()
        backup_file = federation.create_backup("a")
        transit_id = federation.call_checked("a", "PUT", "reservations/match", body)["hops"][1]["domain"]
        absent_nodes = [] if is_control else federation.list_nodes(transit_id)
        federation.kill_nodes(absent_nodes)
        federation.restore_domain("a", backup_file)
        wait_until("a has scanned the running neighbours", lambda: count_recovered() == 2 - len(absent_nodes))
        federation.call_checked("a", "POST", "domain/resume", {"force": True})
        federation.call_checked("a", "PUT", "reservations/match", body)
        federation.start_nodes(absent_nodes)
        wait_until("a has scanned both neighbours", lambda: count_recovered() == 2)
        federation.call_checked("a", "DELETE", "feeds/match")
        allocation_count = len(federation.read_listing("d", "allocations"))
        print(f"expected no allocation in d, got {allocation_count}")
        return allocation_count == 0


run_script(check_retry)
