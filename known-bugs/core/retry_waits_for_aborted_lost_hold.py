"""B5, V14, V9: after `carrier resume --force`, a retry gets 503 until an unrelated dead neighbour is removed, although its lost attempt is aborted.

Steps:
1. The paths are a-b-d and a-c-d, and z is another neighbour of a. a takes a backup.
2. `match` gets a hold in d, and a and the transit domain die before the vote. z dies too, unless --control.
3. a is restored and resumed with --force, and the customer repeats `match`.
4. The transit domain returns and is recovered. Every hold is aborted.

Expected: the retry gets 201.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from federation import Federation, create_domain, create_link, create_request, create_site, run_script, wait_until


def check_retry(is_control):
    links = [create_link(f"{a}-{b}", a, b) for a, b in ("ab", "bd", "ac", "cd", "az")]
    sites = [create_site("stadium", "a"), create_site("studio", "d")]
    with Federation([create_domain(i) for i in "abcdz"], links, sites) as federation, ThreadPoolExecutor() as executor:

        def is_recovered(domain_id):
            return {"domain": domain_id, "state": "recovered"} in federation.get_recovery("a").get("neighbours", [])

        def list_holders(domain_ids):
            return [i for i in domain_ids if federation.read_listing(i, "holds")]

        body = create_request()
        for index in range(4):
            federation.call_checked("a", "PUT", f"reservations/warm-up-{index}", body)
        backup_file = federation.create_backup("a")
        federation.signal_nodes(federation.list_nodes("d"), signal.SIGSTOP)
        executor.submit(federation.call_once, "a", "PUT", "reservations/match", body)
        transit_id = wait_until("a transit domain has a hold", lambda: list_holders("bc"), timeout_s=3)[0]
        federation.kill_nodes(federation.list_nodes("a"))
        federation.signal_nodes(federation.list_nodes("d"), signal.SIGCONT)
        wait_until("d has a hold", lambda: list_holders("d"), timeout_s=5)
        federation.signal_nodes(federation.list_nodes(transit_id), signal.SIGSTOP)
        federation.kill_nodes([] if is_control else federation.list_nodes("z"))
        federation.restore_domain("a", backup_file)
        wait_until("a has scanned the other transit domain", lambda: is_recovered("c" if transit_id == "b" else "b"))
        federation.call_checked("a", "POST", "domain/resume", {"force": True})
        print("first retry:", federation.call_once("a", "PUT", "reservations/match", body)[0])
        federation.signal_nodes(federation.list_nodes(transit_id), signal.SIGCONT)
        wait_until("a has scanned the transit domain", lambda: is_recovered(transit_id))
        try:
            wait_until("no hold remains", lambda: not list_holders("abcd"), timeout_s=20)
        finally:
            print("holds in", list_holders("abcd"))
        status, document = federation.call_until_final("a", "PUT", "reservations/match", body, timeout_s=15)
        print(f"expected 201, got {status}: {document.get('detail')}")
        return status == 201


run_script(check_retry)
