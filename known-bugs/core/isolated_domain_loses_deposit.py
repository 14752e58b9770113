"""A restore loses a reservation within one domain if no neighbour was connected between its 201 and the loss.

Steps:
1. Back a up. Its only neighbour b goes down. --control leaves it up.
2. Book `local` between two sites of a.
3. Restore a. b returns, and a is resumed.

Expected: GET of `local` gets 200.
"""

from federation import Federation, create_domain, create_link, create_request, create_site, run_script


def check_restore(is_control):
    sites = [create_site("stadium", "a"), create_site("studio", "a")]
    with Federation([create_domain(i) for i in "ab"], [create_link("a-b", "a", "b")], sites) as federation:
        backup_file = federation.create_backup("a")
        if not is_control:
            federation.kill_nodes(federation.list_nodes("b"))
        federation.call_checked("a", "PUT", "reservations/local", create_request())
        federation.restore_domain("a", backup_file)
        if not is_control:
            federation.start_nodes(federation.list_nodes("b"))
        federation.wait_for_state("a", "awaiting_resume")
        federation.run_carrier("a", "resume")
        status, _ = federation.call_until_final("a", "GET", "reservations/local")
        print(f"expected 200, got {status}")
        return status == 200


run_script(check_restore)
