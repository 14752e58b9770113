"""M17: a feed's present labels apply to all its reservations, including the released ones.

Steps: book a labelled feed and its backup through the API, release the backup, and remove the label with a revision.
--control gives the label another value instead.

Expected: `statement --group-by client` has no line for the old value.
Cause: the removed label of a released reservation looks like a label of its own.
"""

import csv

from booking_fixture import IS_CONTROL, format_time, run_scenario


def check_statement(federation):
    request = {
        "source": "west-1",
        "destination": "studio-1",
        "mbps": 1000,
        "start": format_time("19:00"),
        "duration_s": 3600,
    }
    federation.require_api("west", "PUT", "reservations/cam1", request | {"labels": {"client": "acme"}})
    federation.require_api("west", "PUT", "reservations/backup", request | {"diverse_from": "cam1"})
    federation.require_api("west", "DELETE", "reservations/backup")
    federation.require_api(
        "west", "PUT", "feeds/cam1/revisions/labels", {"labels": {"client": "other"} if IS_CONTROL else {"match": "m1"}}
    )
    lines = csv.DictReader(federation.require_command("statement", "--group-by", "client").stdout.splitlines())
    yield "the net amounts of acme", [], [line["net"] for line in lines if line["client"] == "acme"]


run_scenario(check_statement)
