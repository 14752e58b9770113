"""V7, V9, O14: after a rollback of the whole machine to before `carrier token rotate`, no token that the operator has works.

Steps:
1. Take a snapshot of a's disks and of cluster.json. Run `carrier token rotate`.
2. Revert both, as a snapshot of the machine does. --control keeps cluster.json.

Expected: `carrier resume` ends the suspension.
"""

import time

from federation import Federation, create_domain, create_link, create_site, run_script, wait_until


def check_rollback(is_control):
    sites = [create_site("stadium", "a"), create_site("studio", "b")]
    with Federation([create_domain(i) for i in "ab"], [create_link("a-b", "a", "b")], sites) as federation:
        manifest_file = federation.directory / "cluster.json"
        manifest = manifest_file.read_bytes()
        federation.create_live_snapshot("a", "before")
        federation.run_carrier("a", "token", "rotate", "second")
        time.sleep(2)
        federation.kill_nodes(federation.list_nodes("a"))
        federation.revert_to_snapshot("a", "before")
        if not is_control:
            manifest_file.write_bytes(manifest)
        federation.start_nodes(federation.list_nodes("a"))
        wait_until("a detects the rollback", lambda: "event=configuration_lost" in federation.read_log("a"))
        time.sleep(3)
        result = federation.run_command("carrier", "resume", "--domain", "a")
        print(f"carrier resume exited with {result.returncode}: {result.stdout}")
        return result.returncode == 0


run_script(check_rollback)
