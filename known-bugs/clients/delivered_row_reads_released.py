"""C2, C11: a row that was delivered to its end reads `released` for good if a short outage has touched it.

Steps: book a row that ends in 30 s. Its studio's link is out for 2 s. After the end, sync the unchanged file. --control omits the outage.

Expected: `confirmed` and exit code 0, as without the outage. Observed: `released` ("the primary of cam1 was released"), no price, exit code 1.
Cause: the origin releases such a reservation at its end for the credit (M14), and `BookingResult.of` takes a leg without parts for released.
"""

import time

from booking_fixture import HEADER, IS_CONTROL, format_relative_time, read_results, run_scenario, wait_until


def check_sync(federation):
    row = f"cam1,west-1,studio-1,6,{format_relative_time(0)},{format_relative_time(30)}"
    schedule_file = federation.write_file("season.csv", HEADER, row)
    federation.require_command("book", schedule_file)
    if not IS_CONTROL:
        outage = {"link": "studio-1", "start": format_relative_time(0), "end": format_relative_time(2)}
        federation.require_api("studios", "PUT", "domain/outages/short", outage)
    wait_until(lambda: federation.get_feed("west", "cam1")["state"] == "ended", 60, "the feed ends")
    time.sleep(4)
    exit_code = federation.run_command("book", schedule_file, "--sync", "--yes").returncode
    yield "the exit code and the outcome", (0, "confirmed"), (exit_code, read_results(schedule_file)[0]["outcome"])


run_scenario(check_sync)
