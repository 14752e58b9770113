"""Calls about extra time that adc90eb has moved without recording its interval. scripts/check-upgrade runs it.

    OLD_LAUNCHER=CHECKOUT/bwbroker scripts/check-acceptance acceptance.moved_extension_upgrade
"""

import os
import time
import unittest
from signal import SIGTERM
from typing import NamedTuple
from unittest import mock

from acceptance.cluster import Cluster, run_command, signal_nodes
from acceptance.times import DAY_S, HOUR_S, format_time, parse_time
from acceptance.topologies import create_topology
from acceptance.topology import Json, create_domain, create_link

START_S = (int(time.time()) // DAY_S + 2) * DAY_S
TOPOLOGY = create_topology(
    [create_domain(name, 1, 100, HOUR_S) for name in "az"], [create_link("a-z", "a", "z", "a", 20_000)]
)


def create_move(start_hour: int) -> Json:
    return {"start": format_time(START_S + start_hour * HOUR_S)}


class History(NamedTuple):
    """The match is from hour 0 to 3, `first` from 3 to 5, and `second` from 5 to 6."""

    old_revision: Json
    new_revision: Json | None
    deleted_extension: str
    # None if the call must get 400 and change nothing.
    expected_released_hours: set[int] | None
    # Of a replacement of the extension, which is sent only if its release must get 400.
    expected_replacement_status: int = 400


HISTORIES = {
    "clipped": History(create_move(4), None, "first", None),
    "unchanged": History(create_move(1), None, "first", None),
    "advanced": History(create_move(-2), None, "first", None),
    "released": History(create_move(5), None, "first", None),
    "stretched": History(create_move(4), None, "second", {9}),
    "postponed": History(create_move(24), None, "first", {27, 28}),
    "postponed-duration": History(create_move(24) | {"duration_s": 6 * HOUR_S}, None, "first", None),
    "resized": History({"mbps": 20}, None, "first", {3, 4}),
    "resized-clipped": History({"mbps": 20}, create_move(4), "first", None),
    "resized-released": History({"mbps": 20}, create_move(24), "first", None, 409),
    "extended": History({"extend_s": HOUR_S}, create_move(4), "first", {7, 8}),
}


class MovedExtensionUpgradeTest(unittest.TestCase):
    def setUp(self) -> None:
        # The launcher may have to build first, which must not happen while nodes are down.
        self.assertEqual(run_command("--version").returncode, 0)
        with mock.patch("acceptance.cluster.LAUNCHER", os.environ["OLD_LAUNCHER"]):
            self.cluster = Cluster(TOPOLOGY)
            self.addCleanup(self.cluster.close)
            self.cluster.start_nodes()

    def call_api(self, expected_status: int, method: str, path: str, body: Json | None = None) -> Json:
        origin = self.cluster.domains["a"]
        response = origin.send_request(method, f"/v1/{path}", origin.customer_tokens["jelvane"], body)
        self.assertEqual(response.status, expected_status, response.text)
        return response.body

    def list_booked_hours(self, feed_id: str) -> set[int]:
        return {
            (time_s - START_S) // HOUR_S
            for part in self.call_api(200, "GET", f"feeds/{feed_id}")["reservations"]
            for time_s in range(parse_time(part["start"]), parse_time(part["end"]), HOUR_S)
        }

    def test_call_changes_only_the_extra_time_or_is_rejected(self) -> None:
        match = {"source": "site-a", "destination": "site-z", "mbps": 10, "duration_s": 3 * HOUR_S} | create_move(0)
        for feed_id, history in HISTORIES.items():
            self.call_api(201, "PUT", f"reservations/{feed_id}", match)
            for name, duration_s in (("first", 2 * HOUR_S), ("second", HOUR_S)):
                body = {"extends": feed_id, "duration_s": duration_s}
                self.call_api(201, "PUT", f"reservations/{feed_id}-{name}", body)
            self.call_api(201, "PUT", f"feeds/{feed_id}/revisions/old", history.old_revision)
        signal_nodes(self.cluster.nodes, SIGTERM)
        self.cluster.start_nodes()
        self.cluster.wait_until_ready()

        for feed_id, history in HISTORIES.items():
            with self.subTest(feed_id):
                if history.new_revision:
                    self.call_api(201, "PUT", f"feeds/{feed_id}/revisions/new", history.new_revision)
                booked_hours = self.list_booked_hours(feed_id)
                request_id = f"{feed_id}-{history.deleted_extension}"
                if history.expected_released_hours is None:
                    body = {"replaces": request_id, "duration_s": 60}
                    self.call_api(history.expected_replacement_status, "PUT", f"reservations/{feed_id}-shorter", body)
                for _ in range(2):
                    self.call_api(
                        200 if history.expected_released_hours else 400, "DELETE", f"reservations/{request_id}"
                    )
                expected_hours = booked_hours - (history.expected_released_hours or set())
                self.assertEqual(self.list_booked_hours(feed_id), expected_hours)
