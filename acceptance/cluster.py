"""Starts a cluster through the command line, and controls its processes through cluster.json."""

import json
import os
import re
import select
import shutil
import signal
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import ClassVar

from acceptance.api import DomainClient
from acceptance.record import Fault, Record, record_fault
from acceptance.times import wait_until
from acceptance.topology import Json, Topology

LAUNCHER = Path(__file__).resolve().parent.parent / "bwbroker"
# Above the default --base-port, and below the ports of the product's temporary clusters.
PORT_RANGE = range(12_000, 20_000)
PORT_BLOCK_SIZE = 100


def run_command(*arguments: object) -> subprocess.CompletedProcess[str]:
    """Runs `bwbroker`. The result's stdout includes stderr."""
    command = [str(argument) for argument in (LAUNCHER, *arguments)]
    return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=900)


def reserve_port_block(resources: ExitStack) -> range:
    """Returns free ports. A listener on the port after them excludes concurrent runs until `resources` is closed."""
    for first_port in PORT_RANGE[::PORT_BLOCK_SIZE]:
        ports = range(first_port, first_port + PORT_BLOCK_SIZE - 1)
        try:
            with ExitStack() as lock:
                lock.enter_context(socket.create_server(("127.0.0.1", ports.stop)))
                for port in ports:
                    with socket.socket() as candidate:
                        candidate.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                        candidate.bind(("", port))
                resources.push(lock.pop_all())
                return ports
        except OSError:
            continue
    raise OSError(f"no block of {PORT_BLOCK_SIZE} free ports in PORT_RANGE={PORT_RANGE}")


class Node:
    def __init__(self, manifest: Json, domain: DomainClient, cluster_directory: Path, faults: list[Fault]) -> None:
        self._faults = faults
        self.id: str = manifest["id"]
        self.host: str = manifest["host"]
        self.url: str = manifest["url"]
        self.command: list[str] = manifest["command"]
        self.launch_command: list[str] = manifest.get("image_command", self.command)
        self.data_directory = Path(manifest["data_dir"])
        self.pid_file = Path(manifest["pid_file"])
        self.domain = domain
        self._cluster_directory = cluster_directory
        self._child: subprocess.Popen[bytes] | None = None

    def find_pid(self) -> int | None:
        """Returns the ID in `pid_file`, unless that process has exited or does not belong to this cluster."""
        try:
            pid = int(self.pid_file.read_text())
            return pid if bytes(self._cluster_directory) in Path(f"/proc/{pid}/cmdline").read_bytes() else None
        except (FileNotFoundError, ProcessLookupError):
            return None

    def read_cpu_s(self) -> float:
        user_ticks, system_ticks = Path(f"/proc/{self.find_pid()}/stat").read_text().rpartition(")")[2].split()[11:13]
        return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")

    def send_signal(self, signal_number: int) -> None:
        """Waits for the exit after SIGKILL and SIGTERM."""
        pid = self.find_pid()
        assert pid, f"node={self.id} is not running"
        descriptor = os.pidfd_open(pid)
        try:
            with record_fault(self._faults, {self.domain.id}):
                signal.pidfd_send_signal(descriptor, signal_number)
                if signal_number in (signal.SIGKILL, signal.SIGTERM):
                    assert select.select([descriptor], [], [], 60)[0], f"node={self.id} survived signal={signal_number}"
                    if self._child:
                        self._child.wait()
        finally:
            os.close(descriptor)

    def is_stopped(self) -> bool:
        """Returns whether every thread is stopped or has exited."""
        try:
            stats = [file.read_text() for file in Path(f"/proc/{self.find_pid()}/task").glob("*/stat")]
        except OSError:
            return False
        return all(stat.rpartition(") ")[2][0] in "TZX" for stat in stats)

    def start_process(self, command: list[str] | None = None) -> None:
        with (self._cluster_directory.parent / f"{self.id}.log").open("ab") as log:
            # In the caller's process group, a paused node would get SIGHUP when that group becomes orphaned.
            self._child = subprocess.Popen(
                command or self.launch_command, stdout=log, stderr=log, cwd="/", start_new_session=True
            )

    def wait_for_pid_file(self) -> None:
        wait_until(f"node={self.id} writes its pid_file", lambda: self._child and self.find_pid() == self._child.pid)

    def kill_process(self) -> None:
        if self.find_pid():
            self.send_signal(signal.SIGKILL)
        if self._child:
            self._child.kill()
            self._child.wait()

    def get_status(self) -> Json:
        """Returns an empty object if the node does not answer."""
        response = self.domain.send_once("GET", "/v1/status", None, url=self.url, timeout_s=2)
        return response.body if response.status == 200 else {}

    def replace_data(self, backup_directory: Path | None) -> None:
        """Empties `data_dir` if `backup_directory` is None."""
        shutil.rmtree(self.data_directory)
        if backup_directory:
            shutil.move(backup_directory, self.data_directory)
        else:
            self.data_directory.mkdir()


