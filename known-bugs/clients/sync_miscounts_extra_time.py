"""C18, C21: a sync revises a feed with its extra time, and keeps the changes that were made elsewhere.

Steps: book 19:00 to 21:00, and extend it by 30 minutes. A revision moves the feed 10 minutes earlier, a sync moves it to another origin,
and a second sync moves the row to 18:00 to 20:00. --control omits the revision.

Expected: the feed ends at 20:30. Observed: it ends at 20:20, with exit code 0.
Cause: `ReleaseHistory.computeBoughtExtraTime` measures the inherited extra time from the row's end, and ignores the move.
"""

from booking_fixture import HEADER, IS_CONTROL, format_row, format_time, run_scenario


def check_sync(federation):
    def sync_row(**values):
        schedule_file = federation.write_file("season.csv", HEADER, format_row("cam1", **values))
        federation.require_command("book", schedule_file, "--sync", "--yes")

    sync_row()
    federation.require_command("extend", "extra", "cam1", "--duration", "30m")
    if not IS_CONTROL:
        federation.require_api("west", "PUT", "feeds/cam1/revisions/desk", {"start": format_time("18:50")})
    sync_row(source="east-1")
    sync_row(source="east-1", start="18:00", end="20:00")
    yield "the feed's end", format_time("20:30"), federation.get_feed("east", "cam1")["end"]


run_scenario(check_sync)
