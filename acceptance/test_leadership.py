"""Old disks and impaired leaders in the domain `hub`, beside the setups of a second customer."""

import shutil
import subprocess
import sys
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from signal import SIGKILL, SIGTERM

from acceptance import firewall
from acceptance.case import ClusterTestCase, create_request_id
from acceptance.cluster import pause_nodes, signal_nodes, start_processes
from acceptance.packet_loss import drop_packets
from acceptance.times import wait_until
from acceptance.topologies import create_topology
from acceptance.topology import LARGE_CAPACITY_MBPS, create_domain, create_link, create_site

# west - hub - east, with a side branch west - north that does not depend on the hub.
TOPOLOGY = create_topology(
    [create_domain(name, size, 1, 1) for name, size in (("west", 3), ("hub", 3), ("east", 1), ("north", 1))],
    [
        create_link("west-hub", "west", "hub", "hub", LARGE_CAPACITY_MBPS),
        create_link("hub-east", "hub", "east", "hub", LARGE_CAPACITY_MBPS),
        create_link("west-north", "west", "north", "west", LARGE_CAPACITY_MBPS),
    ],
    create_site("narrow-hub", "hub", 20_000),
)
CLIENT_COUNT = 4
# Several times as long as an election or a handover takes.
OBSERVATION_S = 3