class Cluster:
    """Owns a temporary directory, a block of ports and the node processes, until `close`."""

    _open_clusters: ClassVar[list["Cluster"]] = []

    def __init__(self, topology: Topology, file_format: str = "json") -> None:
        self.resources = ExitStack()
        self._open_clusters.append(self)
        self.work_directory = Path(tempfile.mkdtemp(prefix="bwbroker-acceptance-")).resolve()
        self.keep_directory = False
        self.directory = self.work_directory / "cluster"
        self.ports = reserve_port_block(self.resources)
        self.topology_file = self.work_directory / f"topology.{file_format}"
        text = topology.format_yaml() if file_format == "yaml" else json.dumps(topology.create_document())
        self.topology_file.write_text(text)
        self.record = Record(topology)
        self.domains: dict[str, DomainClient] = {}
        self.nodes: list[Node] = []

    def run_up_command(self, preset: str = "") -> subprocess.CompletedProcess[str]:
        source = ("--preset", preset) if preset else ("--topology", self.topology_file)
        result = self.run_command("cluster", "up", *source, "--base-port", self.ports.start)
        manifest_file = self.directory / "cluster.json"
        if manifest_file.exists():
            for manifest in json.loads(manifest_file.read_text())["domains"]:
                if manifest["id"] in self.domains:
                    continue
                domain = self.domains[manifest["id"]] = DomainClient(
                    manifest, self.record.calls, self.record.feed_calls
                )
                self.resources.callback(domain.close)
                self.nodes += [Node(node, domain, self.directory, self.record.faults) for node in manifest["nodes"]]
        return result

    def start_nodes(self) -> None:
        result = self.run_up_command()
        assert result.returncode == 0, result.stdout

    def run_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return run_command(*arguments, "--dir", self.directory)

    def list_nodes(self, *domain_ids: str) -> list[Node]:
        return [node for node in self.nodes if node.domain.id in domain_ids]

    def find_leader(self, domain_id: str) -> Node:
        def poll_leader() -> Node | None:
            return next(
                (node for node in self.list_nodes(domain_id) if node.get_status().get("role") == "leader"), None
            )

        return wait_until(f"domain={domain_id} has a leader", poll_leader)

    def list_followers(self, domain_id: str) -> list[Node]:
        leader = self.find_leader(domain_id)
        return [node for node in self.list_nodes(domain_id) if node is not leader]

    def wait_until_ready(self) -> None:
        for node in self.nodes:
            wait_until(f"node={node.id} is ready", lambda: node.get_status().get("ready"))

    def close(self) -> None:
        self._open_clusters.remove(self)
        with self.resources:
            for node in self.nodes:
                node.kill_process()
            if not self.nodes and self.directory.exists():
                # An interrupted `cluster up` leaves the nodes that it has started.
                self.run_command("cluster", "down")
        missing_registrations = self._list_missing_registrations()
        assert not missing_registrations, f"NodeFeature lacks {missing_registrations}; see {self.work_directory}"
        if not self.keep_directory and os.environ.get("BWBROKER_KEEP_CLUSTERS") != "true":
            shutil.rmtree(self.work_directory)

    def _list_missing_registrations(self) -> set[bytes]:
        """A native image logs each use of reflection, JNI or a resource that its compilation did not expect."""
        pattern = re.compile(rb"Missing\w+RegistrationError: (.*?)\. To allow")
        log_files = [*self.work_directory.glob("*.log"), *self.directory.glob("domains/*/nodes/*/node.log")]
        return {match for file in log_files for match in pattern.findall(file.read_bytes())}

    @classmethod
    def close_all(cls) -> None:
        while cls._open_clusters:
            cls._open_clusters[-1].close()


def signal_nodes(nodes: list[Node], signal_number: int) -> None:
    """Waits for the effect of SIGSTOP: a node runs on until the kernel schedules the thread that takes it."""
    for node in nodes:
        node.send_signal(signal_number)
    if signal_number == signal.SIGSTOP:
        wait_until("the nodes have stopped", lambda: all(node.is_stopped() for node in nodes), interval_s=0.001)


@contextmanager
def pause_nodes(nodes: list[Node]) -> Iterator[None]:
    try:
        signal_nodes(nodes, signal.SIGSTOP)
        yield
    finally:
        signal_nodes(nodes, signal.SIGCONT)


def start_processes(nodes: list[Node]) -> None:
    for node in nodes:
        node.start_process()
    for node in nodes:
        node.wait_for_pid_file()
