"""Descriptors spread without an import, also to a carrier that was down and to a customer's directory."""

import json
import shutil
import unittest
from signal import SIGKILL

from acceptance.cluster import Cluster, run_command, signal_nodes, start_processes
from acceptance.operator_calls import call_operator
from acceptance.times import wait_until
from acceptance.topologies import create_topology
from acceptance.topology import Json, create_domain, create_link

CHAIN = "abc"


class DescriptorSpreadTest(unittest.TestCase):
    def setUp(self) -> None:
        domains = [create_domain(name, 1, 1000, 1000) for name in CHAIN]
        links = [create_link("ab", "a", "b", "b", 10_000), create_link("bc", "b", "c", "b", 10_000)]
        self.cluster = Cluster(create_topology(domains, links))
        self.addCleanup(self.cluster.close)
        self.cluster.start_nodes()

    def run_carrier(self, domain_id: str, *arguments: object) -> str:
        result = self.cluster.run_command("carrier", *arguments, "--domain", domain_id)
        self.assertEqual(result.returncode, 0, result.stdout)
        return result.stdout

    def read_directory(self, domain_id: str) -> Json:
        domain = self.cluster.domains[domain_id]
        return domain.send_request("GET", "/v1/directory", domain.operator_token).body

    def book_when_known(self, origin_id: str, site_id: str) -> None:
        wait_until(
            f"{origin_id} knows {site_id}",
            lambda: any(site["id"] == site_id for site in self.read_directory(origin_id)["sites"]),
        )
        body = {"source": f"site-{origin_id}", "destination": site_id, "mbps": 1, "duration_s": 3600}
        response = self.cluster.domains[origin_id].call_until_final("PUT", site_id, body)
        self.assertEqual(response.status, 201, response.text)

    def test_site_spreads_and_a_new_border_waits_for_its_import(self) -> None:
        link = {"a": "c", "b": "a", "capacity_mbps": 1000}
        self.assertEqual(call_operator(self.cluster.domains["c"], "PUT", "links/ca", link).status, 200)
        self.run_carrier("c", "add-site", "venue", "--mbps", 1000)

        self.book_when_known("a", "venue")

        origin = self.cluster.domains["a"]
        self.assertEqual([line["domain"] for line in origin.read_listing("neighbours")], ["b"])
        self.assertRegex(self.run_carrier("a", "descriptors"), r'\nc +\d+ +initial +\[\] +\["ca"\]')

    def test_outdated_copy_of_the_directory_publishes_no_retired_authority(self) -> None:
        ignore_data = shutil.ignore_patterns("data", "node.pid*")
        for step in ("stage-ca", "activate-ca"):
            shutil.copytree(self.cluster.directory, self.cluster.work_directory / step, ignore=ignore_data)
            self.run_carrier("b", "certificate", step)
        shutil.copytree(self.cluster.directory, self.cluster.work_directory / "retire-ca", ignore=ignore_data)
        for step in ("retire-ca", "stage-ca", "activate-ca", "retire-ca"):
            self.run_carrier("b", "certificate", step)
        expected_authorities = json.loads(self.run_carrier("b", "descriptor"))["ca_certificates"]
        repetition = self.cluster.run_command("carrier", "certificate", "retire-ca", "--domain", "b")
        self.assertIn("no CA is left to retire", repetition.stdout)
        port = self.cluster.ports[-2]

        for copy_name, *arguments in (
            ("stage-ca", "certificate", "stage-ca"),
            ("stage-ca", "add-node", "new", "--host", "127.1.9.1", "--api-port", port, "--peer-port", port + 1),
            ("activate-ca", "certificate", "stage-ca"),
            ("retire-ca", "certificate", "retire-ca"),
        ):
            result = run_command(
                "carrier", *arguments, "--domain", "b", "--dir", self.cluster.work_directory / copy_name
            )
            self.assertEqual(result.returncode, 2, result.stdout)
            self.assertIn("ca.pem is outdated", result.stdout)

        self.assertEqual(json.loads(self.run_carrier("b", "descriptor"))["ca_certificates"], expected_authorities)

    def test_authority_is_replaced_twice_while_a_leaf_and_a_customer_are_away(self) -> None:
        self.run_carrier("b", "token", "create", "second", "--customer", "jelvane")
        customer_directory = self.cluster.work_directory / "customer"
        shutil.copytree(self.cluster.directory / "customers/jelvane", customer_directory)
        signal_nodes(self.cluster.list_nodes("c"), SIGKILL)
        for step in ("stage-ca", "activate-ca", "retire-ca") * 2:
            self.run_carrier("b", "certificate", step)
        self.run_carrier("b", "add-site", "venue", "--mbps", 1000)
        expected_authorities = json.loads(self.run_carrier("b", "descriptor"))["ca_certificates"]

        start_processes(self.cluster.list_nodes("c"))

        for domain_id in "ac":
            self.book_when_known(domain_id, "venue")
            self.assertEqual(self.read_directory(domain_id)["domains"][1]["ca_certificates"], expected_authorities)
        # This client still trusts only the first CA.
        self.cluster.domains["b"].close()
        self.book_when_known("b", "venue")
        result = run_command("directory", "--dir", customer_directory)
        self.assertEqual(result.returncode, 0, result.stdout)
        self.assertEqual([(customer_directory / "b-ca.pem").read_text()], expected_authorities)
