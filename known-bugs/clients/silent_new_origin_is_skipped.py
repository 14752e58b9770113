#!/usr/bin/env python3
"""C4, C7, M17 and C2: every origin must answer, and `release --label` exits with 0 only if every matching feed is released.

Steps: the transit carrier south adds its first site, which the other carriers have not imported yet; book one labelled
feed at west and one at south; pause south; run `statement` and `release --label`; resume south.
Expected: both commands exit with 2, or else they cover the feed at south.
With --control, south is not paused.
"""

import signal

from booking_fixture import IS_CONTROL, format_time, run_scenario


def check_origins(federation):
    federation.require_api("south", "PUT", "domain/sites/south-1", {"capacity_mbps": 100000})
    for origin in ("west", "south"):
        request = {
            "source": f"{origin}-1",
            "destination": "studio-1",
            "mbps": 1000,
            "start": format_time("19:00"),
            "duration_s": 3600,
        }
        request["path"] = ["west-north", "studios-north"] if origin == "west" else ["studios-south"]
        federation.require_api(origin, "PUT", f"reservations/cam-{origin}", {**request, "labels": {"match": "m1"}})
    total_micros = sum(federation.get_feed(origin, f"cam-{origin}")["net_micros"] for origin in ("west", "south"))
    if not IS_CONTROL:
        federation.signal_domain("south", signal.SIGSTOP)
    statement = federation.run_command("statement", "--timeout", 5)
    release = federation.run_command("release", "--label", "match:m1", "--timeout", 5)
    federation.signal_domain("south", signal.SIGCONT)
    if statement.returncode == 0:
        yield "net_micros of TOTAL", total_micros, int(statement.stdout.splitlines()[-1].split(",")[5])
    if release.returncode == 0:
        yield "feeds that stay booked at south", [], federation.list_booked_feed_ids("south")


run_scenario(check_origins)
