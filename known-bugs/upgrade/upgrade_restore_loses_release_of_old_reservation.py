"""V1, B2, M5, O19, O20: a restored origin cannot recover the release of a reservation of 92ab653, although its backup has that reservation.

OLD_LAUNCHER is that of 92ab653. Topology: the chain a, m, d. The link md has 1 Gbps.

Steps:
1. On 92ab653 the customer books `match` with 1 Gbps. --control books it after the upgrade.
2. All domains are upgraded, and the origin takes a new backup, as step 5 of "Upgrading from 92ab653" says. It contains `match`.
3. The customer releases `match`, and books `other` for the same time.
4. The origin is restored from the new backup, and its operator runs `carrier resume`, with --force if that fails.

Expected: the resume succeeds, and `match` is released with its credit. The documents except only reservations of 92ab653 that the
domain has lost. The release was made by the new release, and m has the origin's receipt of it.

At adc90eb: the resume fails, because m is `unverified`. After --force the origin shows `match` as `scheduled` beside `other`,
which is 2 Gbps on md, although m and d have released it. Its ledger lacks the credit.

Cause: BorderRecords.verifyRecord accepts a record from downstream only with the commit receipt, before it looks at the release
receipt or at the attempt record that the domain still has.
"""

from federation import (
    NEW_LAUNCHER,
    Federation,
    create_domain,
    create_link,
    create_request,
    create_site,
    describe_reservation,
    run_main,
)

TOPOLOGY = {
    "domains": [create_domain(domain_id) for domain_id in "amd"],
    "links": [create_link("am"), create_link("md", 1000)],
    "sites": [create_site("stadium", "a"), create_site("studio", "d")],
}


def run_test(old_launcher, is_control):
    with Federation(TOPOLOGY, old_launcher) as federation:
        if not is_control:
            federation.reserve_bandwidth("match", create_request(0, 2))
        federation.upgrade_domains()
        federation.reserve_bandwidth("match", create_request(0, 2))
        backup_file = federation.work_directory / "a.backup"
        federation.run_command(NEW_LAUNCHER, "carrier", "backup", backup_file, "--domain", "a")
        federation.call_origin("DELETE", "reservations/match")
        federation.reserve_bandwidth("other", create_request(0, 2))
        federation.stop_domains("a")
        federation.run_command(NEW_LAUNCHER, "carrier", "restore", backup_file, "--replace-data", "--domain", "a")
        federation.start_domains("a")
        resume = federation.run_command(NEW_LAUNCHER, "carrier", "resume", "--domain", "a", check=False)
        print(resume.stdout.strip())
        if resume.returncode:
            federation.run_command(NEW_LAUNCHER, "carrier", "resume", "--force", "--domain", "a")
        state = federation.call_origin("GET", "reservations/match")["state"]
        print("booked at the origin:", *map(describe_reservation, federation.list_booked()))
        print("allocations of m:", [line["reservation_id"] for line in federation.read_listing("m", "allocations")])
        actual = (resume.returncode, state, len(federation.read_listing("a", "credits")))
        print(f"expected (exit code of resume, state of match, credit_count of a)=(0, 'released', 1), got {actual}")
        return actual == (0, "released", 1)


if __name__ == "__main__":
    run_main(run_test, "92ab653")
