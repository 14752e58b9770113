"""A neighbour never gets the deposits that it had missed if a recovering domain sends it a newer one first.

Steps:
1. a has the neighbours b and c. Back a up. b goes down, and a deposits `first`, a reservation within a, with c.
2. c goes down, and b returns. Restore a, and resume with --force. a deposits `second` with b. --control omits `second`.
3. c returns, and a recovers `first`. Then c goes down for good, and a is restored from the same backup.

Expected: GET of `first` gets 200, because b was connected while a had it.
"""

import time

from federation import Federation, create_domain, create_link, create_request, create_site, run_script, wait_until


def check_deposits(is_control):
    links = [create_link(f"a-{i}", "a", i) for i in "bc"]
    sites = [create_site("stadium", "a"), create_site("studio", "a")]
    with Federation([create_domain(i) for i in "abc"], links, sites) as federation:

        def wait_for_scan(neighbour_id):
            def is_scanned():
                states = {row["domain"]: row["state"] for row in federation.get_recovery("a").get("neighbours", [])}
                # A restarted neighbour waits for a in turn.
                return states.get(neighbour_id) in ("recovered", "awaiting_neighbour")

            wait_until(f"a has scanned {neighbour_id}", is_scanned)

        def restore_without_c():
            federation.kill_nodes(federation.list_nodes("c"))
            federation.restore_domain("a", backup_file)

        def resume_after_scan_of_b():
            wait_for_scan("b")
            federation.call_checked("a", "POST", "domain/resume", {"force": True})

        backup_file = federation.create_backup("a")
        federation.kill_nodes(federation.list_nodes("b"))
        federation.call_checked("a", "PUT", "reservations/first", create_request())
        restore_without_c()
        federation.start_nodes(federation.list_nodes("b"))
        resume_after_scan_of_b()
        if not is_control:
            federation.call_checked("a", "PUT", "reservations/second", create_request())
        federation.start_nodes(federation.list_nodes("c"))
        wait_for_scan("c")
        federation.call_checked("a", "GET", "reservations/first")
        time.sleep(3)

        restore_without_c()
        resume_after_scan_of_b()
        status, _ = federation.call_until_final("a", "GET", "reservations/first")
        print(f"expected 200, got {status}")
        return status == 200


run_script(check_deposits)
