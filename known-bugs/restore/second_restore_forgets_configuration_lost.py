"""V7, V8: a second restore from the same backup clears `configuration_lost`, and a revoked token works again.

Steps:
1. Create a customer token in domain a, book a feed with it, and back a up.
2. Revoke the token. Neighbour b stores a's position with the later configuration version.
3. Restore a with --keep-admitting. It reports `configuration_lost` and waits in `awaiting_resume`.
4. Restore a from the same backup again, without having repeated the revocation or resumed. --control omits this step.

Expected: a is in `awaiting_resume` with `configuration_lost`, and the revoked token can neither read nor release (503).
"""

import json
import time

from federation import Federation, create_domain, create_link, create_site, require, run_script

BODY = {"source": "site-a", "destination": "site-b", "mbps": 1000, "duration_s": 7200}


def check_second_restore(is_control):
    domains = [create_domain("a", 3), create_domain("b", 3)]
    sites = [create_site("site-a", "a"), create_site("site-b", "b")]
    with Federation(domains, [create_link("a-b", "a", "b")], sites) as federation:
        token = federation.call_checked("a", "POST", "domain/tokens", {"id": "leaked", "customer": "jelvane"})["token"]
        federation.call_checked("a", "PUT", "reservations/final", BODY, token=token)
        backup_file = federation.create_backup("a")
        federation.run_carrier("a", "token", "revoke", "leaked")
        federation.call_checked("a", "GET", "reservations/final", statuses=(401,), token=token)
        time.sleep(2)

        federation.restore_domain("a", backup_file, "--keep-admitting")
        report = federation.wait_for_state("a", "awaiting_resume", "serving")
        print("after the first restore:", json.dumps(report))
        require(report["configuration_lost"], "the first restore did not report configuration_lost")
        if not is_control:
            federation.restore_domain("a", backup_file, "--keep-admitting")
            federation.wait_for_state("a", "awaiting_resume", "serving")
        time.sleep(2)

        report = federation.get_recovery("a")
        statuses = [
            federation.call_once("a", method, "reservations/final", token=token)[0] for method in ("GET", "DELETE")
        ]
        expected = ("awaiting_resume", True, [503, 503])
        got = (report["state"], report["configuration_lost"], statuses)
        print("(state, configuration_lost, statuses of GET and DELETE with the revoked token)")
        print("expected:", expected)
        print("got:     ", got)
        return got == expected


run_script(check_second_restore)
