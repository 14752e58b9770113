#!/usr/bin/env python3
"""Runs COMMAND shortly before each of a carrier's allocations starts, and after it ends or is freed.

COMMAND gets the further arguments: start|end RESERVATION_ID MBPS INGRESS EGRESS. It must be idempotent, because it is
repeated after a failure or a crash of this program.
"""

import argparse
import http.client
import json
import sqlite3
import ssl
import subprocess
import sys
import time
import urllib.error
import urllib.request
from datetime import datetime
from pathlib import Path

WAIT_S = 1
MAX_PAGE_SIZE = 1000
REQUEST_TIMEOUT_S = 5
COMMAND_TIMEOUT_S = 60
SCHEMA = """
CREATE TABLE IF NOT EXISTS feed_cursor (seq INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS allocation (
    reservation_id TEXT PRIMARY KEY, mbps INTEGER, ingress TEXT, egress TEXT, start_s REAL, end_s REAL,
    phase TEXT NOT NULL DEFAULT 'waiting' CHECK (phase IN ('waiting', 'starting', 'started')));
PRAGMA user_version = 1;
"""
# An event does not name what a reservation replaces. So a freed allocation stays while the start of any allocation of the
# same ORIGIN/CUSTOMER/ has failed. The rtrim removes the request ID.
AWAITS_REPLACEMENT = """
end_s = 0 AND EXISTS (SELECT 1 FROM allocation AS other WHERE other.phase = 'starting' AND other.end_s > ?
    AND instr(other.reservation_id, rtrim(allocation.reservation_id, replace(allocation.reservation_id, '/', ''))) = 1)
"""


class Broker:
    """Calls the nodes of one domain as its operator."""

    def __init__(self, directory, domain_id):
        domains = json.loads((directory / "cluster.json").read_text())["domains"]
        matches = [domain for domain in domains if domain_id in (None, domain["id"]) and "operator_token" in domain]
        if len(matches) != 1:
            sys.exit("error: --domain must name one domain that has an operator_token in cluster.json")
        self.urls = [node["url"] for node in matches[0]["nodes"]]
        self.headers = {"Authorization": f"Bearer {matches[0]['operator_token']}"}
        context = ssl.create_default_context(cafile=directory / matches[0]["ca_file"])
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        self.opener = urllib.request.build_opener(*handlers)

    def get_text(self, path):
        """Returns None after a temporary failure. The next call then goes to another node."""
        request = urllib.request.Request(f"{self.urls[0]}/v1/domain/{path}", headers=self.headers)
        try:
            with self.opener.open(request, timeout=REQUEST_TIMEOUT_S) as response:
                return response.read().decode()
        except (OSError, http.client.HTTPException) as failure:
            if isinstance(failure, urllib.error.HTTPError) and failure.code < 500 and failure.code != 429:
                sys.exit(f"error: {request.full_url}: {failure}")
            print(f"warning: {request.full_url}: {failure}", file=sys.stderr)
            self.urls.append(self.urls.pop(0))
            time.sleep(WAIT_S / 4)
            return None


def parse_time_s(text):
    return datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


def add_allocation(database, allocation):
    values = [allocation.get(field, "") for field in ("reservation_id", "mbps", "ingress", "egress")]
    values += [parse_time_s(allocation["start"]), parse_time_s(allocation["end"])]
    database.execute("INSERT OR IGNORE INTO allocation VALUES (?, ?, ?, ?, ?, ?, 'waiting')", values)


def load_allocations(database, broker):
    """On the first run, adds the allocations that are older than the event feed."""
    while database.execute("SELECT seq FROM feed_cursor").fetchone() is None:
        listing = broker.get_text("allocations")
        if listing is not None:
            with database:
                for line in listing.splitlines():
                    add_allocation(database, json.loads(line))
                database.execute("INSERT INTO feed_cursor VALUES (0)")


def apply_events(database, broker):
    """Reads to the end of the feed, so that nothing is started that a later event has freed."""
    wait_s = WAIT_S
    while True:
        (seq,) = database.execute("SELECT seq FROM feed_cursor").fetchone()
        text = broker.get_text(f"events?after={seq}&wait_s={wait_s}")
        page = json.loads(text) if text else None
        if not page or not page["events"]:
            return
        with database:
            for event in page["events"]:
                if event["type"] == "allocated":
                    add_allocation(database, event)
                elif event["type"] == "freed":
                    query = "UPDATE allocation SET end_s = 0 WHERE reservation_id = ?"
                    database.execute(query, [event["reservation_id"]])
            database.execute("UPDATE feed_cursor SET seq = ?", [page["next"]])
        if len(page["events"]) < MAX_PAGE_SIZE:
            return
        wait_s = 0


def run_command(command, action, allocation):
    """Returns whether `command` succeeded."""
    try:
        subprocess.run([*command, action, *map(str, allocation)], check=True, timeout=COMMAND_TIMEOUT_S)
        return True
    except subprocess.SubprocessError as failure:
        print(f"warning: {failure}", file=sys.stderr)
        return False
    except OSError as failure:
        sys.exit(f"error: cannot run COMMAND: {failure}")


def run_due_commands(database, command, lead_s):
    """Starts come first, so a replacement is set up before the allocation that it replaces is removed."""

    def select_allocations(condition, *values):
        query = f"SELECT reservation_id, mbps, ingress, egress FROM allocation WHERE {condition} ORDER BY start_s"
        return database.execute(query, values).fetchall()

    def commit_change(query, *values):
        with database:
            database.execute(query, values)

    now_s = time.time()
    commit_change("DELETE FROM allocation WHERE phase = 'waiting' AND end_s <= ?", now_s)
    for allocation in select_allocations("phase != 'started' AND start_s <= ? AND end_s > ?", now_s + lead_s, now_s):
        # After a crash during the command, this phase still leads to an "end".
        commit_change("UPDATE allocation SET phase = 'starting' WHERE reservation_id = ?", allocation[0])
        if run_command(command, "start", allocation):
            commit_change("UPDATE allocation SET phase = 'started' WHERE reservation_id = ?", allocation[0])
    for allocation in select_allocations(f"end_s <= ? AND NOT ({AWAITS_REPLACEMENT})", now_s, now_s):
        if run_command(command, "end", allocation):
            commit_change("DELETE FROM allocation WHERE reservation_id = ?", allocation[0])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="the directory with cluster.json")
    parser.add_argument("--domain", help="selects a domain if cluster.json has several")
    parser.add_argument("--state", type=Path, required=True, help="the SQLite file from which a restart resumes")
    parser.add_argument("--lead-s", type=float, default=30, help="how long before the start COMMAND runs (default: 30)")
    parser.add_argument("command", nargs="+", metavar="COMMAND")
    arguments = parser.parse_args()
    broker = Broker(arguments.dir, arguments.domain)
    database = sqlite3.connect(arguments.state)
    database.executescript(SCHEMA)
    load_allocations(database, broker)
    while True:
        apply_events(database, broker)
        run_due_commands(database, arguments.command, arguments.lead_s)


if __name__ == "__main__":
    main()
