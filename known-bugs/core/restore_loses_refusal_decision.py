"""B6, S7: a restore loses the decision of a refusal that followed the backup.

Steps: back b up. b refuses a request for capacity. Restore b. --control takes the backup after the refusal.

Expected: `audit` exits with 0.
"""

from federation import Federation, create_domain, create_link, create_request, create_site, run_script


def check_restore(is_control):
    sites = [create_site("stadium", "a"), create_site("studio", "b", capacity_mbps=1000)]
    with Federation([create_domain(i) for i in "ab"], [create_link("a-b", "a", "b")], sites) as federation:
        backup_file = None if is_control else federation.create_backup("b")
        federation.call_checked("a", "PUT", "reservations/large", create_request(2000), statuses=(409,))
        federation.restore_and_resume("b", backup_file or federation.create_backup("b"))
        result = federation.run_command("audit")
        print(result.stdout)
        return result.returncode == 0


run_script(check_restore)
