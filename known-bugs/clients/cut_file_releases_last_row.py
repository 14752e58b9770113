#!/usr/bin/env python3
"""C17 and C20: a file that was cut off releases nothing without a consent of its own.

Steps: book ten rows; cut the file before its last row; sync with --yes.
Expected: all ten feeds stay booked.
With --control, the file is not cut.
"""

from booking_fixture import HEADER, IS_CONTROL, format_row, run_scenario


def check_cut_file(federation):
    lines = [HEADER, *(format_row(f"cam{index}") for index in range(10))]
    federation.require_command("book", federation.write_file("season.csv", *lines))
    federation.run_command(
        "book", federation.write_file("season.csv", *(lines if IS_CONTROL else lines[:-1])), "--sync", "--yes"
    )
    yield "number of booked feeds", 10, len(federation.list_booked_feed_ids("west"))


run_scenario(check_cut_file)
