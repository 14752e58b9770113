"""The commands, cluster.json and topology files."""

import copy
import json
import shutil
import socket
import unittest
from contextlib import closing
from pathlib import Path
from signal import SIGKILL

from acceptance.case import ClusterTestCase
from acceptance.cluster import LAUNCHER, Cluster, run_command, signal_nodes, start_processes
from acceptance.times import format_time
from acceptance.topologies import PAIR
from acceptance.topology import CUSTOMERS

CUSTOMER_OPTION = ("--customer", CUSTOMERS[0])


class CommandTest(ClusterTestCase):
    topology = PAIR
    default_sites = ("site-a", "site-b")

    def assert_exit_code(self, expected_code, *arguments):
        result = self.cluster.run_command(*arguments)
        self.assertEqual(result.returncode, expected_code, result.stdout)

    def write_schedule(self, *rows):
        interval = f"{format_time(self.start_s)},{format_time(self.start_s + 3600)}"
        schedule_file = self.cluster.work_directory / f"{self.start_s}.csv"
        lines = ["request_id,source,destination,gbps,start,end", *(f"{row},{interval}" for row in rows)]
        schedule_file.write_text("\n".join(lines))
        return schedule_file

    def test_manifest(self):
        manifest_file = self.cluster.directory / "cluster.json"
        self.assertEqual(manifest_file.stat().st_mode & 0o777, 0o600)
        nodes = self.cluster.nodes
        self.assertEqual(
            [node.id for node in nodes], [f"{domain}-n{number}" for domain in "ab" for number in (1, 2, 3)]
        )
        self.assertEqual(len({node.host for node in nodes}), len(nodes))
        self.assertEqual(len({node.find_pid() for node in nodes} - {None}), len(nodes))
        self.assertEqual(nodes[0].url, f"https://{nodes[0].host}:{self.cluster.ports.start}")
        for node in nodes:
            self.assertCountEqual(node.domain.customer_tokens, CUSTOMERS)
            for path in (node.data_directory, node.pid_file, Path(node.domain.ca_file)):
                self.assertTrue(path.is_absolute() and path.exists(), path)
            self.assertEqual([path for path in node.data_directory.rglob("*") if path.suffix in (".pem", ".key")], [])

    def test_down_keeps_the_data(self):
        reservation = self.assert_confirmed()
        self.assert_exit_code(0, "cluster", "down")
        self.assertEqual({node.find_pid() for node in self.cluster.nodes}, {None})
        self.assert_exit_code(2, "audit")
        self.assert_exit_code(0, "cluster", "down")
        self.assert_exit_code(0, "cluster", "up")
        self.assertEqual(self.assert_call(201, "PUT", reservation["request_id"], self.create_body()), reservation)

    def test_up_starts_only_the_nodes_that_are_down(self):
        stopped, *running = self.cluster.nodes
        pids = [node.find_pid() for node in running]
        stopped.send_signal(SIGKILL)
        self.assert_confirmed()
        self.assertIsNone(stopped.find_pid())
        self.assert_exit_code(0, "cluster", "up")
        self.assertEqual([node.find_pid() for node in running], pids)
        self.assertIs(stopped.get_status()["ready"], True)

    def test_node_command_runs_in_the_foreground(self):
        node = self.cluster.nodes[0]
        node.send_signal(SIGKILL)
        node.start_process([str(LAUNCHER), "node", "--config", node.command[-1]])
        node.wait_for_pid_file()
        self.cluster.wait_until_ready()

    def test_pid_file_is_replaced_atomically(self):
        node = self.cluster.nodes[0]
        old_pid = node.find_pid()
        node.send_signal(SIGKILL)
        with node.pid_file.open() as old_file:
            start_processes([node])
            self.assertEqual(int(old_file.read()), old_pid, "pid_file was truncated and rewritten")
        self.cluster.wait_until_ready()

    def test_data_directory_in_use(self):
        node = self.cluster.nodes[0]
        pid = node.find_pid()
        result = run_command("node", "--config", node.command[-1])
        self.assertNotEqual(result.returncode, 0)
        self.assertRegex(result.stdout, "in use")
        self.assertIn(str(node.data_directory), result.stdout)
        self.assertEqual(node.find_pid(), pid)
        self.assert_call(201, "PUT", "in-use", self.create_body(), url=node.url)

    def test_book_is_idempotent(self):
        schedule_file = self.write_schedule("row-1,site-a,site-b,2.5", "row-2,site-b,site-a,7.5")
        self.assert_exit_code(0, "book", schedule_file, *CUSTOMER_OPTION)
        charges = self.origin.read_listing("charges")
        self.assert_exit_code(0, "book", schedule_file, *CUSTOMER_OPTION)
        self.assertEqual(self.origin.read_listing("charges"), charges)
        self.assert_call(200, "GET", "row-1", customer=CUSTOMERS[0])
        self.assert_call(201, "PUT", "row-1", self.create_body(mbps=2500))

    def test_book_fails_unless_every_row_is_confirmed(self):
        self.assert_exit_code(
            2, "book", self.write_schedule("valid,site-a,site-b,1", "invalid,site-a,unknown,1"), *CUSTOMER_OPTION
        )
        self.assert_call(404, "GET", "valid")
        self.assert_exit_code(
            1, "book", self.write_schedule("valid,site-a,site-b,1", "large,site-a,site-b,11"), *CUSTOMER_OPTION
        )
        self.assertEqual(self.assert_call(200, "GET", "valid")["outcome"], "confirmed")


class IndependentClusterTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(closing(Cluster(PAIR)))

    def test_audit_and_reconcile_detect_a_lost_charge(self):
        def assert_exit_codes(expected_code):
            for command in ("audit", "reconcile"):
                result = self.cluster.run_command(command)
                self.assertEqual(result.returncode, expected_code, result.stdout)
                self.assertEqual("a/jelvane/lost" in result.stdout, expected_code == 1, result.stdout)

        options = ("--topology", self.cluster.topology_file, "--base-port", self.cluster.ports.start)
        self.assertEqual(self.cluster.run_command("cluster", "init", *options).returncode, 0)
        initial_directory = shutil.copytree(self.cluster.directory, self.cluster.work_directory / "initial")
        self.cluster.start_nodes()
        nodes = self.cluster.list_nodes("b")
        body = {"source": "site-a", "destination": "site-b", "mbps": 1000, "duration_s": 3600}
        self.assertEqual(self.cluster.domains["a"].call_until_final("PUT", "lost", body).status, 201)
        assert_exit_codes(0)
        # The initial state lacks the domain's MAC key, so the domain cannot recover the charge from its neighbour.
        signal_nodes(nodes, SIGKILL)
        for node in nodes:
            node.replace_data(initial_directory / node.data_directory.relative_to(self.cluster.directory))
        start_processes(nodes)
        self.cluster.start_nodes()
        assert_exit_codes(1)

        self.assertEqual(self.cluster.domains["a"].call_until_final("PUT", "over", body | {"mbps": 9001}).status, 201)
        self.assertRegex(self.cluster.run_command("audit").stdout, r"VIOLATED +no link is overbooked")

    def test_small_preset(self):
        result = self.cluster.run_up_command(preset="small")
        self.assertEqual(result.returncode, 0, result.stdout)
        body = {"source": "stadium-001", "destination": "studio-01", "mbps": 6000, "duration_s": 10800}
        statuses = [domain.call_until_final("PUT", "match", body).status for domain in self.cluster.domains.values()]
        self.assertEqual(sorted(statuses), [201] + [421] * 5)

    def test_port_in_use(self):
        port = self.cluster.ports.start
        with socket.create_server(("127.1.1.1", port)):
            result = self.cluster.run_up_command()
        self.assertEqual(result.returncode, 2, result.stdout)
        self.assertIn(str(port), result.stdout)
        self.assertLessEqual({node.find_pid() for node in self.cluster.nodes}, {None})
        self.cluster.start_nodes()

    def test_invalid_topology_names_the_cause_and_starts_nothing(self):
        changes = [
            ("domains", "nodes", 0, "nodes"),
            ("domains", "nodes", 8, "nodes"),
            ("domains", "id", "b", "b"),
            ("domains", "id", "a/b", "id"),
            ("domains", "pricing", {"setup_fee_micros": -1, "micros_per_gbps_hour": 1}, "setup_fee_micros"),
            ("links", "b", "unknown", "unknown"),
            ("links", "a", "b", "ab"),
            ("links", "owner", "c", "owner"),
            ("links", "capacity_mbps", -1, "capacity_mbps"),
            ("links", "capacity_mbps", "10", "capacity_mbps"),
            ("links", "capacty", 1, "capacty"),
            ("sites", "domain", "unknown", "unknown"),
            ("sites", "id", "ab", "ab"),
        ]
        cases = [("", ""), ("{", ""), ("[]", "")]
        for section, name, value, expected_text in changes:
            document = copy.deepcopy(PAIR.create_document())
            document[section][0][name] = value
            cases.append((json.dumps(document), rf"{section}\[.*\b{expected_text}\b"))
        for text, expected_pattern in cases:
            with self.subTest(text=text):
                self.cluster.topology_file.write_text(text)
                result = self.cluster.run_up_command()
                self.assertEqual(result.returncode, 2, result.stdout)
                self.assertRegex(result.stdout, rf"topology\.json.*{expected_pattern}")
                self.assertNotIn("\tat ", result.stdout)
                self.assertFalse(self.cluster.directory.exists())
