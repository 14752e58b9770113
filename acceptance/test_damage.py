"""The ledger's blocks are a node's only copy of its charges. A node that finds one damaged takes a peer's store."""

from signal import SIGTERM

from acceptance.case import FaultTestCase
from acceptance.cluster import Node, signal_nodes, start_processes
from acceptance.operator_calls import call_operator
from acceptance.times import wait_until
from acceptance.topologies import create_topology
from acceptance.topology import create_domain, create_link


def damage_first_block(node: Node) -> None:
    """Flips a bit near the start of the largest table file of the column family of blocks."""
    paths = [path for path in node.data_directory.glob("store/*/*.sst") if b"nameblocks" in path.read_bytes()]
    with max(paths, key=lambda path: path.stat().st_size).open("r+b") as file:
        content = file.read()
        file.seek(1000)
        file.write(bytes([content[1000] ^ 1]))


class DamageTest(FaultTestCase):
    topology = create_topology(
        [create_domain("a", 1, 1000, 1000), create_domain("b", 3, 1000, 1000)],
        [create_link("ab", "a", "b", "a", 10**9)],
    )

    def make_leader(self, node: Node) -> None:
        def poll_leadership() -> bool:
            call_operator(node.domain, "POST", "leader-transfer", {"target": node.id})
            return node.get_status().get("role") == "leader"

        self.cluster.wait_until_ready()
        wait_until(f"node={node.id} leads", poll_leadership)

    def test_damaged_block_is_never_served_and_is_repaired_from_a_peer(self) -> None:
        result = self.cluster.run_command(
            "bench", "--customer", "jelvane", "--duration", 0, "--preload", 2000, "--scale", 0.001
        )
        self.assertEqual(result.returncode, 0, result.stdout)
        domain = self.cluster.domains["b"]
        expected_charges = domain.read_listing("charges")
        self.assertEqual(len(expected_charges), 2000)
        node = self.cluster.find_leader("b")
        # A clean stop flushes the store.
        signal_nodes([node], SIGTERM)
        start_processes([node])
        self.make_leader(node)

        damage_first_block(node)
        self.assertNotEqual(
            domain.send_once("GET", "/v1/domain/charges", domain.operator_token, url=node.url).status, 200
        )
        wait_until(f"node={node.id} stops", lambda: not node.find_pid())
        self.assertEqual(domain.read_listing("charges"), expected_charges)

        node.kill_process()
        start_processes([node])
        self.make_leader(node)
        self.assertEqual(domain.read_listing("charges"), expected_charges)
