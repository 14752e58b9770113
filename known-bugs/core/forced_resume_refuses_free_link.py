"""S14: just after a forced resume, a transit domain refuses requests on an almost empty link.

Steps:
1. Back b up. a books 2,560 Mbps on a-b-c, in as many reservations. b adds a site, which --control omits.
2. a, the owner of the link a-b, dies. Restore b, wait for its scan of c, and resume with force.

Expected: a request from b to c that follows the resume gets 201.
"""

import time

from federation import Federation, create_domain, create_link, create_request, create_site, run_script


def check_resume(is_control):
    links = [create_link(link_id, *link_id) for link_id in ("ab", "bc")]
    sites = [create_site("stadium", "a"), create_site("arena", "b"), create_site("studio", "c")]
    with Federation([create_domain(i) for i in "abc"], links, sites) as federation:
        backup_file = federation.create_backup("b")
        for group_index in range(20):
            members = [create_request(1, request_id=f"member-{group_index}-{index}") for index in range(128)]
            federation.call_checked("a", "PUT", f"groups/group-{group_index}", {"reservations": members})
        if not is_control:
            federation.call_checked("b", "PUT", "domain/sites/hall", {"capacity_mbps": 1000})
        time.sleep(2)
        federation.kill_nodes(federation.list_nodes("a"))
        federation.restore_domain("b", backup_file)
        federation.wait_for_state("b", "recovering")
        time.sleep(8)
        print(str(federation.get_recovery("b"))[:500])
        federation.call_checked("b", "POST", "domain/resume", {"force": True})
        start_s, statuses = time.monotonic(), []
        while 201 not in statuses and time.monotonic() < start_s + 20:
            path = f"reservations/next-{len(statuses)}"
            status, outcome = federation.call_until_final("b", "PUT", path, create_request(source="arena"))
            statuses.append(status)
            if len(statuses) == 1:
                print(status, outcome.get("refusal"))
        print(f"refusal_count={len(statuses) - 1} in {time.monotonic() - start_s:.1f} s")
        return statuses[0] == 201


run_script(check_resume)
