"""Shows where the time of a kickoff goes: by phase of a setup, by thread of a node, and beside the hardware's limit.

The phases come from the generator's history and the times in the ledgers, which share this machine's clock and have
whole milliseconds. The threads' times come from /proc. It fails on an unconfirmed request; times are only reported.
"""

import argparse
import json
import mmap
import os
import socket
import subprocess
import time
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from statistics import mean, median

from acceptance.bench_recovery import FEDERATION_PORTS, back_up_domain, check_command, read_metric
from acceptance.cluster import LAUNCHER, Cluster, Node
from acceptance.times import wait_until
from acceptance.topology import Topology

PHASES = ("arrive", "hold", "vote", "commit", "complete")
REPLICATION_ROUND_COUNT = 3
PROBE_COUNT = 1000
BLOCK_BYTES = 4096
SAMPLE_INTERVAL_S = 0.05
MACHINE_SAMPLE_INTERVAL_S = 0.004
CLUSTER_WINDOW_MS = 100


@dataclass
class Setup:
    domain_ids: list[str]
    # The send, and the end of each of PHASES.
    times_ms: list[float]

    def get_latency_ms(self) -> float:
        return self.times_ms[-1] - self.times_ms[0]

    def list_durations_ms(self) -> list[float]:
        return [end - start for start, end in pairwise(self.times_ms)]


@dataclass
class MachineSample:
    time_ms: float
    # The columns of the line `cpu` in /proc/stat.
    cpu_ticks: list[int]
    runnable_count: int
    disk_wait_count: int


def format_percentiles(values: list[float], *percents: int) -> str:
    ordered = sorted(values)
    return "/".join(f"{ordered[min(len(ordered) - 1, len(ordered) * percent // 100)]:.1f}" for percent in percents)


def measure_sync_ms(directory: Path) -> float:
    """Returns the median time of a direct, synchronous overwrite of one block."""
    descriptor = os.open(directory / "probe", os.O_CREAT | os.O_WRONLY | os.O_DIRECT | os.O_DSYNC)
    block, durations_ms = mmap.mmap(-1, BLOCK_BYTES), []
    for _ in range(PROBE_COUNT):
        start_s = time.perf_counter()
        os.pwrite(descriptor, block, 0)
        durations_ms.append(1000 * (time.perf_counter() - start_s))
    os.close(descriptor)
    return median(durations_ms)


def measure_round_trip_ms() -> float:
    """Returns the median round trip of one byte between two processes, over TCP on loopback."""
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as client:
        echo, _ = server.accept()
        if (child_pid := os.fork()) == 0:
            for _ in range(PROBE_COUNT):
                echo.send(echo.recv(1))
            os._exit(0)
        durations_ms = []
        for _ in range(PROBE_COUNT):
            start_s = time.perf_counter()
            client.send(b"x")
            client.recv(1)
            durations_ms.append(1000 * (time.perf_counter() - start_s))
        os.waitpid(child_pid, 0)
        echo.close()
    return median(durations_ms)


def read_thread_times_s(task: Path) -> Counter[str]:
    """The kernel samples the split between user and system time, but measures their sum and the wait for a core."""
    fields = (task / "stat").read_text().rpartition(")")[2].split()
    run_s, queue_s = (int(field) / 1e9 for field in (task / "schedstat").read_text().split()[:2])
    ticks_per_s = os.sysconf("SC_CLK_TCK")
    times_s = {"run": run_s, "kernel": int(fields[12]) / ticks_per_s, "queue": queue_s}
    return Counter(times_s)


def print_threads(nodes: list[Node], hub: Node, duration_s: float) -> None:
    """Prints the mean share of `duration_s` that each kind of thread runs, waits for a core, or waits for the disk."""
    tasks_by_kind = defaultdict(list)
    for node in nodes:
        role = node.get_status()["role"]
        names = {task: (task / "comm").read_text().strip() for task in Path(f"/proc/{node.find_pid()}/task").iterdir()}
        for name in ("state", "log-writer") if role == "leader" else ("state",):
            # A thread inherits its name if a library starts it. Thread IDs can wrap around, so compare run times.
            if candidates := [task for task in names if names[task] == name]:
                task = max(candidates, key=lambda candidate: read_thread_times_s(candidate)["run"])
                tasks_by_kind[f"{role} {name}"].append(task)
                if node is hub:
                    tasks_by_kind[f"hub {name}"].append(task)
    tasks = {task for group in tasks_by_kind.values() for task in group}
    initial_times_s = {task: read_thread_times_s(task) for task in tasks}
    start_s, sample_count, disk_counts = time.monotonic(), 0, Counter[Path]()
    while time.monotonic() - start_s < duration_s:
        sample_count += 1
        disk_counts.update(task for task in tasks if (task / "stat").read_text().rpartition(") ")[2][0] == "D")
        time.sleep(SAMPLE_INTERVAL_S)
    times_s = {task: read_thread_times_s(task) - initial_times_s[task] for task in tasks}
    elapsed_s = time.monotonic() - start_s
    print("threads: count, % user/kernel/core wait/disk/idle")
    for kind, group in sorted(tasks_by_kind.items()):
        run, kernel, queue = (
            mean(times_s[task][name] for task in group) / elapsed_s for name in ("run", "kernel", "queue")
        )
        disk = mean(disk_counts[task] for task in group) / sample_count
        shares = (run - kernel, kernel, queue, disk, 1 - run - queue - disk)
        print(f" {kind}: {len(group)}, " + "/".join(f"{100 * share:.1f}" for share in shares))


