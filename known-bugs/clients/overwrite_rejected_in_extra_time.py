"""C21, docs/customer/booking.md (`--overwrite` "also removes extra time"): during the extra time, `--sync --overwrite` is rejected, and the time stays booked.

Steps: book a row that ends in 15 s, and extend it by 30 minutes. After the row's end, sync with --overwrite. --control syncs before that end.

Expected: the extra time is released. Observed: `rejected` ("400: the interval has already ended"), exit code 2.
Cause: `RowComparison.compareWithChange` sends the row's end, which is in the past.
"""

import time

from booking_fixture import HEADER, IS_CONTROL, format_relative_time, run_scenario


def check_sync(federation):
    duration_s = 600 if IS_CONTROL else 15
    end_time = time.monotonic() + duration_s
    row = f"cam1,west-1,studio-1,6,{format_relative_time(0)},{format_relative_time(duration_s)}"
    schedule_file = federation.write_file("season.csv", HEADER, row)
    federation.require_command("book", schedule_file)
    federation.require_command("extend", "extra", "cam1", "--duration", "30m")
    if not IS_CONTROL:
        time.sleep(max(0, end_time + 3 - time.monotonic()))
    federation.run_command("book", schedule_file, "--sync", "--overwrite", "--yes", "--allow-running")
    yield "the state of the extra time", "released", federation.require_api("west", "GET", "reservations/cam1:extra")[
        "state"
    ]


run_scenario(check_sync)
