"""D16, D17, V1, M5: a restore of the last domain undoes its write-off of the upstream neighbour.

Steps:
1. The path is a-b, and z is b's other neighbour. The customer books, and b takes a backup.
2. a dies. b writes it off (200), which frees and credits the reservation. --control takes the backup only now.
3. b is restored, and resumed with --force. Then a returns.

Expected: b has the credit and no allocation, and a releases by itself.
"""

import time

from federation import (
    Federation,
    create_domain,
    create_link,
    create_request,
    create_site,
    require,
    run_script,
    wait_until,
)


def check_restore(is_control):
    sites = [create_site("stadium", "a"), create_site("studio", "b")]
    links = [create_link("a-b", "a", "b"), create_link("b-z", "b", "z")]
    with Federation([create_domain(i) for i in "abz"], links, sites) as federation:

        def count_rows(domain_id):
            return {name: len(federation.read_listing(domain_id, name)) for name in ("allocations", "credits")}

        def count_recovered():
            return sum(row["state"] == "recovered" for row in federation.get_recovery("b").get("neighbours", []))

        expected = {"allocations": 0, "credits": 1}
        federation.call_checked("a", "PUT", "reservations/match", create_request())
        backup_file = federation.create_backup("b")
        federation.kill_nodes(federation.list_nodes("a"))
        federation.call_checked("b", "POST", "domain/write-offs", {"neighbour": "a", "reason": "insolvent"})
        time.sleep(2)
        require(count_rows("b") == expected, "the write-off has released the reservation")
        if is_control:
            backup_file = federation.create_backup("b")
        federation.restore_domain("b", backup_file)
        wait_until("b has scanned z", lambda: count_recovered() == 1)
        federation.call_checked("b", "POST", "domain/resume", {"force": True})
        federation.start_nodes(federation.list_nodes("a"))
        wait_until("b has scanned both neighbours", lambda: count_recovered() == 2)
        time.sleep(8)
        counts = {domain_id: count_rows(domain_id) for domain_id in "ab"}
        print(f"expected {expected} in each domain, got {counts}")
        return all(count == expected for count in counts.values())


run_script(check_restore)
