"""The removal of a border's last link strands nothing, and the tools stay right after links and sites have left."""

import shutil
import time
import unittest

from acceptance.cluster import Cluster, pause_nodes, run_command
from acceptance.operator_calls import call_operator
from acceptance.times import format_time, wait_until
from acceptance.topologies import create_topology
from acceptance.topology import create_domain, create_link, create_site

BODY = {"source": "site-a", "destination": "site-b", "mbps": 1000, "duration_s": 3600}


class SingleBorderTest(unittest.TestCase):
    def setUp(self):
        domains = [create_domain(name, 1, 1000, 1000) for name in "ab"]
        links = [create_link("ab", "a", "b", "a", 10_000)]
        self.cluster = Cluster(create_topology(domains, links, create_site("venue", "b")))
        self.addCleanup(self.cluster.close)
        self.cluster.start_nodes()
        self.origin = self.cluster.domains["a"]

    def assert_command(self, expected_code, *arguments):
        result = self.cluster.run_command(*arguments)
        self.assertEqual(result.returncode, expected_code, result.stdout)
        return result.stdout

    def publish_descriptor(self, domain_id, receiver_id):
        descriptor = call_operator(self.cluster.domains[domain_id], "GET", "descriptor").body
        response = call_operator(self.cluster.domains[receiver_id], "PUT", f"descriptors/{domain_id}", descriptor)
        self.assertEqual(response.status, 200, response.text)

    def test_last_link_stays_until_its_release_has_ended(self):
        self.assertEqual(self.origin.call_until_final("PUT", "feed", BODY).status, 201)
        with pause_nodes(self.cluster.list_nodes("b")):
            self.assertEqual(self.origin.call_once("DELETE", "feed").status, 202)
            output = self.assert_command(2, "carrier", "remove-link", "ab", "--domain", "a")
            self.assertIn("1 unfinished releases", output)
        self.assertEqual(self.origin.call_until_final("DELETE", "feed").status, 200)
        self.assert_command(0, "carrier", "remove-link", "ab", "--domain", "a")
        self.publish_descriptor("a", "b")

        self.assert_command(0, "audit")
        self.assertIn("shares no link", self.assert_command(2, "reconcile"))
        self.assert_command(0, "reconcile", "--from", format_time(int(time.time()) + 60))

    def test_moved_site_is_booked_at_its_new_carrier_from_a_moved_directory(self):
        self.assert_command(0, "carrier", "remove-site", "venue", "--domain", "b")
        self.publish_descriptor("b", "a")
        self.assert_command(0, "carrier", "add-site", "venue", "--mbps", 1000, "--domain", "a")

        copy = self.cluster.work_directory / "copy"
        shutil.copytree(self.cluster.directory, copy, ignore=shutil.ignore_patterns("nodes"))
        ca_file = self.cluster.directory / "domains/a/ca.pem"
        self.addCleanup(ca_file.rename(ca_file.with_suffix(".moved")).rename, ca_file)
        options = ("--source", "venue", "--destination", "site-a", "--gbps", 1, "--duration", "1h", "feed")
        result = run_command("reserve", *options, "--customer", "jelvane", "--dir", copy)
        self.assertEqual(result.returncode, 0, result.stdout)

    def test_ended_reservation_is_released_across_a_closed_border(self):
        self.assertEqual(self.origin.call_until_final("PUT", "feed", BODY | {"duration_s": 2}).status, 201)
        wait_until("the link is removed", lambda: call_operator(self.origin, "DELETE", "links/ab").status == 200)
        self.assertEqual(self.origin.call_until_final("DELETE", "feed").status, 200)

    def test_outage_that_is_declared_after_the_removal_is_credited(self):
        feed = self.origin.call_until_final("PUT", "feed", BODY | {"duration_s": 2}).body
        wait_until("the link is removed", lambda: call_operator(self.origin, "DELETE", "links/ab").status == 200)
        self.publish_descriptor("a", "b")
        former = self.cluster.domains["b"]

        outage = {"link": "site-b", "start": feed["start"], "end": format_time(int(time.time()) + 3600)}
        self.assertEqual(call_operator(former, "PUT", "outages/cut", outage).status, 200)

        for domain, hop in zip((self.origin, former), feed["hops"]):
            (credit,) = wait_until("the outage is credited", lambda: domain.read_listing("credits"))
            self.assertEqual(credit["amount_micros"], hop["charge_micros"])
            self.assertEqual(domain.read_listing("neighbours"), [])

    def test_link_beside_one_of_the_neighbour_stays_until_its_termination_has_arrived(self):
        owner = self.cluster.domains["b"]
        call_operator(owner, "PUT", "links/second", {"a": "a", "b": "b", "capacity_mbps": 1000})
        self.publish_descriptor("b", "a")
        self.assertEqual(self.origin.call_until_final("PUT", "feed", BODY | {"path": ["second"]}).status, 201)
        with pause_nodes(self.cluster.list_nodes("a")):
            call_operator(owner, "POST", "terminations", {"reservation_id": "a/jelvane/feed", "reason": "closing"})
            wait_until("the allocation is freed", lambda: not owner.read_listing("allocations"))
            self.assertEqual(call_operator(owner, "DELETE", "links/second").status, 409)
        wait_until("the link is removed", lambda: call_operator(owner, "DELETE", "links/second").status == 200)
        self.assertEqual(self.origin.call_until_final("GET", "feed").body["state"], "released")
