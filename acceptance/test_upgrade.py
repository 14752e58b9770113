"""Today's nodes open the data directories and the backups that the releases 92ab653, afa51d9 and adc90eb wrote."""

import json
import re
import unittest
from signal import SIGKILL
from unittest import mock

from acceptance import second_customer
from acceptance.cluster import signal_nodes
from acceptance.release_data import (
    CREATION_TIME_S,
    FIRST_RELEASE,
    TOPOLOGY,
    ReleaseCluster,
    create_body,
    get_archive_file,
)
from acceptance.times import HOUR_S, wait_until

# Marks the requests that were in progress when the nodes were killed, which are in none of the recorded answers.
UNDECIDED_MARK = "undecided"


def select_fields(actual, expected):
    """Returns `actual` without the fields that `expected` lacks, since a release may add fields."""
    if isinstance(actual, dict) and isinstance(expected, dict):
        return {name: select_fields(actual[name], value) for name, value in expected.items() if name in actual}
    if isinstance(actual, list) and isinstance(expected, list):
        return [select_fields(*pair) for pair in zip(actual, expected)] + actual[len(expected) :]
    return actual


class UpgradeTest(unittest.TestCase):
    maxDiff = None
    release = FIRST_RELEASE

    def setUp(self):
        self.cluster = ReleaseCluster(CREATION_TIME_S + HOUR_S)
        self.addCleanup(self.cluster.close)
        self.cluster.extract_archive(get_archive_file(self.release))
        self.recorded = json.loads((self.cluster.directory / "answers.json").read_text())
        self.domains = self.cluster.domains

    def assert_call(self, expected_status, method, request_id, body=None, origin="north", **options):
        response = self.domains[origin].call_until_final(method, request_id, body, **options)
        self.assertEqual(response.status, expected_status, response.text)
        return response.body

    def assert_refused(self, request_id, body, **expected):
        refusal = self.assert_call(409, "PUT", request_id, body)["refusal"]
        self.assertEqual(select_fields(refusal, expected), expected)

    def is_later_activity(self, line: object) -> bool:
        """A new leader finishes the requests in progress, and tries again to reroute the impaired reservations."""
        text = json.dumps(line)
        reroute = re.search(r"reroute-[\w-]+", text)
        return UNDECIDED_MARK in text or bool(reroute and reroute[0] not in json.dumps(self.recorded))

    def list_owners_sites(self):
        directories = {domain_id: recorded["directory"] for domain_id, recorded in self.recorded["domains"].items()}
        return [site for owner in directories for site in directories[owner]["sites"] if site["domain"] == owner]

    def assert_recorded_answers(self, restored_domain_id=None):
        for domain in self.domains.values():
            wait_until(f"domain={domain.id} resolves its holds", lambda: not domain.read_listing("holds"))
        for domain_id, recorded in self.recorded["domains"].items():
            answers = self.cluster.read_answers(domain_id, self.release)
            recorded["allocations"].sort(key=lambda line: line["reservation_id"])
            for name, lines in answers.items():
                if isinstance(lines, list):
                    answers[name] = [line for line in lines if not self.is_later_activity(line)]
            # A site that its owner had added, and this domain had not imported, arrives by itself at some time.
            unimported_sites = [site for site in self.list_owners_sites() if site not in recorded["directory"]["sites"]]
            sites = answers["directory"]["sites"]
            sites[:] = [site for site in sites if site not in unimported_sites]
            if domain_id == restored_domain_id:
                del answers["changes"][len(recorded["changes"]) :]
            for name, expected in recorded.items():
                with self.subTest(domain=domain_id, answer=name):
                    self.assertEqual(select_fields(answers[name], expected), expected)

    def assert_retries_and_tokens(self):
        for request in self.recorded["requests"]:
            origin, customer, request_id = request["origin"], request["customer"], request["request_id"]
            documents = {line["reservation_id"]: line for line in self.recorded["domains"][origin]["reservations"]}
            expected = documents[f"{origin}/{customer}/{request_id}"]
            for status, method, body in ((request["status"], "PUT", request["body"]), (200, "GET", None)):
                actual = self.assert_call(status, method, request_id, body, origin, customer=customer)
                self.assertEqual(select_fields(actual, expected), expected)
            self.assert_call(422, "PUT", request_id, request["body"] | {"duration_s": 1}, origin, customer=customer)
        for token, status in self.recorded["token_statuses"].items():
            self.assertEqual(self.domains["north"].send_request("GET", "/v1/directory", token).status, status)

    def remove_stored_rule(self):
        """The rule would exhaust the heap if it were evaluated."""
        start_offset_s = second_customer.START_OFFSET_S + self.cluster.clock_offset_s
        with (
            mock.patch.object(second_customer, "START_OFFSET_S", start_offset_s),
            second_customer.run_second_customer(self.cluster, "stadium", "hub"),
        ):
            self.assert_refused("doubled", create_body(10, 1), reason="policy", domain="south", rule="doubling")
            terms_file = self.cluster.work_directory / "terms.json"
            terms_file.write_text(json.dumps({"pricing": TOPOLOGY.domains_by_id["south"]["pricing"]}))
            self.cluster.check_command("carrier", "terms", "set", terms_file, "--domain", "south")

    def assert_further_bookings(self):
        for prefix, day in (("stored", 1), ("logged", 4)):
            self.assert_refused(f"{prefix}-over", create_body(day, 1001), reason="capacity", link="middle-south")
            self.assert_refused(
                f"{prefix}-window",
                create_body(day + 2, 501, path=["north-middle", "middle-south"]),
                reason="capacity",
                link="north-middle",
            )
            self.assert_call(201, "PUT", f"{prefix}-rest", create_body(day, 1000))
            self.assert_call(200, "DELETE", f"{prefix}-second", customer="rival")
            again = self.assert_call(201, "PUT", f"{prefix}-again", create_body(day, 8000))
            self.assertEqual(again["hops"], self.assert_call(200, "GET", f"{prefix}-first")["hops"])
            extension = self.assert_call(200, "GET", f"{prefix}-extension")
            later = self.assert_call(201, "PUT", f"{prefix}-later", {"extends": f"{prefix}-first", "duration_s": 60})
            self.assertEqual(later["start"], extension["end"])
            origin = self.domains["north"]
            feed = origin.send_request("GET", f"/v1/feeds/{prefix}-extension", origin.customer_tokens["jelvane"]).body
            self.assertEqual((feed["feed_id"], feed["end"]), (f"{prefix}-first", later["end"]))
            self.assertEqual(
                [part["request_id"] for part in feed["reservations"]],
                [f"{prefix}-{name}" for name in ("first", "extension", "later")],
            )
        # The refund tiers of middle give half for a day's notice, and all for four days'.
        credits = {
            line["reservation_id"]: line["amount_micros"] for line in self.domains["middle"].read_listing("credits")
        }
        self.assertEqual(credits["north/rival/stored-second"], 8_400_004)
        self.assertEqual(credits["north/rival/logged-second"], 16_800_008)
        self.cluster.call_operator("north", "PUT", "descriptors/south", self.recorded["domains"]["south"]["descriptor"])
        self.cluster.check_command("audit")
        self.cluster.check_command("reconcile")

    def assert_release_features(self) -> None:
        # The stored rule refuses the resumed request.
        self.assert_call(409, "PUT", "undecided", create_body(20, 1))
        self.remove_stored_rule()

    def test_data_directories(self):
        self.cluster.start_nodes()
        self.assert_recorded_answers()
        self.assert_retries_and_tokens()
        self.assert_release_features()
        self.assert_further_bookings()

    def test_backup(self):
        backup_file = self.cluster.directory / "north.backup"
        self.cluster.check_command("carrier", "restore", backup_file, "--replace-data", "--domain", "north")
        self.cluster.start_nodes()
        self.cluster.check_command("carrier", "resume", "--domain", "north")
        self.assert_recorded_answers(restored_domain_id="north")
        self.assert_retries_and_tokens()
        self.assert_release_features()
        self.assert_further_bookings()


