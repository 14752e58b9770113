"""V6, V7, X2, B5: a rollback to a snapshot of another history is not detected if that snapshot has more records.

Steps:
1. Back origin a up. Then it books 200 reservations within itself, and makes 10 configuration changes. Take a snapshot of its disks.
   With --control the snapshot precedes these reservations and changes.
2. Restore a from the backup, and resume it.
3. The operator revokes a customer's token, and a request is refused with 409. The neighbour b receives these positions.
4. The disks of a are reverted to the snapshot, for example to undo the restore, and a starts.

Expected: b's position reveals the loss. a reports `configuration_lost`, and the revoked token does not get 200.
At adc90eb: a serves at once without `rollback_detected`, the revoked token works, and the retry of the refused request gets 201.
Cause: PositionExchange.findLoss compares the counts of a position with the start of the next later epoch, although the
position's own epoch is not in this history.
"""

import time

from federation import Federation, create_domain, create_link, create_request, create_site, run_script


def check_rollback(is_control):
    sites = [create_site("stadium", "a"), create_site("local", "a"), create_site("studio", "b")]
    with Federation([create_domain("a", 3), create_domain("b")], [create_link("a-b", "a", "b")], sites) as federation:
        nodes = federation.list_nodes("a")
        token = federation.call_checked("a", "POST", "domain/tokens", {"id": "leaked", "customer": "jelvane"})["token"]
        backup_file = federation.create_backup("a")
        if not is_control:
            for index in range(200):
                federation.call_checked(
                    "a", "PUT", f"reservations/local-{index}", create_request(10, destination="local")
                )
            for index in range(10):
                federation.call_checked("a", "PATCH", "domain/links/a-b", {"capacity_mbps": 500_000 + index})
        time.sleep(2)
        federation.kill_nodes(nodes)
        federation.create_snapshot("a", "busy")

        federation.restore_and_resume("a", backup_file)
        federation.call_checked("a", "DELETE", "domain/tokens/leaked")
        federation.call_checked("a", "GET", "feeds", token=token, statuses=(401,))
        federation.call_checked("a", "PATCH", "domain/links/a-b", {"capacity_mbps": 100})
        federation.call_checked("a", "PUT", "reservations/refused", create_request(), statuses=(409,))
        time.sleep(3)

        federation.kill_nodes(nodes)
        federation.revert_to_snapshot("a", "busy")
        federation.start_nodes(nodes)
        report = federation.wait_for_state("a", "serving", "awaiting_resume")
        token_status, _ = federation.call_until_final("a", "GET", "feeds", token=token, timeout_s=3)
        retry_status, _ = federation.call_until_final("a", "PUT", "reservations/refused", create_request(), timeout_s=3)
        print("(state, configuration_lost, status with the revoked token, status of the refused request's retry)")
        print("expected:", ("awaiting_resume", True, 503, 503))
        print("got:     ", (report["state"], report.get("configuration_lost"), token_status, retry_status))
        return token_status != 200 and retry_status != 201


run_script(check_rollback)
