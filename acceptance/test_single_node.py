"""The data of a node without peers: its damage is noticed, and an offline backup leaves it unchanged."""

import subprocess
import unittest

from acceptance.cluster import Cluster
from acceptance.topologies import create_topology
from acceptance.topology import create_domain, create_site

BLOCK_BYTES = 4096


class SingleNodeTest(unittest.TestCase):
    def setUp(self):
        cluster = self.cluster = Cluster(
            create_topology([create_domain("a", 1, 1000, 1000)], [], create_site("studio", "a"))
        )
        self.addCleanup(cluster.close)
        cluster.start_nodes()
        (node,) = cluster.list_nodes("a")
        body = {"source": "site-a", "destination": "studio", "mbps": 1, "duration_s": 3600}
        for index in range(30):
            self.assertEqual(node.domain.call_until_final("PUT", f"r{index}", body).status, 201)
        node.kill_process()

    def test_offline_backup_changes_no_file(self):
        data_directory = self.cluster.nodes[0].data_directory

        def hash_files():
            return {file: hash(file.read_bytes()) for file in data_directory.rglob("*") if file.is_file()}

        expected_hashes = hash_files()
        backup_file = self.cluster.work_directory / "backup"
        result = self.cluster.run_command("carrier", "backup", backup_file, "--from-data", data_directory)
        self.assertEqual(result.returncode, 0, result.stdout)
        self.assertEqual(hash_files(), expected_hashes)

    def test_zeroed_last_block_of_the_log_is_noticed(self):
        (node,) = self.cluster.nodes
        segment_file = max(file for file in node.data_directory.glob("log/*.segment") if any(file.read_bytes()))
        with segment_file.open("r+b") as segment:
            segment.seek((len(segment.read().rstrip(b"\0")) - 1) // BLOCK_BYTES * BLOCK_BYTES)
            segment.write(bytes(BLOCK_BYTES))

        result = subprocess.run(node.command, capture_output=True, text=True, timeout=60)
        self.assertNotEqual(result.returncode, 0)
        self.assertIn("has no peer", result.stdout + result.stderr)
