"""Damages each kind of file of a data directory. The node then has every reservation, or refuses to start alone.

DAMAGE_SEED selects the damages and their offsets, and DAMAGE_ROUND_COUNT=4 applies every damage to every kind.
"""

import os
import random
import shutil
import subprocess
import unittest
from collections.abc import Iterator
from pathlib import Path
from signal import SIGKILL, SIGTERM

from acceptance.cluster import Cluster, Node, start_processes
from acceptance.operator_calls import call_operator
from acceptance.times import wait_until
from acceptance.topologies import create_topology
from acceptance.topology import create_domain, create_site

SEED = int(os.environ.get("DAMAGE_SEED", "1"))
ROUND_COUNT = int(os.environ.get("DAMAGE_ROUND_COUNT", "1"))
BLOCK_BYTES = 4096
BODY = {"source": "site-a", "destination": "studio", "mbps": 1, "duration_s": 86_400}
DAMAGES = ("zero", "truncate", "remove", "flip")
FILE_PATTERNS = (
    "log/*.segment",
    "log/metadata",
    "metadata/marker",
    "metadata/metadata",
    "store/metadata",
    "store/*/*.sst",
    "store/*/CURRENT",
    "store/*/MANIFEST-*",
)


def damage_file(file: Path, damage: str, generator: random.Random) -> None:
    """The offset is that of a nonzero byte, because most of a preallocated file is unused."""
    content = bytearray(file.read_bytes())
    offset = generator.choice([index for index, value in enumerate(content) if value] or [0])
    if damage == "remove":
        file.unlink()
        return
    if damage == "zero":
        block = slice(offset // BLOCK_BYTES * BLOCK_BYTES, (offset // BLOCK_BYTES + 1) * BLOCK_BYTES)
        content[block] = bytes(len(content[block]))
    elif damage == "truncate":
        del content[offset:]
    else:
        content[offset] ^= 1 << generator.randrange(8)
    file.write_bytes(content)


class ThreeNodeDamageTest(unittest.TestCase):
    node_count = 3

    def setUp(self) -> None:
        domain = create_domain("a", self.node_count, 1000, 1000)
        self.cluster = Cluster(create_topology([domain], [], create_site("studio", "a")))
        self.addCleanup(self.cluster.close)
        self.cluster.start_nodes()
        self.node: Node = self.cluster.nodes[0]
        self.generator = random.Random(SEED + self.node_count)
        self.reservation_ids: list[str] = []
        self.book_reservations()
        # A clean stop writes the table files.
        self.node.send_signal(SIGTERM)
        start_processes([self.node])

    def book_reservations(self) -> None:
        for _ in range(5):
            response = self.node.domain.call_until_final("PUT", f"r{len(self.reservation_ids)}", BODY)
            self.assertEqual(response.status, 201, response.text)
            self.reservation_ids.append(response.body["reservation_id"])

    def list_cases(self) -> Iterator[tuple[str, str]]:
        for pattern in FILE_PATTERNS:
            for damage in self.generator.sample(DAMAGES, ROUND_COUNT):
                yield pattern, damage

    def apply_damage(self, pattern: str, damage: str) -> None:
        files = sorted(self.node.data_directory.glob(pattern))
        used_files = [file for file in files if any(file.read_bytes())]
        damage_file(self.generator.choice(used_files or files), damage, self.generator)

    def poll_leadership(self) -> bool:
        if not self.node.get_status().get("ready"):
            return False
        if self.node.get_status().get("role") == "leader":
            return True
        call_operator(self.node.domain, "POST", "leader-transfer", {"target": self.node.id})
        return False

    def assert_complete_data(self, description: str) -> None:
        wait_until(f"the node leads after {description}", self.poll_leadership)
        listings = [self.node.domain.read_listing(name) for name in ("charges", "allocations")]
        for lines in (*listings, *self.node.domain.read_pages("limit=1000")):
            self.assertCountEqual([line["reservation_id"] for line in lines], self.reservation_ids, description)

    def start_damaged_node(self, pattern: str, damage: str) -> None:
        self.apply_damage(pattern, damage)
        start_processes([self.node])

    def test_no_damage_loses_a_reservation(self) -> None:
        self.assert_complete_data("a restart")
        for pattern, damage in self.list_cases():
            self.book_reservations()
            self.node.send_signal(self.generator.choice((SIGKILL, SIGTERM)))
            self.start_damaged_node(pattern, damage)
            self.assert_complete_data(f"damage={damage} of {pattern}")


class SingleNodeDamageTest(ThreeNodeDamageTest):
    node_count = 1

    def start_damaged_node(self, pattern: str, damage: str) -> None:
        """After a refusal, it continues with the intact files."""
        intact_directory = self.cluster.work_directory / f"intact-{len(self.reservation_ids)}"
        shutil.copytree(self.node.data_directory, intact_directory)
        self.apply_damage(pattern, damage)
        log_file = self.cluster.work_directory / "damaged.log"
        with log_file.open("wb") as log, subprocess.Popen(self.node.launch_command, stdout=log, stderr=log) as process:
            try:
                wait_until("the node exits or serves", lambda: process.poll() is not None or self.poll_leadership())
                if process.poll() is None:
                    self.assert_complete_data(f"damage={damage} of {pattern}")
                else:
                    self.assertIn("has no peer", log_file.read_text(), f"damage={damage} of {pattern}")
                    self.node.replace_data(intact_directory)
            finally:
                process.kill()
        start_processes([self.node])
