"""V7, V9, O14: after a rollback to before `carrier token rotate`, only the revoked operator token can end the suspension.

Steps:
1. Take a snapshot of a's disks. Run `carrier token rotate`. --control revokes a customer's token instead.
2. Revert the disks. a detects the rollback, and awaits `carrier resume` with configuration_lost.

Expected: `carrier resume` ends the suspension, and the rotated token gets 401.
"""

import time

from federation import Federation, create_domain, create_link, create_site, run_script, wait_until


def check_rollback(is_control):
    sites = [create_site("stadium", "a"), create_site("studio", "b")]
    with Federation([create_domain(i) for i in "ab"], [create_link("a-b", "a", "b")], sites) as federation:
        old_token = federation.domains["a"]["operator_token"]
        federation.create_live_snapshot("a", "before")
        federation.run_carrier("a", "token", *(("revoke", "customer-1") if is_control else ("rotate", "second")))
        time.sleep(2)
        federation.kill_nodes(federation.list_nodes("a"))
        federation.revert_to_snapshot("a", "before")
        federation.start_nodes(federation.list_nodes("a"))
        wait_until("a detects the rollback", lambda: "event=configuration_lost" in federation.read_log("a"))
        time.sleep(3)
        result = federation.run_command("carrier", "resume", "--domain", "a")
        print(f"carrier resume exited with {result.returncode}: {result.stdout}")
        status, report = federation.call_until_final("a", "GET", "domain/recovery", token=old_token)
        print(f"the token from before the snapshot gets {status}: {report}")
        return result.returncode == 0 and (is_control or status == 401)


run_script(check_rollback)
