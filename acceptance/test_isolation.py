"""No neighbour, name server, reader or disk causes a needless election or makes another customer's setups fail."""

import os
import re
import shutil
import socket
import ssl
import struct
import subprocess
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from itertools import islice
from pathlib import Path
from signal import SIGKILL, SIGTERM

from acceptance.case import ClusterTestCase, create_request_id
from acceptance.cluster import Cluster, signal_nodes
from acceptance.flood import PREFACE, SETTINGS, encode_frame, generate_streams, get_api_address
from acceptance.mock_neighbour import encode_nested_groups, run_mock_neighbour
from acceptance.second_customer import run_second_customer
from acceptance.times import wait_until
from acceptance.topologies import create_topology
from acceptance.topology import LARGE_CAPACITY_MBPS, create_domain, create_link

# The second customer books from a to b, so that nothing that happens to c may affect it.
TOPOLOGY = create_topology(
    [create_domain(name, size, 1, 1) for name, size in (("a", 3), ("b", 1), ("c", 1))],
    [create_link(f"a-{name}", "a", name, "a", LARGE_CAPACITY_MBPS) for name in "bc"],
)
MAX_LISTING_COUNT = 64
INITIAL_WINDOW_SIZE = 4
# More than a node has worker threads.
BLOCKED_NAME_COUNT = 5


def restart_domain(cluster, create_command):
    """Restarts the nodes of domain a with the command line that `create_command` returns for each."""
    nodes = cluster.list_nodes("a")
    signal_nodes(nodes, SIGTERM)
    for node in nodes:
        node.start_process(create_command(node))
    cluster.wait_until_ready()


def add_java_flag(node, flag):
    return [node.command[0], flag, *node.command[1:]]


def read_applied_offset(node):
    metrics = node.domain.send_once("GET", "/metrics", None, url=node.url).text
    match = re.search(r"^\w*applied_offset\S* (\S+)$", metrics, re.MULTILINE)
    return float(match[1]) if match else 0


def wait_for_followers(cluster):
    offset = wait_until("the leader reports its offset", lambda: read_applied_offset(cluster.find_leader("a")))
    for node in cluster.list_followers("a"):
        wait_until(f"node={node.id} applies {offset=}", lambda: read_applied_offset(node) >= offset)


