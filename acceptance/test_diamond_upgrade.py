"""Today's nodes give the answers that 4c695a28 gave about its feeds, disruptions and write-offs."""

import json
import unittest
from typing import Any

from acceptance.diamond_data import ARCHIVE_FILE, DEAD_DOMAIN_ID, DiamondCluster
from acceptance.release_data import CREATION_TIME_S
from acceptance.test_upgrade import select_fields
from acceptance.times import HOUR_S, wait_until
from acceptance.topology import Json

# A restore writes these rows again, in the order in which they return.
RENUMBERED_PATHS = ("domain/allocations", "domain/charges", "domain/credits")
# It adds to these, and the deposits of that release have neither events nor the decisions of refusals.
REWRITTEN_PATHS = ("domain/changes", "domain/decisions", "domain/events", "events")


def remove_empty_outages(value: Any) -> Any:
    """An outage that was withdrawn before its start has no effect, and a restore does not list it again."""
    if isinstance(value, list):
        return [remove_empty_outages(item) for item in value]
    if not isinstance(value, dict):
        return value
    fields = {name: remove_empty_outages(field) for name, field in value.items() if name != "disruptions"}
    disruptions = [item for item in value.get("disruptions", []) if item["start"] != item.get("end")]
    return fields | ({"disruptions": disruptions} if disruptions else {})


def normalize_restored_document(path: str, document: Json) -> Any:
    if path in REWRITTEN_PATHS:
        return document["status"]
    if path in RENUMBERED_PATHS:
        lines = [line | {"seq": None, "time": None} for line in document["lines"]]
        return sorted(lines, key=lambda line: str(line["reservation_id"]))
    return remove_empty_outages(document)


class DiamondUpgradeTest(unittest.TestCase):
    maxDiff = None

    def setUp(self) -> None:
        self.cluster = DiamondCluster(CREATION_TIME_S + HOUR_S)
        self.addCleanup(self.cluster.close)
        self.cluster.extract_archive(ARCHIVE_FILE)
        self.recorded = json.loads((self.cluster.directory / "answers.json").read_text())

    def assert_documents(self, restored_domain_id: str | None = None) -> None:
        for domain_id, documents in self.recorded["documents"].items():
            for path, expected in documents.items():
                actual = self.cluster.read_document(domain_id, path)
                if domain_id == restored_domain_id:
                    actual, expected = (normalize_restored_document(path, document) for document in (actual, expected))
                with self.subTest(domain=domain_id, path=path):
                    self.assertEqual(select_fields(actual, expected), expected)

    def assert_retries(self) -> None:
        for put in self.recorded["puts"]:
            with self.subTest(retry=put["path"]):
                self.assertEqual(self.cluster.send_call("a", "PUT", put["path"], put["body"]).status, put["status"])

    def assert_follow_ups(self) -> None:
        for follow_up in self.recorded["follow_ups"]:
            with self.subTest(**follow_up["call"]):
                self.assertEqual(self.cluster.change_feed(**follow_up["call"]), follow_up["result"])

    def assert_return_of_dead_carrier(self) -> None:
        self.cluster.start_nodes()
        dead = self.cluster.domains[DEAD_DOMAIN_ID]
        wait_until("the carrier has credited what it has missed", lambda: len(dead.read_listing("credits")) == 4)
        self.assertEqual(dead.read_listing("allocations"), [])
        wait_until("the borders agree", lambda: self.cluster.run_command("reconcile").returncode == 0)

    def test_data_directories(self) -> None:
        self.cluster.start_live_domains()
        self.assert_retries()
        self.assert_documents()
        self.assert_follow_ups()
        self.assert_return_of_dead_carrier()
        self.cluster.check_command("audit")

    def test_backup_and_deposits(self) -> None:
        backup_file = self.cluster.directory / "a.backup"
        self.cluster.check_command("carrier", "restore", backup_file, "--replace-data", "--domain", "a")
        self.cluster.start_nodes()
        self.cluster.check_command("carrier", "resume", "--domain", "a")
        self.assert_documents(restored_domain_id="a")
        self.assert_retries()
        self.assert_follow_ups()
        self.assert_return_of_dead_carrier()
