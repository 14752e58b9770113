"""V1, V3, V17: when the origin and a neighbour are both restored, a feed takes the values of its backup and loses its labels.

Steps:
1. Origin a reaches d through b or through c. Back a and c up.
2. Book `final` through c with 8 Gbps, a label and limits, and a backup of 2 Gbps through b with `diverse_from`.
3. Restore a and c (--control: only a). d is paused until a has read c for the first time.
   With --conflict only a is restored. It has lost an increase of the capacity of a-c, which its operator repeats.
4. Extend the feed with a revision.

Expected: the feed has its bandwidth, label and limits as before, and its primary still has 8 Gbps after the revision.
"""

import signal
import sys
import time

from federation import Federation, create_domain, create_link, create_site, format_time, run_script, wait_until


def describe_feed(feed):
    primary_mbps = {reservation["mbps"] for reservation in feed["reservations"] if reservation["role"] == "primary"}
    fields = ("mbps", "backup_mbps", "labels", "max_price_micros", "path", "left_behind")
    return {field: feed.get(field) for field in fields} | {"primary_mbps": sorted(primary_mbps)}


def check_restore(is_control):
    has_conflict = "--conflict" in sys.argv
    links = [create_link(f"{a}-{b}", a, b) for a, b in ("ab", "bd", "cd")]
    links.append(create_link("a-c", "a", "c", capacity_mbps=5000 if has_conflict else 20_000))
    body = {
        "source": "stadium",
        "destination": "studio",
        "start": format_time(time.time() + 86_400),
        "duration_s": 7200,
    }
    primary = body | {"mbps": 8000, "path": ["a-c", "c-d"], "labels": {"match": "final"}, "max_price_micros": 10**9}
    restored_ids = "a" if is_control or has_conflict else "ac"
    with Federation(
        [create_domain(i) for i in "abcd"], links, [create_site("stadium", "a"), create_site("studio", "d")]
    ) as federation:
        backup_files = {domain_id: federation.create_backup(domain_id) for domain_id in restored_ids}
        if has_conflict:
            federation.call_checked("a", "PATCH", "domain/links/a-c", {"capacity_mbps": 20_000})
        federation.call_checked("a", "PUT", "reservations/final", primary)
        federation.call_checked("a", "PUT", "reservations/spare", body | {"mbps": 2000, "diverse_from": "final"})
        expected = describe_feed(federation.call_checked("a", "GET", "feeds/final"))

        federation.kill_nodes(federation.list_nodes(*restored_ids))
        for domain_id in restored_ids:
            federation.restore_domain(domain_id, backup_files[domain_id], starts=False)
        federation.signal_nodes(federation.list_nodes("d"), signal.SIGSTOP)
        federation.start_nodes(federation.list_nodes(*restored_ids))
        wait_until(
            "a has read both neighbours",
            lambda: {n["state"] for n in federation.get_recovery("a").get("neighbours", [{"state": "unheard"}])}
            <= {"recovered", "awaiting_neighbour", "applying", "conflict"},
        )
        time.sleep(1)
        federation.signal_nodes(federation.list_nodes("d"), signal.SIGCONT)
        if has_conflict:
            federation.call_checked("a", "PATCH", "domain/links/a-c", {"capacity_mbps": 20_000})
        for domain_id in restored_ids:
            federation.run_carrier(domain_id, "resume")

        restored = describe_feed(federation.call_checked("a", "GET", "feeds/final"))
        revised = describe_feed(
            federation.call_checked("a", "PUT", "feeds/final/revisions/extra-time", {"extend_s": 1800})["feed"]
        )
        print("expected:              ", expected)
        print("got after the restore: ", restored)
        print("got after the revision:", revised)
        return restored == expected == revised


run_script(check_restore)
