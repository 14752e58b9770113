"""Writes the data, a backup and the answers of the release 4c695a28. It needs OpenSSL.

    python3 -m acceptance.create_diamond_data CHECKOUT/bwbroker
"""

import json
import shutil
import sys
import time
from pathlib import Path
from signal import SIGKILL

from acceptance.cluster import signal_nodes
from acceptance.create_release_data import initialize_cluster, write_archive
from acceptance.diamond_data import ARCHIVE_FILE, DEAD_DOMAIN_ID, DiamondCluster
from acceptance.operator_calls import write_off_neighbour
from acceptance.release_data import CREATION_TIME_S, LISTINGS
from acceptance.times import DAY_S, HOUR_S, format_time, wait_until
from acceptance.topology import Json

PATH_M, PATH_Y = ["a-m", "m-z"], ["a-y", "y-z"]
DEAD_PATHS = {"neighbour": ["a-dead", "z-dead"], "beyond": ["a-m", "m-dead", "z-dead"]}
REFUND_TIERS = [{"min_notice_s": 10 * DAY_S, "refund_percent": 100}, {"min_notice_s": 0, "refund_percent": 50}]
# Longer than the interval at which an origin tries a refused reroute again.
SETTLING_TIME_S = 3


class History:
    """Sends and records calls. Each feed has a day of its own, and a match from its hour 0 to 2."""

    def __init__(self, cluster: DiamondCluster) -> None:
        self.cluster = cluster
        self.puts: list[Json] = []
        self.follow_ups: list[Json] = []
        self.outage_paths: list[tuple[str, str]] = []
        self._start_times_s: dict[str, int] = {}

    def format_hour(self, feed_id: str, hour: float) -> str:
        start_s = self._start_times_s.setdefault(feed_id, CREATION_TIME_S + (2 + 2 * len(self._start_times_s)) * DAY_S)
        return format_time(start_s + hour * HOUR_S)

    def create_body(self, feed_id: str, **fields: object) -> Json:
        start = self.format_hour(feed_id, 0)
        return {"source": "site-a", "destination": "site-z", "mbps": 1000, "start": start, "duration_s": 7200} | fields

    def call(
        self, domain_id: str, method: str, path: str, body: Json | None = None, expected_status: int = 200
    ) -> Json:
        response = self.cluster.send_call(domain_id, method, path, body)
        assert response.status == expected_status, (path, response)
        return response.body

    def put(self, path: str, body: Json, expected_status: int = 201) -> None:
        self.call("a", "PUT", path, body, expected_status)
        self.puts.append({"path": path, "body": body, "status": expected_status})

    def book(self, feed_id: str, expected_status: int = 201, **fields: object) -> None:
        self.put(f"reservations/{feed_id}", self.create_body(feed_id, **fields), expected_status)

    def revise(self, feed_id: str, revision_id: str, expected_status: int = 201, **fields: object) -> None:
        self.put(f"feeds/{feed_id}/revisions/{revision_id}", fields, expected_status)

    def book_protected(self, feed_id: str) -> None:
        self.book(feed_id, protectable=True, labels={"match": feed_id})
        self.revise(feed_id, "protect", backup=True, reroute_percent=200)

    def extend_twice(self, feed_id: str) -> None:
        for name in ("first", "second"):
            self.put(f"reservations/{feed_id}-{name}", {"extends": feed_id, "duration_s": 1800})

    def declare_outage(self, domain_id: str, feed_id: str, link_id: str) -> None:
        interval = {"start": self.format_hour(feed_id, 0.5), "end": self.format_hour(feed_id, 1)}
        self.call(domain_id, "PUT", f"domain/outages/{feed_id}", interval | {"link": link_id})
        self.outage_paths.append((domain_id, f"domain/outages/{feed_id}"))

    def wait_for_state(self, request_id: str, state: str) -> None:
        path = f"reservations/{request_id}"
        wait_until(f"{request_id} has state={state}", lambda: bool(self.call("a", "GET", path)["state"] == state))

    def add_follow_up(self, feed_id: str, method: str, path: str, body: Json | None = None) -> None:
        self.follow_ups.append({"feed_id": feed_id, "method": method, "path": path, "body": body})

    def add_revision_follow_up(self, feed_id: str, **fields: object) -> None:
        self.add_follow_up(feed_id, "PUT", f"feeds/{feed_id}/revisions/upgraded", fields)


