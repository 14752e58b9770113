"""V1, V3, B4, B5: a rolled-back origin serves on the word of a neighbour that says it is still recovering.

Steps:
1. The path is a, b, c. Copy a's data directory while it is stopped, and back b up. `final` is confirmed.
2. a is rolled back to the copy, and b is restored (--control: only restarted). c has `final`, and is paused for about 10 s.
3. The customer retries `final` during that pause. Then c continues, and b's operator resumes.

Expected: the retry gets 503 or 201. In the end `final` is confirmed, and can be released.
"""

import shutil
import signal
import time

from federation import Federation, create_domain, create_link, create_site, format_time, run_script


def check_rollback(is_control):
    links = [create_link("a-b", "a", "b"), create_link("b-c", "b", "c")]
    body = {
        "source": "site-a",
        "destination": "site-c",
        "mbps": 8000,
        "start": format_time(time.time() + 3600),
        "duration_s": 7200,
    }
    with Federation(
        [create_domain(i) for i in "abc"], links, [create_site("site-a", "a"), create_site("site-c", "c")]
    ) as federation:
        (node,) = federation.list_nodes("a")
        backup_file = federation.create_backup("b")
        federation.kill_nodes([node])
        shutil.copytree(node["data_dir"], node["data_dir"] + ".old")
        federation.start_nodes([node])
        federation.call_checked("a", "PUT", "reservations/final", body)
        time.sleep(3)

        federation.kill_nodes(federation.list_nodes("a", "b"))
        shutil.rmtree(node["data_dir"])
        shutil.move(node["data_dir"] + ".old", node["data_dir"])
        if not is_control:
            federation.restore_domain("b", backup_file, starts=False)
        federation.signal_nodes(federation.list_nodes("c"), signal.SIGSTOP)
        federation.start_nodes(federation.list_nodes("a", "b"))
        state = federation.wait_for_state("a", "serving", "recovering")["state"]
        print(f"state of a: {state}; state of b: {federation.get_recovery('b').get('state')}")
        early_status, _ = federation.call_until_final("a", "PUT", "reservations/final", body, timeout_s=9)
        federation.signal_nodes(federation.list_nodes("c"), signal.SIGCONT)
        federation.run_carrier("b", "resume")
        time.sleep(5)

        status, retry = federation.call_until_final("a", "PUT", "reservations/final", body)
        charge_counts = [len(federation.read_listing(domain_id, "charges", "a/jelvane/final")) for domain_id in "abc"]
        release_status, _ = federation.call_until_final("a", "DELETE", "reservations/final")
        print(f"retry during the pause: expected 201 or 503, got {early_status}")
        print(
            f"retry at the end: expected 201, got {status} {retry.get('refusal', '')}; charges in a, b, c: {charge_counts}"
        )
        print(f"DELETE: expected 200, got {release_status}")
        return early_status in (201, 503) and (status, charge_counts, release_status) == (201, [1, 1, 1], 200)


run_script(check_rollback)