class IsolationTest(ClusterTestCase):
    topology = TOPOLOGY
    default_sites = ("site-a", "site-b")

    def send_operator(self, method, name, body=None, domain_id="a"):
        domain = self.domains[domain_id]
        return domain.send_request(method, f"/v1/domain/{name}", domain.operator_token, body)

    def test_unread_listings(self):
        # A listing of less than two chunks of 64 KiB is sent whole, and then occupies nothing.
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda _: self.assert_confirmed(mbps=1), range(300)))
        leader = self.cluster.find_leader("a")
        path = "/v1/reservations?limit=1000"
        context = ssl.create_default_context(cafile=self.origin.ca_file)
        context.set_alpn_protocols(["h2"])
        closed_windows = encode_frame(SETTINGS, 0, 0, struct.pack("!HI", INITIAL_WINDOW_SIZE, 0))

        def is_limit_reached():
            if self.origin.send_once("GET", path, self.token, url=leader.url).status == 429:
                return True
            connection.sendall(b"".join(islice(streams, MAX_LISTING_COUNT)))
            return False

        with (
            run_second_customer(self.cluster, *self.default_sites),
            context.wrap_socket(
                socket.create_connection(get_api_address(leader)), server_hostname=leader.host
            ) as connection,
        ):
            streams = islice(generate_streams("GET", path, self.token), 1, None)
            connection.sendall(PREFACE + closed_windows)
            wait_until("the unread listings reach their customer's limit", is_limit_reached)
            # Without a retry, which would outlast the node's timeout for an unread response.
            for name in ("tokens", "backup"):
                response = self.origin.send_once("GET", f"/v1/domain/{name}", self.origin.operator_token)
                self.assertEqual(response.status, 200, name)
            self.assert_status(self.origin.send_once("GET", path, self.origin.customer_tokens["rival"]), 200)

    def test_name_lookups_that_never_return(self):
        # The JDK reads this file for each lookup instead of asking a name server, so a FIFO blocks them all.
        hosts_file = self.cluster.work_directory / "hosts"
        hosts_file.touch()
        restart_domain(self.cluster, lambda node: add_java_flag(node, f"-Djdk.net.hosts.file={hosts_file}"))
        descriptor = self.send_operator("GET", "descriptor", domain_id="c").body
        descriptor["serial"] = descriptor.get("serial", 0) + 1
        descriptor["nodes"] += [
            descriptor["nodes"][0] | {"id": f"c-named{index}", "host": f"c{index}.invalid"}
            for index in range(BLOCKED_NAME_COUNT)
        ]
        leader = self.cluster.find_leader("a")
        follower = self.cluster.list_followers("a")[0]

        def count_blocked_lookups():
            count = 0
            for link in Path(f"/proc/{leader.find_pid()}/fd").iterdir():
                with suppress(FileNotFoundError):
                    count += link.readlink() == hosts_file
            return count

        def read_metadata_time_ns():
            return max(file.stat().st_mtime_ns for file in (leader.data_directory / "metadata").iterdir())

        with run_second_customer(self.cluster, *self.default_sites), ExitStack() as outage:
            hosts_file.unlink()
            os.mkfifo(hosts_file)
            outage.callback(os.close, os.open(hosts_file, os.O_RDWR))
            outage.callback(hosts_file.unlink)
            self.assert_status(self.send_operator("PUT", "descriptors/c", descriptor), 200)
            wait_until("every lookup is blocked", lambda: count_blocked_lookups() >= BLOCKED_NAME_COUNT)
            metadata_time_ns = read_metadata_time_ns()
            follower.send_signal(SIGKILL)
            follower.start_process(add_java_flag(follower, f"-Djdk.net.hosts.file={os.devnull}"))
            self.cluster.wait_until_ready()
            wait_until("the leader writes its progress records", lambda: read_metadata_time_ns() > metadata_time_ns)
            self.assertTrue(self.origin.read_listing("tokens"))
            self.assertEqual(count_blocked_lookups(), BLOCKED_NAME_COUNT)

    @unittest.skipUnless(shutil.which("gcc"), "needs gcc")
    def test_slow_disks(self):
        directory = self.cluster.work_directory
        library = directory / "slow_disk.so"
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("slow_disk.c")], check=True)
        restart_domain(
            self.cluster,
            lambda node: ["env", f"LD_PRELOAD={library}", f"SLOW_DISK_FILE={directory}/slow-{node.id}", *node.command],
        )
        leader = self.cluster.find_leader("a")
        followers = self.cluster.list_followers("a")
        leader_file, *follower_files = [directory / f"slow-{node.id}" for node in (leader, *followers)]
        self.addCleanup(leader_file.unlink)

        with run_second_customer(self.cluster, *self.default_sites) as setups:
            for file in (*follower_files, leader_file):
                file.touch()
            time.sleep(3)
        self.assertGreater(setups[-1].latency_s, 0.15, "the disks were not slow")

        with run_second_customer(self.cluster, *self.default_sites, expected_elections={"a": 1}):
            for file in follower_files:
                file.unlink()
            wait_until("a follower leads", lambda: any(node.get_status().get("role") == "leader" for node in followers))


class MockNeighbourTest(unittest.TestCase):
    """The mock keeps no records, so the promises about charges cannot be checked."""

    def test_offer_with_nested_unknown_groups(self):
        cluster = Cluster(TOPOLOGY)
        self.addCleanup(cluster.close)
        cluster.start_nodes()
        (stopped_node,) = cluster.list_nodes("c")
        stopped_node.send_signal(SIGKILL)
        # With the batch, the signal and the offer, this is the deepest nesting that the parser of a frame accepts.
        offer = encode_nested_groups(number=13, depth=98)
        body = {"source": "site-a", "destination": "site-c", "mbps": 1, "duration_s": 60}

        with run_second_customer(cluster, "site-a", "site-b"):
            with run_mock_neighbour(stopped_node, cluster.find_leader("a"), offer):
                response = cluster.domains["a"].call_until_final("PUT", create_request_id(), body)
            self.assertEqual(response.status, 201, response.text)
            wait_for_followers(cluster)
