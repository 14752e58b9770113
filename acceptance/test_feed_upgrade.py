"""A feed from calls on afa51d9 equals the feed that the same calls give today."""

import json
import unittest
from typing import ClassVar

from acceptance.create_pending_data import PART_COUNT, PENDING_ARCHIVE_FILE
from acceptance.feed_histories import ARCHIVE_FILE, MIGRATED_ARCHIVE_FILE, RECOVERABLE_SEEDS, SEEDS, run_histories
from acceptance.operator_calls import read_events
from acceptance.release_data import CREATION_TIME_S, ReleaseCluster
from acceptance.times import DAY_S, HOUR_S, parse_time, wait_until
from acceptance.topology import Json

EQUAL_FIELD_NAMES = "state source destination mbps backup backup_mbps labels max_price_micros net_micros".split()
RESERVATION_EVENT_TYPES = ("confirmed", "released", "replaced", "terminated")


class ArchiveTestCase(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = ReleaseCluster(CREATION_TIME_S + HOUR_S)
        self.addCleanup(self.cluster.close)

    def get_feed(self, customer: str, request_id: str) -> Json:
        north = self.cluster.domains["north"]
        response = north.send_request("GET", f"/v1/feeds/{request_id}", north.customer_tokens[customer])
        self.assertEqual(response.status, 200, response.text)
        return response.body


class PendingChangeTest(ArchiveTestCase):
    def test_changes_end_beside_a_large_feed(self):
        self.cluster.extract_archive(PENDING_ARCHIVE_FILE)
        self.cluster.start_nodes()
        north = self.cluster.domains["north"]

        token = north.customer_tokens["jelvane"]
        wait_until(
            "the feed is released", lambda: north.send_request("DELETE", "/v1/feeds/extended", token).status == 200
        )
        for request_id in ("extended-x", "replaced"):
            wait_until(
                f"{request_id} is released",
                lambda: north.call_until_final("GET", request_id).body.get("state") == "released",
            )

        replaced = north.call_until_final("GET", "replaced").body
        self.assertEqual(replaced["credit_micros"], replaced["total_micros"])
        self.assertEqual(self.get_feed("jelvane", "replaced")["mbps"], 2)
        self.assertEqual(len(self.get_feed("jelvane", "large")["reservations"]), 2 * PART_COUNT + 1)


class FeedUpgradeTest(ArchiveTestCase):
    maxDiff = None
    # The calls and feeds of today's release for each seed. The first test computes them.
    expected: ClassVar[list[tuple[list[Json], Json]]] = []

    def describe_feeds(self, history: Json, events: list[Json]) -> Json:
        """Replaces request IDs by their indexes, and times by offsets. Which links a leg takes is random."""
        ids = history["request_ids"]
        day_s = CREATION_TIME_S + history["day"] * DAY_S
        feeds = [
            {name: feed.get(name) for name in EQUAL_FIELD_NAMES}
            | {name: parse_time(feed[name]) - day_s for name in ("start", "end")}
            | {name: ids.index(feed[name]) for name in ("feed_id", "changed_by")}
            | {
                "is_impaired": feed["health"] == "impaired",
                "left_behind": sorted(map(ids.index, feed.get("left_behind", []))),
                "reservations": sorted(ids.index(part["request_id"]) for part in feed["reservations"]),
            }
            for feed in (self.get_feed(history["customer"], request_id) for request_id in ids)
        ]
        return {
            "feeds": feeds,
            "events": sorted(
                (ids.index(event["request_id"]), event["type"], ids.index(event["feed_id"]), event.get("cause"))
                for event in events
                if event["request_id"] in ids and event["type"] in RESERVATION_EVENT_TYPES
            ),
        }

    def describe_histories(self, histories: list[Json]) -> list[tuple[list[Json], Json]]:
        customer = histories[0]["customer"]
        # This call waits for the end of the migration.
        self.get_feed(customer, histories[0]["request_ids"][0])
        events = read_events(self.cluster.domains["north"], customer)
        return [(history["calls"], self.describe_feeds(history, events)) for history in histories]

    def assert_equal_feeds(self, seeds: range = SEEDS, names: tuple[str, ...] = ("feeds", "events")) -> None:
        actual = self.describe_histories(json.loads((self.cluster.directory / "histories.json").read_text()))
        if not self.expected:
            self.expected.extend(self.describe_histories(run_histories(self.cluster, "rival", 100)))
        comparable_seeds = [seed for seed in seeds if actual[seed][0] == self.expected[seed][0]]
        self.assertGreater(len(comparable_seeds), len(seeds) * 2 // 3)
        for seed in comparable_seeds:
            with self.subTest(seed=seed):
                for name in names:
                    self.assertEqual(actual[seed][1][name], self.expected[seed][1][name], actual[seed][0])

    def test_data_directories(self):
        self.cluster.extract_archive(ARCHIVE_FILE)
        self.cluster.start_nodes()
        self.assert_equal_feeds()

    def test_recovery_after_a_backup_without_reservations(self):
        self.cluster.extract_archive(ARCHIVE_FILE)
        backup_file = self.cluster.directory / "north.backup"
        self.cluster.check_command("carrier", "restore", backup_file, "--replace-data", "--domain", "north")
        self.cluster.start_nodes()
        self.cluster.check_command("carrier", "resume", "--domain", "north")
        self.assert_equal_feeds(RECOVERABLE_SEEDS, ("feeds",))

    def test_repair_after_the_migration_of_adc90eb(self):
        self.cluster.extract_archive(MIGRATED_ARCHIVE_FILE)
        self.cluster.start_nodes()
        self.assert_equal_feeds()
        for feed_id, expected in (("relabelled", (HOUR_S, 10, {"match": "new"})), ("revised", (3 * HOUR_S, 20, {}))):
            feed = self.get_feed("jelvane", feed_id)
            duration_s = parse_time(feed["end"]) - parse_time(feed["start"])
            self.assertEqual((duration_s, feed["mbps"], feed.get("labels", {})), expected)
            self.assertEqual((feed["health"], feed["changed_by"]), ("ok", "1"))
