"""The carrier's commands after an interruption, and during a recovery."""

import time
import unittest

from acceptance.cluster import Cluster, pause_nodes
from acceptance.operator_calls import call_operator
from acceptance.times import HOUR_S, format_time, wait_until
from acceptance.topologies import create_topology
from acceptance.topology import create_domain, create_link

BODY = {"source": "site-a", "destination": "site-b", "mbps": 1000, "duration_s": 3600}


class CarrierCommandTest(unittest.TestCase):
    def setUp(self):
        domains = [create_domain(domain_id, 1, 1000, 1000) for domain_id in "ab"]
        self.cluster = Cluster(create_topology(domains, [create_link("a-b", "a", "b", "a", 10_000)]))
        self.addCleanup(self.cluster.close)
        self.cluster.start_nodes()
        self.domain = self.cluster.domains["a"]
        (self.node,) = self.cluster.list_nodes("a")

    def run_carrier(self, expected_status, *arguments):
        result = self.cluster.run_command("carrier", *arguments, "--domain", "a")
        self.assertEqual(result.returncode, expected_status, result.stdout)
        return result.stdout

    def wait_for_state(self, state):
        wait_until(f"a is {state}", lambda: call_operator(self.domain, "GET", "recovery").body["state"] == state)

    def test_replace_node_is_repeated_after_an_interruption_before_the_manifest(self):
        self.node.kill_process()
        manifest_file = self.cluster.directory / "cluster.json"
        old_manifest = manifest_file.read_text()
        arguments = ("replace-node", self.node.id, "--host", "127.1.9.1", "--offline")
        self.run_carrier(0, *arguments)
        expected_manifest = manifest_file.read_text()
        manifest_file.write_text(old_manifest)

        self.run_carrier(0, *arguments)

        self.assertEqual(manifest_file.read_text(), expected_manifest)

    def test_outage_of_a_risk_group(self):
        for link_id in ("north", "south"):
            link = {"a": "a", "b": "b", "capacity_mbps": 10_000, "risk_groups": ["cable"]}
            self.assertEqual(call_operator(self.domain, "PUT", f"links/{link_id}", link).status, 200)
        interval = {"start": format_time(time.time()), "end": format_time(time.time() + HOUR_S)}

        output = self.run_carrier(0, "outage", "add", "cut", "--risk-group", "cable", "--end", interval["end"])

        self.assertIn("cable (north, south) is out", output)
        self.assertEqual(
            [(outage["id"], outage["link"], outage["risk_group"]) for outage in self.list_outages()],
            [("cut", "north", "cable"), ("cut", "south", "cable")],
        )
        for subject in ({"risk_group": "duct"}, {"risk_group": ""}, {"risk_group": "cable", "link": "north"}):
            response = call_operator(self.domain, "PUT", "outages/other", subject | interval)
            self.assertEqual(response.status, 400, response.text)
            self.assertIn("risk_group", response.text)
        self.run_carrier(0, "outage", "remove", "cut")
        self.assertEqual(self.list_outages(), [])

    def list_outages(self):
        return call_operator(self.domain, "GET", "outages").body["outages"]

    def test_statement_fails_until_the_records_are_recovered(self):
        backup_file = self.cluster.work_directory / "backup"
        self.run_carrier(0, "backup", backup_file)
        response = self.domain.call_until_final("PUT", "match", BODY)
        self.assertEqual(response.status, 201, response.text)
        expected_statement = self.run_carrier(0, "statement")
        self.node.kill_process()
        self.run_carrier(0, "restore", backup_file, "--replace-data")

        with pause_nodes(self.cluster.list_nodes("b")):
            self.node.start_process()
            self.wait_for_state("recovering")
            self.assertIn("is recovering", self.run_carrier(2, "statement"))

        self.wait_for_state("awaiting_resume")
        self.assertEqual(self.run_carrier(0, "statement"), expected_statement)

    def test_statement_warns_after_a_forced_resume(self):
        backup_file = self.cluster.work_directory / "backup"
        self.run_carrier(0, "backup", backup_file)
        self.node.kill_process()
        self.run_carrier(0, "restore", backup_file, "--replace-data")

        with pause_nodes(self.cluster.list_nodes("b")):
            self.node.start_process()
            self.wait_for_state("recovering")
            self.run_carrier(0, "resume", "--force", "--abandon-deposits", "--wait", "0")
            self.assertIn("may lack entries", self.run_carrier(0, "statement"))