class LeadershipTest(ClusterTestCase):
    topology = TOPOLOGY
    default_sites = ("site-west", "site-east")

    def setUp(self):
        super().setUp()
        self.cluster.wait_until_ready()
        self.leader = self.cluster.find_leader("hub")
        self.followers = self.cluster.list_followers("hub")

    def read_term(self, domain_id):
        return self.cluster.find_leader(domain_id).get_status()["term"]

    @contextmanager
    def run_second_customer(self, destination, hub_election_count=None):
        """Every setup must be confirmed, without an election at the origin."""
        stop_event = threading.Event()
        terms = {domain_id: self.read_term(domain_id) for domain_id in ("west", "hub")}

        def send_setups():
            results = []
            while not stop_event.wait(0.1):
                sent_s = time.monotonic()
                status = self.send_setup("rival", destination=destination, mbps=1).status
                results.append((status, time.monotonic() - sent_s))
            return results

        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            futures = [executor.submit(send_setups) for _ in range(CLIENT_COUNT)]
            try:
                time.sleep(1)
                yield
            finally:
                stop_event.set()
        statuses, durations_s = zip(*(result for future in futures for result in future.result()))
        print(f"setups={len(statuses)} slowest_s={max(durations_s):.2f}", end=" ", file=sys.stderr)
        self.assertEqual(set(statuses), {201})
        self.assertEqual(self.read_term("west"), terms["west"])
        if hub_election_count is not None:
            self.assertEqual(self.read_term("hub"), terms["hub"] + hub_election_count)

    def wait_for_handover(self):
        start_s = time.monotonic()
        wait_until("a follower leads", lambda: self.list_leaders(self.followers), timeout_s=20)
        print(f"handover_s={time.monotonic() - start_s:.2f}", end=" ", file=sys.stderr)
        time.sleep(OBSERVATION_S)

    def list_leaders(self, nodes):
        return [node for node in nodes if node.get_status().get("role") == "leader"]

    def check_old_disk(self, restore_script):
        """`restore_script` puts the directory $2 back as $1."""
        holder, stale = self.followers
        copy_directory = self.cluster.work_directory / create_request_id()
        body = self.create_body(source="site-hub", destination="narrow-hub", mbps=16_000)
        with self.run_second_customer("site-north"):
            stale.send_signal(SIGKILL)
            # The copy is taken while the node runs.
            subprocess.run(["cp", "-a", holder.data_directory, copy_directory], check=True)
            self.assert_status(self.domains["hub"].call_until_final("PUT", create_request_id(), body), 201)
            with pause_nodes([self.leader]):
                holder.send_signal(SIGKILL)
                subprocess.run(["sh", "-ec", restore_script, "sh", holder.data_directory, copy_directory], check=True)
                start_processes(self.followers)
                time.sleep(OBSERVATION_S)
                self.assertEqual(self.list_leaders(self.followers), [])
                self.assertEqual(holder.get_status()["role"], "recovering")
            self.assert_refused("capacity", "hub", "narrow-hub", **body)

    def test_old_disk_that_is_moved_back_does_not_vote(self):
        self.check_old_disk('rm -r "$1"; mv "$2" "$1"')

    def test_old_disk_that_is_overwritten_in_place_does_not_vote(self):
        # As `rsync --checksum --inplace` does, this leaves the unchanged marker file alone and sets no times.
        self.check_old_disk('rm -f "$2/metadata/marker"; rm -r "$1/store"; cp -r "$2/." "$1"')

    def test_restarted_majority_elects_and_moved_domain_waits_for_all_nodes(self):
        nodes = self.cluster.list_nodes("hub")
        reservation = self.assert_confirmed()
        with self.run_second_customer("site-north"):
            signal_nodes(nodes, SIGKILL)
            start_processes(self.followers)
            self.cluster.find_leader("hub")
            signal_nodes(self.followers, SIGTERM)
            for node in nodes:
                node.replace_data(shutil.copytree(node.data_directory, self.cluster.work_directory / node.id))
            start_processes(nodes)
            self.cluster.wait_until_ready()
        self.assertEqual(len(self.list_records("hub", "charges", reservation)), 1)

    @unittest.skipUnless(firewall.IS_AVAILABLE, firewall.SKIP_REASON)
    def test_leader_that_is_cut_from_its_neighbours_hands_over(self):
        neighbours = self.cluster.list_nodes("west", "east")
        with self.run_second_customer("site-east", hub_election_count=1):
            with firewall.partition_nodes(self.cluster, [self.leader], neighbours, one_way=False):
                self.wait_for_handover()

    @unittest.skipUnless(firewall.IS_AVAILABLE, firewall.SKIP_REASON)
    def test_leader_with_packet_loss_hands_over(self):
        with self.run_second_customer("site-east", hub_election_count=1):
            with drop_packets(self.cluster, [self.leader], loss_percent=5):
                self.wait_for_handover()

    @unittest.skipUnless(firewall.IS_AVAILABLE, firewall.SKIP_REASON)
    def test_leader_with_inbound_packet_loss_hands_over(self):
        with self.run_second_customer("site-east", hub_election_count=1):
            with drop_packets(self.cluster, [self.leader], loss_percent=5, inbound=True):
                self.wait_for_handover()

    def test_neighbour_that_is_down_causes_no_election(self):
        with self.run_second_customer("site-hub", hub_election_count=0):
            with pause_nodes(self.cluster.list_nodes("east")):
                time.sleep(OBSERVATION_S + 1)
            time.sleep(1)

    def test_leadership_returns_to_the_preferred_node(self):
        first, second = self.followers

        def prefer_leaders(*arguments):
            result = self.cluster.run_command("carrier", "prefer-leader", "--domain", "hub", *arguments)
            self.assertEqual(result.returncode, 0, result.stderr)
            return result.stdout

        def wait_for_leader(node):
            wait_until(f"node={node.id} leads", lambda: self.list_leaders([node]), timeout_s=120)

        self.addCleanup(prefer_leaders, "--clear")
        with self.run_second_customer("site-east"):
            prefer_leaders(first.id, second.id)
            wait_for_leader(first)
            first.kill_process()
            wait_for_leader(second)
            first.replace_data(None)
            start_processes([first])
            wait_for_leader(first)
        self.assertIn(f"{first.id}, {second.id}", prefer_leaders())
        self.assertIn("no preferred leader", prefer_leaders("--clear"))

    def test_transfer_reaches_its_target(self):
        hub = self.domains["hub"]
        targets = [*reversed(self.followers), self.leader]
        with self.run_second_customer("site-east", hub_election_count=len(targets)):
            for target in targets:
                self.cluster.wait_until_ready()
                body = {"target": target.id}
                self.assert_status(
                    hub.send_request("POST", "/v1/domain/leader-transfer", hub.operator_token, body), 202
                )
                wait_until(f"node={target.id} leads", lambda: self.list_leaders([target]), timeout_s=10)