def sample_machine(is_done: Callable[[], bool]) -> list[MachineSample]:
    samples = []
    while not is_done():
        rows = dict(line.split(maxsplit=1) for line in Path("/proc/stat").read_text().splitlines())
        cpu_ticks = [int(field) for field in rows["cpu"].split()]
        thread_counts = int(rows["procs_running"]), int(rows["procs_blocked"])
        samples.append(MachineSample(1000 * time.time(), cpu_ticks, *thread_counts))
        time.sleep(MACHINE_SAMPLE_INTERVAL_S)
    return samples


def print_machine(samples: list[MachineSample], setups: list[Setup]) -> None:
    """Prints the use of all cores during the burst, and the mean thread counts while a setup is open."""
    sample_times_ms = [sample.time_ms for sample in samples]

    def list_samples(start_ms: float, end_ms: float) -> list[MachineSample]:
        return samples[bisect(sample_times_ms, start_ms) : bisect(sample_times_ms, end_ms)]

    burst = list_samples(min(setup.times_ms[0] for setup in setups), max(map(get_end_ms, setups)))
    ticks = [last - first for first, last in zip(burst[0].cpu_ticks, burst[-1].cpu_ticks)][:8]
    user, nice, system, idle, disk, irq, softirq, steal = (100 * count / sum(ticks) for count in ticks)
    shares = (user + nice, system + irq + softirq, disk, idle, steal)
    print("cores: % user/kernel/idle with disk wait/idle/steal " + "/".join(f"{share:.1f}" for share in shares))
    for name, group in (("all", setups), ("slowest 1%", list_slowest(setups))):
        concurrent = [sample for setup in group for sample in list_samples(setup.times_ms[0], get_end_ms(setup))]
        runnable_count = mean(sample.runnable_count for sample in concurrent)
        disk_wait_count = mean(sample.disk_wait_count for sample in concurrent)
        print(f" threads during {name}: runnable {runnable_count:.1f}, in disk wait {disk_wait_count:.1f}")


def read_record_times_ms(cluster: Cluster) -> dict[tuple[str, ...], int]:
    """Returns the time of the last record, by its kind, domain and reservation."""
    for domain_id in cluster.domains:
        back_up_domain(cluster, domain_id)
    library = LAUNCHER.parent / "lab/target/dist/lib"
    script = 'source "$0/find-java.sh"; export_java_home java; exec "$JAVA_HOME/bin/java" "$@"'
    flags = (f"-Djava.library.path={library}/native", "--enable-native-access=ALL-UNNAMED")
    program = ("-cp", f"{library}/bwbroker-lab.jar", "io.bwbroker.lab.bench.LedgerTimes", *cluster.domains)
    command = ["bash", "-c", script, str(library), *flags, *program]
    lines = subprocess.run(command, cwd=cluster.work_directory, capture_output=True, text=True, check=True).stdout
    return {tuple(fields[:-1]): int(fields[-1]) for fields in map(str.split, lines.splitlines())}


def read_setups(cluster: Cluster, history_file: Path) -> list[Setup]:
    times_ms = read_record_times_ms(cluster)
    setups = []
    for answer in map(json.loads, history_file.read_text().splitlines()[1:]):
        assert answer["status"] == 201, answer
        domain_ids = [hop["domain"] for hop in answer["response"]["hops"]]
        ends = [(domain_id, answer["reservation_id"]) for domain_id in (domain_ids[0], domain_ids[-1])]
        # A record's time is rounded down.
        record_times_ms = [times_ms[(kind, *end)] + 0.5 for kind in ("decision", "charge") for end in ends]
        setups.append(Setup(domain_ids, [answer["sent_us"] / 1000, *record_times_ms, answer["received_us"] / 1000]))
    return setups


