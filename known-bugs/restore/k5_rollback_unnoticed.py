"""K5; V1, V6, B1, B5: a rolled-back domain serves if the first neighbour to answer was disconnected during the lost writes.

Steps:
1. Origin a has the neighbours b and c. Copy a's data directories while it is stopped.
2. b goes down. (With --control it stays up.) `final` fills a's site on the path to c.
3. a and c go down. a's directories are replaced by the copies. a and b start.
4. The customer reads `final`, and books `other` on the same site toward b. Then c returns.

Expected: `final` never gets 404, and `other` is not confirmed, because the site's link is full.
"""

import json
import shutil
import time

from federation import Federation, create_domain, create_link, create_site, format_time, run_script


def check_rollback(is_control):
    links = [create_link("a-b", "a", "b"), create_link("a-c", "a", "c")]
    sites = [create_site("site-a", "a", 10_000), create_site("site-b", "b"), create_site("site-c", "c")]
    body = {"source": "site-a", "mbps": 8000, "start": format_time(time.time() + 3600), "duration_s": 7200}
    with Federation([create_domain("a", 3), create_domain("b"), create_domain("c")], links, sites) as federation:
        nodes = federation.list_nodes("a")
        federation.kill_nodes(nodes)
        for node in nodes:
            shutil.copytree(node["data_dir"], node["data_dir"] + ".old")
        if not is_control:
            federation.kill_nodes(federation.list_nodes("b"))
        federation.start_nodes(nodes)
        federation.call_checked("a", "PUT", "reservations/final", body | {"destination": "site-c"})
        time.sleep(3)

        federation.kill_nodes(federation.list_nodes("a", "b", "c"))
        for node in nodes:
            shutil.rmtree(node["data_dir"])
            shutil.move(node["data_dir"] + ".old", node["data_dir"])
        federation.start_nodes(federation.list_nodes("a", "b"))
        state = federation.wait_for_state("a", "serving", "recovering")["state"]
        read_status, _ = federation.call_until_final("a", "GET", "reservations/final", timeout_s=3)
        booking_status, _ = federation.call_until_final(
            "a", "PUT", "reservations/other", body | {"destination": "site-b"}, timeout_s=3
        )
        federation.start_nodes(federation.list_nodes("c"))
        federation.wait_for_state("c", "serving")
        time.sleep(3)
        print("conflicts after c has returned:", json.dumps(federation.get_recovery("a").get("conflicts")))
        print("(state of a, status of GET final, status of PUT other)")
        print("expected:", ("recovering", 503, 503))
        print("got:     ", (state, read_status, booking_status))
        return read_status != 404 and booking_status != 201


run_script(check_rollback)
