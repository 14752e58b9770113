"""Replacements, groups, labels, outages and terminations, while nodes are killed, paused and partitioned."""

import time
import unittest
from collections import Counter
from signal import SIGKILL

from acceptance import firewall
from acceptance.case import FaultTestCase
from acceptance.cluster import pause_nodes, signal_nodes, start_processes
from acceptance.disruption_promises import FEED_TYPES, check_feed_events, find_disruption_violations
from acceptance.disruption_workload import DisruptionWorkload
from acceptance.feed_workload import EXPENSIVE_ROUTE, FeedWorkload
from acceptance.operator_calls import read_events
from acceptance.promises import is_reroute
from acceptance.topologies import create_topology
from acceptance.topology import create_domain, create_link

DOMAIN_IDS = ("a", "b", "c", "d")
TOPOLOGY = create_topology(
    [create_domain(name, 3, 1001 + index, 333_337 * (index + 1)) for index, name in enumerate(DOMAIN_IDS)],
    [create_link(a + b, a, b, a, 30_000) for a, b in ("ab", "bc", "cd", "da")],
)


class RingFaultTestCase(FaultTestCase):
    topology = TOPOLOGY

    def find_leaders(self, domain_ids):
        self.cluster.wait_until_ready()
        return [self.cluster.find_leader(domain_id) for domain_id in domain_ids]

    def assert_events(self, feeds):
        self.assertEqual(find_disruption_violations(self.cluster.record, feeds)[:5], [])
        self.assertEqual(list(check_feed_events(self.cluster.record, feeds))[:5], [])

    def run_fault_round(self, killed_domain_ids):
        list_nodes = self.cluster.list_nodes
        leaders = self.find_leaders(killed_domain_ids)
        signal_nodes(leaders, SIGKILL)
        start_processes(leaders)
        self.workload.wait_for_confirmations(40)
        with pause_nodes(self.find_leaders(DOMAIN_IDS)):
            time.sleep(2)
        self.workload.wait_for_confirmations(40)
        with firewall.partition_nodes(self.cluster, list_nodes("a", "b"), list_nodes("c", "d"), False):
            time.sleep(1.5)
        self.workload.wait_for_confirmations(40)

    def run_faults(self, finish_round=lambda: None):
        with self.run_workload():
            for domain_ids in ("ac", "bd"):
                self.run_fault_round(domain_ids)
                finish_round()
            signal_nodes(self.cluster.nodes, SIGKILL)
            start_processes(self.cluster.nodes)
            self.workload.wait_for_confirmations(40)


class FeedFaultTest(RingFaultTestCase):
    workload_class = FeedWorkload

    @unittest.skipUnless(firewall.IS_AVAILABLE, firewall.SKIP_REASON)
    def test_killed_paused_and_partitioned_nodes(self):
        self.run_faults()

        record, events = self.cluster.record, read_events(self.cluster.domains["b"], "jelvane")
        self.assert_events({("b", "jelvane"): events})
        for event_type in FEED_TYPES:
            index = [event["type"] for event in events].index(event_type)
            for falsified in (events[:index] + events[index + 1 :], events[: index + 1] + events[index:]):
                self.assertTrue(any(check_feed_events(record, {("b", "jelvane"): falsified})), event_type)


class ChangeFaultTest(RingFaultTestCase):
    workload_class = DisruptionWorkload

    @unittest.skipUnless(firewall.IS_AVAILABLE, firewall.SKIP_REASON)
    def test_killed_paused_and_partitioned_nodes(self):
        # On full links only about two of the random reroutes are confirmed, and sometimes none.
        self.run_faults(lambda: self.workload.wait_for_reroute(EXPENSIVE_ROUTE))

        reservations = self.cluster.record.reservations.values()
        kinds = Counter(("replaces" in item, "group_id" in item, item["outcome"]) for item in reservations)
        self.assertEqual(len(kinds), 8, f"the workload lacks a kind of request or outcome: {kinds}")
        self.assertEqual({item["outcome"] for item in filter(is_reroute, reservations)}, {"confirmed", "refused"})
        self.assert_events(self.workload.complete_feeds())
        self.assert_label_listings()
        for command in ("audit", "reconcile"):
            result = self.cluster.run_command(command)
            self.assertEqual(result.returncode, 0, result.stdout)

    def assert_label_listings(self):
        labelled = [item for item in self.cluster.record.reservations.values() if "labels" in item]
        for reservation in labelled[:: len(labelled) // 20]:
            match = reservation["labels"]["match"]
            origin = self.cluster.domains[self.topology.site_domains[reservation["source"]]]
            listed = [item for page in origin.read_pages(f"limit=3&label=match:{match}") for item in page]
            self.assertCountEqual(listed, [item for item in labelled if item["labels"]["match"] == match])
