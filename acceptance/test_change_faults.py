"""Replacements, groups, labels, outages and terminations, while nodes are killed, paused and partitioned."""

import time
import unittest
from collections import Counter
from signal import SIGKILL

from acceptance import firewall
from acceptance.case import FaultTestCase
from acceptance.cluster import pause_nodes, signal_nodes, start_processes
from acceptance.disruption_promises import find_disruption_violations
from acceptance.disruption_workload import DisruptionWorkload
from acceptance.promises import is_reroute
from acceptance.topologies import create_topology
from acceptance.topology import create_domain, create_link

DOMAIN_IDS = ("a", "b", "c", "d")
TOPOLOGY = create_topology(
    [create_domain(name, 3, 1001 + index, 333_337 * (index + 1)) for index, name in enumerate(DOMAIN_IDS)],
    [create_link(a + b, a, b, a, 30_000) for a, b in ("ab", "bc", "cd", "da")],
)
# On full links only about two of the random reroutes are confirmed, and sometimes none. This route always has one.
EXPENSIVE_ROUTE = {"source": "site-b", "destination": "site-d", "path": ["bc", "cd"]}


class ChangeFaultTest(FaultTestCase):
    topology = TOPOLOGY
    workload_class = DisruptionWorkload

    def find_leaders(self, domain_ids):
        self.cluster.wait_until_ready()
        return [self.cluster.find_leader(domain_id) for domain_id in domain_ids]

    @unittest.skipUnless(firewall.IS_AVAILABLE, firewall.SKIP_REASON)
    def test_killed_paused_and_partitioned_nodes(self):
        list_nodes = self.cluster.list_nodes
        with self.run_workload():
            for domain_ids in ("ac", "bd"):
                leaders = self.find_leaders(domain_ids)
                signal_nodes(leaders, SIGKILL)
                start_processes(leaders)
                self.workload.wait_for_confirmations(40)
                with pause_nodes(self.find_leaders(DOMAIN_IDS)):
                    time.sleep(2)
                self.workload.wait_for_confirmations(40)
                with firewall.partition_nodes(self.cluster, list_nodes("a", "b"), list_nodes("c", "d"), False):
                    time.sleep(1.5)
                self.workload.wait_for_confirmations(40)
                self.workload.wait_for_reroute(EXPENSIVE_ROUTE)
            signal_nodes(self.cluster.nodes, SIGKILL)
            start_processes(self.cluster.nodes)
            self.workload.wait_for_confirmations(40)

        reservations = self.cluster.record.reservations.values()
        kinds = Counter(("replaces" in item, "group_id" in item, item["outcome"]) for item in reservations)
        self.assertEqual(len(kinds), 8, f"the workload lacks a kind of request or outcome: {kinds}")
        self.assertEqual({item["outcome"] for item in filter(is_reroute, reservations)}, {"confirmed", "refused"})
        self.assertEqual(find_disruption_violations(self.cluster.record, self.workload.complete_feeds())[:5], [])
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