def list_slowest(setups: list[Setup]) -> list[Setup]:
    """Returns the slowest 1%."""
    return sorted(setups, key=Setup.get_latency_ms)[-max(1, len(setups) // 100) :]


def print_phases(setups: list[Setup]) -> None:
    slowest = list_slowest(setups)
    last_send_ms = max(setup.times_ms[0] for setup in setups)
    print(f"latency p50/90/99/max: {format_percentiles([s.get_latency_ms() for s in setups], 50, 90, 99, 100)}")
    print(
        "phase: ms p50/90/99; mean; mean of slowest 1%; ms after the last send until 50/90/100% of the origins end it"
    )
    for index, phase in enumerate(PHASES):
        durations_ms = [setup.list_durations_ms()[index] for setup in setups]
        ends_ms = {s.domain_ids[0]: s.times_ms[index + 1] - last_send_ms for s in sorted(setups, key=get_end_ms)}
        print(
            f" {phase}: {format_percentiles(durations_ms, 50, 90, 99)}; {mean(durations_ms):.1f};"
            f" {mean(setup.list_durations_ms()[index] for setup in slowest):.1f};"
            f" {format_percentiles(list(ends_ms.values()), 50, 90, 100)}"
        )
    all_counts, slow_counts = (Counter(d for setup in group for d in setup.domain_ids) for group in (setups, slowest))
    domain_id = max(slow_counts, key=lambda d: slow_counts[d] / len(slowest) - all_counts[d] / len(setups))
    windows = Counter(setup.times_ms[0] // CLUSTER_WINDOW_MS for setup in slowest).most_common(3)
    print(
        f"slowest 1% (all): domains {slow_counts.total() / len(slowest):.2f} ({all_counts.total() / len(setups):.2f});"
        f" via {domain_id} {slow_counts[domain_id] / len(slowest):.0%} ({all_counts[domain_id] / len(setups):.0%});"
        f" in 3 windows of {CLUSTER_WINDOW_MS} ms {sum(count for _, count in windows) / len(slowest):.0%}"
    )


def get_end_ms(setup: Setup) -> float:
    return setup.times_ms[-1]


def run_benchmark(cluster: Cluster, options: argparse.Namespace) -> None:
    sync_ms, round_trip_ms = measure_sync_ms(cluster.work_directory), measure_round_trip_ms()
    cluster.ports = FEDERATION_PORTS
    result = cluster.run_up_command(options.preset)
    assert result.returncode == 0, result.stdout
    # This burst absorbs the work that the preload leaves in the background.
    check_command(cluster, "bench", "--preload", options.preload, "--rate", options.rate, "--duration", 4)
    leaders = [cluster.find_leader(domain_id) for domain_id in cluster.domains]
    hub = max(leaders, key=lambda leader: read_metric(leader, "charges_total"))
    history_file = cluster.work_directory / "history"
    arguments = ("--rate", options.rate, "--duration", options.duration, "--seed", 2, "--separate-windows")
    started_count = read_metric(hub, "charges_total") + options.rate // 10
    with ThreadPoolExecutor() as executor:
        report = executor.submit(check_command, cluster, "bench", *arguments, "--history", history_file)
        samples = executor.submit(sample_machine, report.done)
        wait_until("the kickoff has begun", lambda: bool(read_metric(hub, "charges_total") > started_count))
        print_threads(cluster.nodes, hub, 0.7 * options.duration)
        print(*(line for line in report.result().splitlines() if line.startswith("rate=")))
    setups = read_setups(cluster, history_file)
    print_phases(setups)
    print_machine(samples.result(), setups)
    hop_count = mean(len(setup.domain_ids) - 1 for setup in setups)
    limit_ms = REPLICATION_ROUND_COUNT * (sync_ms + round_trip_ms) + (2 * hop_count + 1) * round_trip_ms
    print(f"sync_ms={sync_ms:.3f} round_trip_ms={round_trip_ms:.3f} limit_ms={limit_ms:.2f} hub={hub.domain.id}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--preset", default="jelvane", help="(%(default)s)")
    parser.add_argument("--preload", type=int, default=68_000, help="reservations before the two bursts (%(default)s)")
    parser.add_argument("--rate", type=int, default=3000, help="setups per second (%(default)s)")
    parser.add_argument("--duration", type=int, default=15, help="seconds of the measured burst (%(default)s)")
    options = parser.parse_args()
    cluster = Cluster(Topology([], [], []))
    try:
        run_benchmark(cluster, options)
    finally:
        cluster.close()


if __name__ == "__main__":
    main()
