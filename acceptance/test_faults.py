"""Client histories under faults. Each test has a cluster of its own and ends with a check of all promises."""

import shutil
import time
import unittest
from contextlib import ExitStack
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from acceptance import firewall
from acceptance.case import LONG_FAULT_S, FaultTestCase
from acceptance.cluster import signal_nodes, start_processes
from acceptance.promises import list_by_outcome
from acceptance.topologies import RING

REDUNDANT_DOMAIN_IDS = ("n3", "n4", "n5", "n7")
# The 4 s deadline, and the 4 s by which the delays of earlier faults extend it.
MAX_DEADLINE_S = 8


class FaultTest(FaultTestCase):
    topology = RING

    def find_leaders(self, domain_ids=REDUNDANT_DOMAIN_IDS):
        return [self.cluster.find_leader(domain_id) for domain_id in domain_ids]

    def back_up_data(self, nodes):
        signal_nodes(nodes, SIGKILL)
        backups = [shutil.copytree(node.data_directory, self.cluster.work_directory / node.id) for node in nodes]
        start_processes(nodes)
        self.cluster.wait_until_ready()
        return backups

    def test_stopped_and_paused_leaders(self):
        with self.run_workload():
            for signal_number in (SIGKILL, SIGSTOP, SIGTERM, SIGSTOP, SIGKILL):
                self.cluster.wait_until_ready()
                leaders = self.find_leaders(RING.domains_by_id)
                signal_nodes(leaders, signal_number)
                if signal_number == SIGSTOP:
                    time.sleep(2)
                    signal_nodes(leaders, SIGCONT)
                else:
                    start_processes(leaders)
                self.workload.wait_for_confirmations()

    def test_domains_paused_and_then_killed(self):
        with self.run_workload():
            for domain_ids in (("n5", "n2"), ("n3", "n7")):
                self.workload.wait_for_confirmations()
                nodes = self.cluster.list_nodes(*domain_ids)
                signal_nodes(nodes, SIGSTOP)
                time.sleep(LONG_FAULT_S)
                signal_nodes(nodes, SIGKILL)
                start_processes(nodes)

    def test_all_nodes_killed(self):
        with self.run_workload():
            signal_nodes(self.cluster.nodes, SIGKILL)
            self.cluster.start_nodes()
            self.workload.wait_for_confirmations(40)
            # Without the former leaders, every confirmation must come from the followers' disks.
            leaders = self.find_leaders()
            signal_nodes(self.cluster.nodes, SIGKILL)
            start_processes([node for node in self.cluster.nodes if node not in leaders])
            self.workload.wait_for_confirmations()
            start_processes(leaders)

    def test_wiped_and_rolled_back_leaders(self):
        with self.run_workload():
            nodes = self.find_leaders(("n2", *REDUNDANT_DOMAIN_IDS))
            for backups in (self.back_up_data(nodes), [None] * len(nodes)):
                self.workload.wait_for_confirmations(40)
                signal_nodes(nodes, SIGKILL)
                for node, backup in zip(nodes, backups):
                    node.replace_data(backup)
                start_processes(nodes)
                self.cluster.wait_until_ready()
                nodes = self.find_leaders(("n2", *REDUNDANT_DOMAIN_IDS))
            signal_nodes(nodes, SIGKILL)
            start_processes(nodes)

    def test_data_loss_while_the_only_other_copy_is_down(self):
        with self.run_workload():
            damaged, outdated, intact = self.cluster.list_nodes("n3")
            for backup in (*self.back_up_data([damaged]), None):
                self.cluster.wait_until_ready()
                self.workload.wait_for_confirmations(5, "n3")
                # A rollback needs a observer, which writes its record of the other nodes every 500 ms.
                time.sleep(1)
                signal_nodes([outdated], SIGKILL)
                self.workload.wait_for_confirmations(5, "n3")
                signal_nodes([damaged, intact], SIGKILL)
                damaged.replace_data(backup)
                start_processes([damaged, outdated])
                time.sleep(4)
                self.assertEqual(damaged.get_status().get("role"), "recovering")
                self.assertNotEqual(outdated.get_status().get("role"), "leader")
                start_processes([intact])

    @unittest.skipUnless(firewall.IS_AVAILABLE, firewall.SKIP_REASON)
    def test_partitions(self):
        list_nodes = self.cluster.list_nodes
        with self.run_workload():
            for one_way in (False, True):
                leaders = self.find_leaders()
                others = [node for node in self.cluster.nodes if node not in leaders]
                with firewall.partition_nodes(self.cluster, leaders, others, one_way):
                    time.sleep(2)
                    self.workload.wait_for_confirmations()
            # A deposed leader that its neighbours can still reach.
            with ExitStack() as partitions:
                for leader in self.find_leaders():
                    followers = [node for node in list_nodes(leader.domain.id) if node is not leader]
                    partitions.enter_context(firewall.partition_nodes(self.cluster, [leader], followers, False))
                time.sleep(2)
                self.workload.wait_for_confirmations()
            halves = list_nodes("n1", "n3", "n5"), list_nodes("n2", "n4", "n7")
            for one_way, duration_s in ((True, 2), (False, 0.5), (False, 1.5), (False, MAX_DEADLINE_S + 2)):
                self.workload.wait_for_confirmations(5)
                with firewall.partition_nodes(self.cluster, *halves, one_way):
                    time.sleep(duration_s)
        reasons = {refused["refusal"]["reason"] for refused in list_by_outcome(self.cluster.record, "refused")}
        self.assertIn("unreachable", reasons, "the partition had no effect")
