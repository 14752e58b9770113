"""Calls about extra time that adc90eb has moved without recording its interval."""

import unittest

from acceptance.create_moved_data import ARCHIVE_FILE, HISTORIES, START_S, MovedExtensionCluster
from acceptance.release_data import CREATION_TIME_S
from acceptance.times import HOUR_S, parse_time


class MovedExtensionUpgradeTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = MovedExtensionCluster(CREATION_TIME_S + HOUR_S)
        self.addCleanup(self.cluster.close)
        self.cluster.extract_archive(ARCHIVE_FILE)
        self.cluster.start_nodes()

    def list_booked_hours(self, feed_id: str) -> set[int]:
        return {
            (time_s - START_S) // HOUR_S
            for part in self.cluster.call_origin(200, "GET", f"feeds/{feed_id}")["reservations"]
            for time_s in range(parse_time(part["start"]), parse_time(part["end"]), HOUR_S)
        }

    def test_call_changes_only_the_extra_time_or_is_rejected(self) -> None:
        for feed_id, history in HISTORIES.items():
            with self.subTest(feed_id):
                if history.new_revision:
                    self.cluster.call_origin(201, "PUT", f"feeds/{feed_id}/revisions/new", history.new_revision)
                booked_hours = self.list_booked_hours(feed_id)
                request_id = f"{feed_id}-{history.deleted_extension}"
                if history.expected_released_hours is None:
                    body = {"replaces": request_id, "duration_s": 60}
                    self.cluster.call_origin(400, "PUT", f"reservations/{feed_id}-shorter", body)
                for _ in range(2):
                    self.cluster.call_origin(
                        200 if history.expected_released_hours else 400, "DELETE", f"reservations/{request_id}"
                    )
                expected_hours = booked_hours - (history.expected_released_hours or set())
                self.assertEqual(self.list_booked_hours(feed_id), expected_hours)
