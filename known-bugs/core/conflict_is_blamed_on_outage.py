"""K33; V12, S16: a link that a recovery conflict blocks refuses requests because of "an outage or maintenance", and has neither.

Steps:
1. Back origin a up. Raise the capacity of its link a-b from 2 to 10 Gbps, and book 8 Gbps.
2. Restore a, and resume it with --force. The record is a conflict. --control restores from a backup that follows step 1.
3. Request 1 Gbps for the same time. --control requests 3 Gbps, which does not fit.

Expected: the refusal's detail names no outage or maintenance, unless it also names the recovery or conflict.
At adc90eb: "an outage or maintenance leaves less than 1000 Mbps on stadium", which is an access link of the record.
Cause: LinkTable.updateCalendars turns `blocked_links` into maintenance windows, which AdmissionControl.refuseForCapacity blames.
"""

from federation import Federation, create_domain, create_link, create_request, create_site, run_script, wait_until


def check_detail(is_control):
    links = [create_link("a-b", "a", "b", capacity_mbps=2000)]
    with Federation(
        [create_domain(i) for i in "ab"], links, [create_site("stadium", "a"), create_site("studio", "b")]
    ) as federation:
        backup_file = federation.create_backup("a")
        federation.call_checked("a", "PATCH", "domain/links/a-b", {"capacity_mbps": 10_000})
        federation.call_checked("a", "PUT", "reservations/final", create_request(8000))
        federation.restore_domain("a", federation.create_backup("a") if is_control else backup_file)
        wait_until(
            "the scan has ended",
            lambda: any(
                neighbour["state"] in ("conflict", "recovered")
                for neighbour in federation.get_recovery("a").get("neighbours", [])
            ),
        )
        federation.run_carrier("a", "resume", "--force")
        refused = federation.call_checked(
            "a", "PUT", "reservations/other", create_request(3000 if is_control else 1000), statuses=(409,)
        )
        detail = refused["refusal"]["detail"]
        print("detail:", detail)
        return "outage" not in detail or "recover" in detail or "conflict" in detail


run_script(check_detail)
