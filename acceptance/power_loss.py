"""Discards the unsynced writes of all nodes at once, under load. It mounts a loop device, so it runs only if named.

    scripts/check-acceptance acceptance.power_loss

The nodes use buffered I/O, since a direct write would survive without its sync.
"""

import fcntl
import os
import struct
import subprocess
import sys
from signal import SIGKILL, SIGSTOP
from unittest import mock
from pathlib import Path

from acceptance import test_change_faults
from acceptance.case import FaultTestCase
from acceptance.change_workload import ChangeWorkload
from acceptance.cluster import Cluster, signal_nodes, start_processes

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
LOOP_DEVICE_MAJOR = 7
# Each checkpoint deletes the log before the previous one, so the store soon has the only copy of a charge.
NODE_OPTIONS = "-Dbwbroker.checkpointIntervalEntries=200"


class PowerLossTest(FaultTestCase):
    topology = test_change_faults.TOPOLOGY

    def setUp(self) -> None:
        self.cluster = Cluster(self.topology)
        self.addCleanup(self.cluster.close)
        self.image_file = self.cluster.work_directory / "disk.img"
        self.mount_point = self.cluster.work_directory / "disk"
        self.mount_point.mkdir()
        subprocess.run(["mkfs.ext4", "-q", self.image_file, "4G"], check=True, capture_output=True)
        self.mount_disk()
        self.cluster.resources.callback(self.unmount_disk)
        self.library_file = self.cluster.work_directory / "buffered_io.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", self.library_file, Path(__file__).with_name("buffered_io.c")], check=True
        )
        with mock.patch.dict(os.environ, BWBROKER_NODE_OPTS=NODE_OPTIONS):
            options = ("--topology", self.cluster.topology_file, "--base-port", self.cluster.ports.start)
            result = self.cluster.run_command("cluster", "init", *options, "--data-root", self.mount_point)
            self.assertEqual(result.returncode, 0, result.stdout)
            self.cluster.start_nodes()
        self.workload = ChangeWorkload(self.cluster)

    def mount_disk(self) -> None:
        subprocess.run(["mount", "-o", "loop", self.image_file, self.mount_point], check=True)

    def unmount_disk(self) -> None:
        subprocess.run(["umount", self.mount_point], check=True)

    def restart_with_buffered_io(self, **environment: str) -> None:
        for node in self.cluster.nodes:
            node.kill_process()
        with mock.patch.dict(os.environ, environment, LD_PRELOAD=str(self.library_file)):
            start_processes(self.cluster.nodes)

    def discard_unsynced_writes(self) -> None:
        # signal_nodes would wait for the syncs in progress, which the power loss must interrupt.
        for node in self.cluster.nodes:
            node.send_signal(SIGSTOP)
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        try:
            # On any other file system, the shutdown would stop the machine's own disk.
            self.assertTrue(self.mount_point.is_mount())
            self.assertEqual(os.major(os.fstat(descriptor).st_dev), LOOP_DEVICE_MAJOR)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)
        signal_nodes(self.cluster.nodes, SIGKILL)
        self.unmount_disk()
        self.mount_disk()

    def run_power_losses(self, loss_count: int, **environment: str) -> None:
        self.restart_with_buffered_io(**environment)
        with self.run_workload():
            for _ in range(loss_count):
                self.cluster.wait_until_ready()
                self.workload.wait_for_confirmations(300)
                self.discard_unsynced_writes()
                self.restart_with_buffered_io()

    def test_promises_hold(self) -> None:
        self.run_power_losses(5)
        for command in ("audit", "reconcile"):
            result = self.cluster.run_command(command)
            self.assertEqual(result.returncode, 0, result.stdout)

    def test_control_without_syncs_fails(self) -> None:
        with self.assertRaises((AssertionError, TimeoutError)) as failure:
            self.run_power_losses(1, DROP_SYNCS="1")
        print(str(failure.exception)[:600], end=" ", file=sys.stderr)
        self.cluster.keep_directory = False
