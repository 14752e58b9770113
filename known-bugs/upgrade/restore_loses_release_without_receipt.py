"""V1, M5: a restored origin does not recover a release that 92ab653 has made after the backup, so `resume` needs --force.

OLD_LAUNCHER is that of 92ab653. With --control, the release follows the upgrade, and so has a receipt.
"""

from federation import NEW_LAUNCHER, Federation, create_diamond, create_request, run_main


def run_test(old_launcher, is_control):
    with Federation(create_diamond(), old_launcher) as federation:
        federation.reserve_bandwidth("match", create_request(0, 2))
        backup_file = federation.work_directory / "a.backup"
        federation.run_command(old_launcher, "carrier", "backup", backup_file, "--domain", "a")
        if not is_control:
            federation.call_origin("DELETE", "reservations/match")
        federation.upgrade_domains()
        federation.call_origin("DELETE", "reservations/match")
        federation.stop_domains("a")
        federation.run_command(NEW_LAUNCHER, "carrier", "restore", backup_file, "--replace-data", "--domain", "a")
        federation.start_domains("a")
        resume = federation.run_command(NEW_LAUNCHER, "carrier", "resume", "--domain", "a", check=False)
        print(resume.stdout)
        federation.call_operator("a", "POST", "resume", {"force": True})
        return federation.call_origin("GET", "reservations/match")["state"] == "released"


if __name__ == "__main__":
    run_main(run_test, "92ab653")