def change_feeds(history: History, prefix: str) -> None:
    feed_id = f"{prefix}-protected"
    history.book_protected(feed_id)
    history.revise(feed_id, "overtime", extend_s=1800)
    history.revise(feed_id, "uhd", mbps=2000, backup_mbps=500)
    history.revise(feed_id, "relabel", labels={"camera": "2"}, max_price_micros=900_000_000)
    history.add_revision_follow_up(feed_id, start=history.format_hour(feed_id, 1))
    history.add_follow_up(feed_id, "DELETE", f"feeds/{feed_id}")

    feed_id = f"{prefix}-extended"
    history.book(feed_id)
    history.extend_twice(feed_id)
    history.add_follow_up(feed_id, "DELETE", f"reservations/{feed_id}-second")

    for name, hour in (("delayed", 1), ("advanced", -1), ("postponed", 24)):
        feed_id = f"{prefix}-{name}"
        history.book(feed_id)
        history.extend_twice(feed_id)
        history.revise(feed_id, "move", start=history.format_hour(feed_id, hour))
        for extension in ("second", "first"):
            history.add_follow_up(feed_id, "DELETE", f"reservations/{feed_id}-{extension}")

    for extension, other in (("first", "second"), ("second", "first")):
        feed_id = f"{prefix}-without-{extension}"
        history.book(feed_id)
        history.extend_twice(feed_id)
        history.revise(feed_id, "move", start=history.format_hour(feed_id, 1))
        history.call("a", "DELETE", f"reservations/{feed_id}-{extension}")
        for name in (extension, other):
            history.add_follow_up(feed_id, "DELETE", f"reservations/{feed_id}-{name}")

    feed_id = f"{prefix}-protected-moved"
    history.book_protected(feed_id)
    history.revise(feed_id, "overtime", extend_s=1800)
    history.revise(feed_id, "move", start=history.format_hour(feed_id, 1))
    history.add_follow_up(feed_id, "DELETE", f"reservations/{feed_id}:overtime")

    feed_id = f"{prefix}-left-behind"
    history.book_protected(feed_id)
    history.put(f"reservations/{feed_id}-new", {"replaces": feed_id, "start": history.format_hour(feed_id, 24)})
    history.add_revision_follow_up(feed_id)

    feed_id = f"{prefix}-released"
    history.book_protected(feed_id)
    history.call("a", "DELETE", f"feeds/{feed_id}")
    history.add_revision_follow_up(feed_id, mbps=2000)


def book_groups_and_refusals(history: History, prefix: str) -> None:
    """Only the origin knows most of these outcomes, so a restore needs its deposits."""
    local_id, remote_id = f"{prefix}-local", f"{prefix}-remote"
    local = history.create_body(local_id, destination="hall", mbps=5000)
    members = [local | {"request_id": local_id}, history.create_body(remote_id, request_id=remote_id)]
    history.put(f"groups/{prefix}-match", {"reservations": members})
    history.put(f"reservations/{prefix}-hall-full", local, 409)
    history.put(f"groups/{prefix}-refused", {"reservations": [local | {"request_id": f"{prefix}-member"}]}, 409)
    history.book(f"{prefix}-too-large", 409, mbps=20_001)
    history.book(f"{prefix}-too-cheap", 409, max_price_micros=1)
    history.revise(remote_id, "too-large", 409, mbps=20_001)
    history.add_revision_follow_up(remote_id, extend_s=900)


def disrupt_feeds(history: History, prefix: str) -> None:
    feed_id = f"{prefix}-terminated"
    history.book_protected(feed_id)
    history.revise(feed_id, "overtime", extend_s=1800)
    history.call("z", "POST", "domain/terminations", {"reservation_id": f"a/jelvane/{feed_id}", "reason": "unpaid"})
    history.add_revision_follow_up(feed_id)

    feed_id = f"{prefix}-rerouted"
    history.book(feed_id, path=PATH_M, reroute_percent=200)
    history.extend_twice(feed_id)
    history.declare_outage("m", feed_id, "m-z")
    history.wait_for_state(feed_id, "released")
    history.add_follow_up(feed_id, "DELETE", f"reservations/{feed_id}-second")

    for name in ("impaired", "repaired"):
        feed_id = f"{prefix}-{name}"
        history.book(feed_id, path=PATH_Y)
        history.declare_outage("a", feed_id, "site-a")
        history.wait_for_state(feed_id, "impaired")
        history.add_follow_up(feed_id, "DELETE", f"feeds/{feed_id}")
    history.call("a", "DELETE", f"domain/outages/{feed_id}")