class ReleaseWithoutReceiptsTest(unittest.TestCase):
    def test_restore_recovers_a_release_from_after_the_upgrade(self):
        cluster = ReleaseCluster(CREATION_TIME_S + HOUR_S)
        self.addCleanup(cluster.close)
        cluster.extract_archive(get_archive_file(FIRST_RELEASE))
        cluster.start_nodes()
        north = cluster.domains["north"]
        backup_file = cluster.work_directory / "upgraded.backup"
        cluster.check_command("carrier", "backup", backup_file, "--domain", "north")
        released = north.call_until_final("DELETE", "stored-active").body
        signal_nodes(cluster.list_nodes("north"), SIGKILL)

        cluster.check_command("carrier", "restore", backup_file, "--replace-data", "--domain", "north")
        cluster.start_nodes()
        cluster.check_command("carrier", "resume", "--domain", "north")

        recovered = north.call_until_final("GET", "stored-active").body
        self.assertEqual((recovered["state"], recovered["hops"]), ("released", released["hops"]))
        cluster.check_command("reconcile")


class SecondReleaseUpgradeTest(UpgradeTest):
    release = "afa51d9"

    def assert_release_features(self) -> None:
        bodies = {
            "undecided": create_body(20, 1),
            "undecided-replacement": {"replaces": "undecided-original", "mbps": 2},
        }
        confirmed = {
            name: self.domains["north"].call_until_final("PUT", name, body).body["outcome"] == "confirmed"
            for name, body in bodies.items()
        }
        for domain in self.domains.values():
            charged_ids = [line["reservation_id"] for line in domain.read_listing("charges")]
            self.assertEqual({name: charged_ids.count(f"north/jelvane/{name}") for name in bodies}, confirmed)
        original = self.assert_call(200, "GET", "undecided-original")
        self.assertEqual("replaced_by" in original, confirmed["undecided-replacement"])
        wait_until("the release ends", lambda: self.assert_call(200, "GET", "undecided-release")["state"] == "released")
        north = self.domains["north"]
        for prefix in ("stored", "logged"):
            group = north.send_request("GET", f"/v1/groups/{prefix}-group", north.customer_tokens["jelvane"]).body
            self.assertEqual([member["outcome"] for member in group["reservations"]], ["confirmed"] * 2)
            outage = self.cluster.call_operator("middle", "GET", f"outages/{prefix}")
            self.assertEqual(
                [line["reservation_id"] for line in outage["affected"]], [f"north/jelvane/{prefix}-impaired"]
            )
            self.assert_call(201, "PUT", f"{prefix}-third", {"replaces": f"{prefix}-replacement", "mbps": 300})
            self.assert_call(200, "DELETE", f"{prefix}-impaired")
            termination = {"reservation_id": f"north/jelvane/{prefix}-protection", "reason": "unpaid"}
            self.cluster.call_operator("middle", "POST", "terminations", termination)


class ThirdReleaseUpgradeTest(SecondReleaseUpgradeTest):
    release = "adc90eb"
