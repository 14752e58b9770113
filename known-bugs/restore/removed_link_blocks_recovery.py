"""V1, B4, B5, O19: a restored domain never takes back a released reservation whose link has since left the directory.

Steps:
1. Back origin a up. Its neighbour b owns the links `old` and `new` between them.
2. Book `final` over `old`, and release it.
3. b removes `old` (--control keeps it) and replaces its CA. a imports b's descriptor.
4. Restore a. It cannot connect to b until its operator repeats the import, as step 6 of the manual says.
5. Run `carrier resume`.

Expected: the resume succeeds, the retry of `final` gets 201, and a has its charge and its credit.
"""

import json
import time

from federation import Federation, create_domain, create_link, create_site, run_script

BODY = {"source": "site-a", "destination": "site-b", "mbps": 1000, "duration_s": 7200, "path": ["old"]}


def check_restore(is_control):
    links = [create_link(link_id, "a", "b", owner="b") for link_id in ("old", "new")]
    with Federation(
        [create_domain("a"), create_domain("b")], links, [create_site("site-a", "a"), create_site("site-b", "b")]
    ) as federation:

        def import_descriptor():
            federation.read_manifest()
            federation.call_checked(
                "a", "PUT", "domain/descriptors/b", federation.call_checked("b", "GET", "domain/descriptor")
            )

        backup_file = federation.create_backup("a")
        federation.call_checked("a", "PUT", "reservations/final", BODY)
        federation.call_checked("a", "DELETE", "reservations/final")
        if not is_control:
            federation.call_checked("b", "DELETE", "domain/links/old")
        for step in ("stage-ca", "activate-ca", "retire-ca"):
            federation.run_carrier("b", "certificate", step)
            import_descriptor()

        federation.restore_domain("a", backup_file)
        federation.wait_for_state("a", "recovering")
        time.sleep(2)
        print("before the import:", json.dumps(federation.get_recovery("a")["neighbours"]))
        import_descriptor()
        resume = federation.run_command("carrier", "resume", "--domain", "a")
        print("carrier resume:", resume.stdout.strip())
        if resume.returncode:
            federation.run_carrier("a", "resume", "--force")

        expected = (0, 201, 1, 1, 0)
        got = (
            resume.returncode,
            federation.call_until_final("a", "PUT", "reservations/final", BODY, timeout_s=10)[0],
            len(federation.read_listing("a", "charges")),
            len(federation.read_listing("a", "credits")),
            federation.run_command("reconcile").returncode,
        )
        print("(exit code of resume, status of the retry, charges of a, credits of a, exit code of reconcile)")
        print("expected:", expected)
        print("got:     ", got)
        return got == expected


run_script(check_restore)