def write_off_carrier(history: History) -> None:
    """Its neighbours presume the credits beyond it, both of booked reservations and of releases that wait for it."""
    cluster = history.cluster
    for name, path in DEAD_PATHS.items():
        for state in ("booked", "releasing"):
            history.book(f"dead-{name}-{state}", path=path)
    signal_nodes(cluster.list_nodes(DEAD_DOMAIN_ID), SIGKILL)
    for name in DEAD_PATHS:
        cluster.domains["a"].call_once("DELETE", f"dead-{name}-releasing", timeout_s=1)
    for domain_id in "amz":
        write_off_neighbour(cluster.domains[domain_id], DEAD_DOMAIN_ID)
    for name in DEAD_PATHS:
        for state in ("booked", "releasing"):
            history.wait_for_state(f"dead-{name}-{state}", "released")


def read_documents(history: History) -> Json:
    """Returns the answers by domain and path."""
    cluster = history.cluster
    listings = [f"domain/{name}" for name in (*LISTINGS, "holds", "outages", "events", "terms")]
    paths = {domain_id: list(listings) for domain_id in cluster.domains if domain_id != DEAD_DOMAIN_ID}
    for domain_id, path in history.outage_paths:
        paths[domain_id].append(path)
    paths["a"] += ["events", "feeds?limit=1000", "reservations?limit=1000", *(put["path"] for put in history.puts)]
    for name, key in (("feeds", "feed_id"), ("reservations", "request_id")):
        for item in history.call("a", "GET", f"{name}?limit=1000")[name]:
            is_booked = item.get("state") in ("scheduled", "impaired")
            paths["a"] += [f"{name}/{item[key]}", *[f"{name}/{item[key]}/refund"] * is_booked]
    return {
        domain_id: {path: cluster.read_document(domain_id, path) for path in domain_paths}
        for domain_id, domain_paths in paths.items()
    }


def store_data(cluster: DiamondCluster) -> Json:
    """The first part is in the store and in the backup. The second is only in the logs and the deposits."""
    initialize_cluster(cluster)
    history = History(cluster)
    for domain_id in ("m", DEAD_DOMAIN_ID):
        terms = history.call(domain_id, "GET", "domain/terms")
        history.call(domain_id, "PUT", "domain/terms", terms | {"refund_tiers": REFUND_TIERS})
    write_off_carrier(history)
    for prefix in ("stored", "logged"):
        for add_calls in (change_feeds, book_groups_and_refusals, disrupt_feeds):
            add_calls(history, prefix)
        time.sleep(SETTLING_TIME_S)
        if prefix == "stored":
            cluster.check_command("carrier", "backup", cluster.directory / "a.backup", "--domain", "a")
            cluster.check_command("cluster", "down")
            cluster.start_live_domains()
    documents = read_documents(history)
    for node in cluster.nodes:
        node.kill_process()

    # The follow-ups must not enter the archive.
    saved_directory = shutil.copytree(cluster.directory, cluster.work_directory / "saved")
    cluster.start_live_domains()
    follow_ups = [{"call": call, "result": cluster.change_feed(**call)} for call in history.follow_ups]
    for node in cluster.nodes:
        node.kill_process()
    shutil.rmtree(cluster.directory)
    shutil.move(saved_directory, cluster.directory)
    return {"documents": documents, "puts": history.puts, "follow_ups": follow_ups}


def create_archive(launcher: Path) -> None:
    cluster = DiamondCluster(CREATION_TIME_S, launcher)
    try:
        (cluster.directory / "answers.json").write_text(json.dumps(store_data(cluster), indent=1))
        write_archive(cluster, ARCHIVE_FILE)
    finally:
        cluster.close()


if __name__ == "__main__":
    create_archive(Path(sys.argv[1]).resolve())
