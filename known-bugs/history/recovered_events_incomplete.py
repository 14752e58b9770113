"""D1, D3, V18: after a restore the event feeds report the recovered records completely and in order.

Steps, on the chain a - b - c:
1. The origin a takes a backup.
2. The customer books the feed `old`, and replaces it with `new`. Nobody reads the event feeds.
3. The origin is restored from the backup, recovers, and is resumed. --control leaves out this step.
4. The customer and the operator read their event feeds from the start.

Expected: `old` has `confirmed` before `replaced`, and `new` is `allocated` before `old` is `freed`.
"""

import signal
import time

from federation import Federation, create_domain, create_link, create_site, run_main

TOPOLOGY = {
    "domains": [create_domain(domain_id, 1) for domain_id in "abc"],
    "links": [create_link("ab", "a", "b", "a"), create_link("bc", "b", "c", "b")],
    "sites": [create_site("stadium", "a"), create_site("studio", "c")],
}


def run_test(is_control):
    with Federation(TOPOLOGY) as federation:
        backup_file = federation.work_directory / "backup"
        federation.run_command("carrier", "backup", backup_file, "--domain", "a")
        body = {"source": "stadium", "destination": "studio", "mbps": 6000, "duration_s": 7200}
        federation.send_request("a", "jelvane", "PUT", "/v1/reservations/old", body, 201)
        federation.send_request("a", "jelvane", "PUT", "/v1/reservations/new", {"replaces": "old", "mbps": 8000}, 201)
        if not is_control:
            federation.signal_domain("a", signal.SIGKILL)
            federation.run_command("carrier", "restore", backup_file, "--replace-data", "--domain", "a")
            federation.start_domain("a")
            federation.run_command("carrier", "resume", "--domain", "a")
        time.sleep(3)
        events = federation.send_request("a", "jelvane", "GET", "/v1/events", expected_status=200)["events"]
        old_types = [event["type"] for event in events if event["request_id"] == "old"]
        print(f"customer's events of old: expected ['confirmed', 'replaced'], got {old_types}")
        order = [
            f"{event['type']} {event['reservation_id'].split('/')[2]}"
            for event in federation.read_listing("a", "events")["events"]
        ]
        expected_order = ["allocated old", "allocated new", "freed old"]
        print(f"operator's events: expected {expected_order}, got {order}")
        return old_types == ["confirmed", "replaced"] and order == expected_order


if __name__ == "__main__":
    run_main(run_test)
