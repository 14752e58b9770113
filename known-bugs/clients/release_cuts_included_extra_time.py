"""C6, docs/customer/booking.md (`release FEED:NAME` fails after a sync "has made that time a part of the row"): it succeeds if the extension's
reservation was never replaced.

Steps: book 19:00 to 21:00, and extend it by 30 minutes. Edit the row's end to 21:30, and sync. Release `cam1:extra`. --control omits the edit.

Expected: the feed ends with its row. Observed: exit code 0, and the feed ends at 21:00.
Cause: `ReleaseCommand.fetchPart` tells extra time by the row in the labels of a replaced reservation, and a booked one has the present row.
"""

from booking_fixture import HEADER, IS_CONTROL, format_row, format_time, run_scenario


def check_release(federation):
    federation.require_command("book", federation.write_file("season.csv", HEADER, format_row("cam1")))
    federation.require_command("extend", "extra", "cam1", "--duration", "30m")
    row_end = "21:00" if IS_CONTROL else "21:30"
    schedule_file = federation.write_file("season.csv", HEADER, format_row("cam1", end=row_end))
    federation.require_command("book", schedule_file, "--sync", "--yes")
    federation.run_command("release", "cam1:extra")
    yield "the end of the feed", format_time(row_end), federation.get_feed("west", "cam1")["end"]


run_scenario(check_release)
