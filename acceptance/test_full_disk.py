"""A domain whose disks are nearly full sheds new requests, but serves releases, reads and backups."""

from acceptance.case import FaultTestCase, assert_promises
from acceptance.cluster import Node
from acceptance.times import wait_until
from acceptance.topologies import create_topology
from acceptance.topology import create_domain, create_link

REQUEST = {"source": "site-a", "destination": "site-b", "mbps": 1, "duration_s": 3600}


def restart_node(node: Node, reserve_bytes: int) -> None:
    node.kill_process()
    executable, *arguments = node.launch_command
    node.start_process([executable, f"-Dbwbroker.diskReserveBytes={reserve_bytes}", *arguments])
    node.wait_for_pid_file()


class FullDiskTest(FaultTestCase):
    topology = create_topology(
        [create_domain("a", 3, 1000, 1000), create_domain("b", 1, 1000, 1000)],
        [create_link("ab", "a", "b", "a", 10**9)],
    )

    def is_shedding(self) -> bool:
        leader = self.cluster.find_leader("a")
        lines = leader.domain.send_request("GET", "/metrics", None, url=leader.url).text.splitlines()
        return any(line.startswith("bwbroker_disk_shedding 1") for line in lines)

    def test_majority_without_space_sheds_only_new_requests(self) -> None:
        origin = self.cluster.domains["a"]
        self.assertEqual(origin.call_until_final("PUT", "old", REQUEST).status, 201)
        followers = self.cluster.list_followers("a")
        for node in followers:
            restart_node(node, reserve_bytes=1 << 60)
            self.cluster.wait_until_ready()

        wait_until("a sheds", self.is_shedding)
        wait_until("the request is shed", lambda: "disk space" in origin.call_once("PUT", "new", REQUEST).text)
        self.assertEqual(origin.call_until_final("GET", "new").status, 404)
        self.assertEqual(origin.call_until_final("DELETE", "old").status, 200)
        self.assertIn("sha256", origin.read_listing("backup")[-1])

        restart_node(followers[0], reserve_bytes=1)
        self.assertEqual(origin.call_until_final("PUT", "new", REQUEST).status, 201)
        self.cluster.wait_until_ready()
        assert_promises(self.cluster)
