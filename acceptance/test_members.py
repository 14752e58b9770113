"""Changes of a serving domain's members, with a kill of the command and of a node at every step."""

import json
import subprocess
from signal import SIGKILL

from acceptance.case import FaultTestCase
from acceptance.cluster import LAUNCHER, Node, signal_nodes, start_processes
from acceptance.operator_calls import call_operator
from acceptance.record import record_fault
from acceptance.times import wait_until
from acceptance.topologies import RING_CAPACITY_MBPS, create_topology
from acceptance.topology import create_domain, create_link


class MemberTest(FaultTestCase):
    topology = create_topology(
        [create_domain("a", 3, 1000, 1000), create_domain("b", 1, 1000, 1000)],
        [create_link("a-b", "a", "b", "a", RING_CAPACITY_MBPS)],
    )

    def setUp(self):
        super().setUp()
        # A command that is killed may have started a node that the fixture does not know.
        self.addCleanup(self.cluster.run_command, "cluster", "down")
        self.domain = self.cluster.domains["a"]

    def run_carrier(self, expected_status, *arguments):
        result = self.cluster.run_command("carrier", *arguments, "--domain", "a")
        self.assertEqual(result.returncode, expected_status, result.stdout)
        self.reload_nodes()
        return result.stdout

    def interrupt_carrier(self, arguments, description, is_reached):
        """Kills the command once `is_reached`. One that an election has failed before that is repeated."""
        command = [LAUNCHER, "carrier", *arguments, "--domain", "a", "--dir", self.cluster.directory]

        def run_until_reached():
            with subprocess.Popen([str(part) for part in command], stdout=subprocess.DEVNULL) as process:
                try:
                    wait_until(description, lambda: is_reached() or process.poll() is not None, interval_s=0.01)
                finally:
                    process.kill()
            return is_reached()

        wait_until(description, run_until_reached)
        self.reload_nodes()

    def read_manifest_nodes(self, directory=None):
        manifest = json.loads(((directory or self.cluster.directory) / "cluster.json").read_text())
        return next(domain["nodes"] for domain in manifest["domains"] if domain["id"] == "a")

    def reload_nodes(self):
        known_nodes = {node.id: node for node in self.cluster.list_nodes("a")}
        nodes = [
            known_nodes.get(entry["id"]) or Node(entry, self.domain, self.cluster.directory, self.cluster.record.faults)
            for entry in self.read_manifest_nodes()
        ]
        self.cluster.nodes = nodes + self.cluster.list_nodes("b")
        self.domain.urls = [node.url for node in nodes]

    def list_published_ids(self, reader_id="a"):
        reader = self.cluster.domains[reader_id]
        domains = reader.send_request("GET", "/v1/directory", reader.operator_token).body["domains"]
        return [node["id"] for domain in domains if domain["id"] == "a" for node in domain["nodes"]]

    def assert_members(self, expected_ids):
        membership = call_operator(self.domain, "GET", "members").body
        self.assertNotIn("learner", membership)
        self.assertCountEqual(filter(None, membership["nodes"]), expected_ids)
        self.assertCountEqual([node.id for node in self.cluster.list_nodes("a")], expected_ids)
        customer_nodes = self.read_manifest_nodes(self.cluster.directory / "customers" / "jelvane")
        self.assertCountEqual([node["id"] for node in customer_nodes], expected_ids)
        wait_until("b knows the nodes", lambda: sorted(self.list_published_ids("b")) == sorted(expected_ids))

    def create_add_arguments(self, number):
        port = self.cluster.ports[-2 * number]
        return ("add-node", f"new-{number}", "--host", f"127.1.9.{number}", "--api-port", port, "--peer-port", port + 1)

    def restart_leader(self):
        """The domain must serve without it."""
        leader = self.cluster.find_leader("a")
        signal_nodes([leader], SIGKILL)
        self.workload.wait_for_confirmations(5, "a")
        start_processes([leader])
        wait_until(f"node={leader.id} is ready", lambda: leader.get_status().get("ready"))

    def add_node_with_kills(self, number):
        arguments = self.create_add_arguments(number)
        node_id = arguments[1]
        self.interrupt_carrier(arguments, "the node is published", lambda: node_id in self.list_published_ids())
        self.restart_leader()
        pid_file = self.cluster.directory / "domains" / "a" / "nodes" / node_id / "node.pid"
        self.interrupt_carrier(arguments, "the node runs", pid_file.exists)
        signal_nodes([node for node in self.cluster.nodes if node.id == node_id], SIGKILL)
        self.run_carrier(0, *arguments)
        self.cluster.wait_until_ready()

    def interrupt_removal(self, node):
        arguments = ("remove-node", node.id)
        self.interrupt_carrier(arguments, "the node is withdrawn", lambda: node.id not in self.list_published_ids())

    def test_three_nodes_become_five_and_three_again(self):
        first_ids = [node.id for node in self.cluster.list_nodes("a")]
        with self.run_workload(), record_fault(self.cluster.record.faults, {"a"}):
            self.add_node_with_kills(1)
            self.add_node_with_kills(2)
            self.assert_members([*first_ids, "new-1", "new-2"])

            # Only with the votes of both new nodes do three of five remain.
            dead_node, stopped_node, _ = self.cluster.list_nodes("a")[:3]
            signal_nodes([dead_node, stopped_node], SIGKILL)
            self.workload.wait_for_confirmations(5, "a")
            self.assertIn("no majority", self.run_carrier(2, "remove-node", "new-1"))
            start_processes([stopped_node])
            wait_until("the node is ready", lambda: stopped_node.get_status().get("ready"))

            self.interrupt_removal(dead_node)
            self.restart_leader()
            self.run_carrier(0, "remove-node", dead_node.id)

            leader = self.cluster.find_leader("a")
            self.interrupt_removal(leader)
            leader.kill_process()
            self.run_carrier(0, "remove-node", leader.id)
            self.run_carrier(0, "remove-node", leader.id)
            remaining_ids = {*first_ids, "new-1", "new-2"} - {dead_node.id, leader.id}
            self.assert_members(remaining_ids)

            self.addCleanup(dead_node.kill_process)
            dead_node.pid_file = self.cluster.directory / "domains/a/removed-nodes" / dead_node.id / "node.pid"
            dead_node.start_process([part.replace("/nodes/", "/removed-nodes/") for part in dead_node.launch_command])
            dead_node.wait_for_pid_file()
            self.restart_leader()
            self.assertFalse(wait_until("the removed node answers", dead_node.get_status)["ready"])
            self.assert_members(remaining_ids)
        audit = self.cluster.run_command("audit")
        self.assertEqual(audit.returncode, 0, audit.stdout)

    def test_removal_needs_no_repetition_and_its_id_returns_only_at_the_same_address(self):
        """The response to the removal waits for the witness b, so the election precedes it."""
        removed_node, *kept_nodes = self.cluster.list_nodes("a")
        wait_until("b is a witness", lambda: call_operator(self.domain, "GET", "witnesses").body.get("has_quorum"))

        self.run_carrier(0, "remove-node", removed_node.id)

        self.assert_members([node.id for node in kept_nodes])
        config_file = self.cluster.directory / "domains/a/removed-nodes" / removed_node.id / "node.json"
        (member,) = [
            entry for entry in json.loads(config_file.read_text())["members"] if entry["id"] == removed_node.id
        ]
        arguments = ("add-node", removed_node.id, "--api-port", member["api_port"], "--peer-port", member["peer_port"])
        self.assertIn("would vote again", self.run_carrier(2, *arguments, "--host", "127.1.9.1"))
        self.assert_members([node.id for node in kept_nodes])
        self.run_carrier(0, *arguments, "--host", member["host"])
        self.assert_members([node.id for node in (removed_node, *kept_nodes)])

    def test_restore_changes_the_members(self):
        body = {"source": "site-a", "destination": "site-b", "mbps": 1000, "duration_s": 3600}
        self.assertEqual(self.domain.call_until_final("PUT", "match", body).status, 201)
        lost_node, *kept_nodes = self.cluster.list_nodes("a")
        backup_file = self.cluster.work_directory / "backup"
        self.run_carrier(0, "backup", backup_file)
        self.run_carrier(0, *self.create_add_arguments(1))
        signal_nodes(self.cluster.list_nodes("a"), SIGKILL)

        self.run_carrier(0, "restore", backup_file, "--replace-data", "--remove-node", lost_node.id)
        start_processes(self.cluster.list_nodes("a"))

        self.cluster.wait_until_ready()
        wait_until(
            "a has recovered", lambda: call_operator(self.domain, "GET", "recovery").body["state"] == "awaiting_resume"
        )
        self.run_carrier(0, "resume")
        self.assert_members([*(node.id for node in kept_nodes), "new-1"])
        self.assertEqual(self.domain.call_until_final("GET", "match").status, 200)
        self.assertEqual(self.domain.call_until_final("PUT", "later", body).status, 201)
