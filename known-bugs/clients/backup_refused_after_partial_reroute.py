"""F23, S14, docs/feeds.md: a revision is refused only if the backup cannot be diverse, and health is judged for each second.

Steps: book 19:00 to 21:00 and extend it by 30 minutes. An outage from 19:00 to 20:00 reroutes the match from one transit carrier to the
other, and is withdrawn. The extension keeps its path. Set the row's `backup` to yes, and sync. --control omits the outage.

Expected: the backup is confirmed, since every second has a free, diverse route.
Observed: `no_route`, on every try. The feed cannot be protected.
Cause: the planner buys a new backup as one reservation, which must be diverse from the paths of all the primary's parts at once.
"""

from booking_fixture import HEADER, IS_CONTROL, format_row, format_time, run_scenario, wait_until


def check_backup(federation):
    def list_parts():
        return federation.get_feed("west", "cam1")["reservations"]

    federation.require_command("book", federation.write_file("season.csv", HEADER, format_row("cam1")))
    federation.require_command("extend", "extra", "cam1", "--duration", "30m")
    if not IS_CONTROL:
        link = list_parts()[0]["path"][0]
        owner = link.removeprefix("west-")
        outage = {"link": link, "start": format_time("19:00"), "end": format_time("20:00")}
        federation.require_api(owner, "PUT", "domain/outages/cut", outage)
        wait_until(lambda: sum(link in part["path"] for part in list_parts()) == 1, 30, "the reroute")
        federation.require_api(owner, "DELETE", "domain/outages/cut")
        wait_until(lambda: federation.get_feed("west", "cam1")["health"] == "ok", 30, "the feed's health is ok")
    schedule_file = federation.write_file("season.csv", HEADER + ",backup", format_row("cam1", "yes"))
    yield "the sync's exit code", 0, federation.run_command("book", schedule_file, "--sync", "--yes").returncode


run_scenario(check_backup)
