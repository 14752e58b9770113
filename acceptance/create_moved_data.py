"""Writes the data of feeds whose extra time adc90eb has moved without recording its interval.

    python3 -m acceptance.create_moved_data CHECKOUT/bwbroker
"""

import sys
from pathlib import Path
from typing import NamedTuple

from acceptance.create_release_data import initialize_cluster, write_archive
from acceptance.release_data import CREATION_TIME_S, ReleaseCluster, get_archive_file
from acceptance.times import DAY_S, HOUR_S, format_time
from acceptance.topologies import create_topology
from acceptance.topology import Json, create_domain, create_link

ARCHIVE_FILE = get_archive_file("adc90eb-moved")
START_S = CREATION_TIME_S + 2 * DAY_S


class MovedExtensionCluster(ReleaseCluster):
    topology = create_topology(
        [create_domain(name, 1, 100, HOUR_S) for name in "az"], [create_link("a-z", "a", "z", "a", 20_000)]
    )
    fixed_ports = range(24930, 24940)
    lock_name = "moved-data"

    def call_origin(self, expected_status: int, method: str, path: str, body: Json | None = None) -> Json:
        origin = self.domains["a"]
        response = origin.send_request(method, f"/v1/{path}", origin.customer_tokens["jelvane"], body)
        assert response.status == expected_status, response
        return response.body


def create_move(start_hour: int) -> Json:
    return {"start": format_time(START_S + start_hour * HOUR_S)}


class History(NamedTuple):
    """The match is from hour 0 to 3, `first` from 3 to 5, and `second` from 5 to 6."""

    old_revision: Json
    new_revision: Json | None
    deleted_extension: str
    # None if the call must get 400 and change nothing.
    expected_released_hours: set[int] | None


HISTORIES = {
    "clipped": History(create_move(4), None, "first", None),
    "unchanged": History(create_move(1), None, "first", None),
    "advanced": History(create_move(-2), None, "first", None),
    "released": History(create_move(5), None, "first", {8, 9}),
    "stretched": History(create_move(4), None, "second", {9}),
    "postponed": History(create_move(24), None, "first", {27, 28}),
    "postponed-duration": History(create_move(24) | {"duration_s": 6 * HOUR_S}, None, "first", None),
    "resized": History({"mbps": 20}, None, "first", {3, 4}),
    "resized-clipped": History({"mbps": 20}, create_move(4), "first", {7, 8}),
    "resized-released": History({"mbps": 20}, create_move(24), "first", {27, 28}),
    "extended": History({"extend_s": HOUR_S}, create_move(4), "first", {7, 8}),
}


def create_archive(launcher: Path) -> None:
    cluster = MovedExtensionCluster(CREATION_TIME_S, launcher)
    try:
        initialize_cluster(cluster)
        match = {"source": "site-a", "destination": "site-z", "mbps": 10, "duration_s": 3 * HOUR_S} | create_move(0)
        for feed_id, history in HISTORIES.items():
            cluster.call_origin(201, "PUT", f"reservations/{feed_id}", match)
            for name, duration_s in (("first", 2 * HOUR_S), ("second", HOUR_S)):
                body = {"extends": feed_id, "duration_s": duration_s}
                cluster.call_origin(201, "PUT", f"reservations/{feed_id}-{name}", body)
            cluster.call_origin(201, "PUT", f"feeds/{feed_id}/revisions/old", history.old_revision)
        cluster.check_command("cluster", "down")
        write_archive(cluster, ARCHIVE_FILE)
    finally:
        cluster.close()


if __name__ == "__main__":
    create_archive(Path(sys.argv[1]).resolve())
