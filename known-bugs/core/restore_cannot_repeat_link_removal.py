"""V1, O19: a restored domain puts a recovered reservation on its old link of the same ID, and so cannot repeat that link's removal.

Steps:
1. a takes a backup, removes its link x to b, and adds x as a link to c. --control gives the new link the ID y.
2. The customer books on the new link, and a is restored.

Expected: the repeated removal of x gets 200.
"""

import time

from federation import Federation, create_domain, create_link, create_request, create_site, run_script


def check_restore(is_control):
    sites = [create_site("stadium", "a"), create_site("studio", "c")]
    links = [create_link("a-b", "a", "b"), create_link("x", "a", "b"), create_link("a-c", "a", "c")]
    link_id = "y" if is_control else "x"
    new_link = {"a": "a", "b": "c", "capacity_mbps": 10_000}
    with Federation([create_domain(i) for i in "abc"], links, sites) as federation:
        backup_file = federation.create_backup("a")
        federation.call_checked("a", "DELETE", "domain/links/x")
        federation.call_checked("a", "PUT", f"domain/links/{link_id}", new_link)
        descriptor = federation.call_checked("a", "GET", "domain/descriptor")
        federation.call_checked("c", "PUT", "domain/descriptors/a", descriptor)
        federation.call_checked("a", "PUT", "reservations/match", create_request(6000, path=[link_id]))
        time.sleep(1.5)
        federation.restore_domain("a", backup_file)
        federation.wait_for_state("a", "recovering", "awaiting_resume")
        if is_control:
            federation.call_checked("a", "PUT", "domain/links/y", new_link)
        federation.wait_for_state("a", "awaiting_resume")
        status, document = federation.call_until_final("a", "DELETE", "domain/links/x")
        print(f"expected 200, got {status}: {document}")
        return status == 200


run_script(check_restore)
