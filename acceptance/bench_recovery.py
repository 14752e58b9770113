"""Restores domains from backups that precede their feeds. It fails if anything is lost; times are only reported."""

import argparse
import re
import time
from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGKILL, SIGSTOP
from uuid import uuid4

from acceptance.cluster import Cluster, Node, signal_nodes, start_processes
from acceptance.operator_calls import call_operator
from acceptance.times import wait_until
from acceptance.topology import Topology, create_domain, create_link, create_site

CAPACITY_MBPS = 1_000_000_000
CHAIN = Topology(
    [create_domain(domain_id, 3, 1000, 1000) for domain_id in "abc"],
    [create_link(f"{a}-{b}", a, b, b, CAPACITY_MBPS) for a, b in (("a", "b"), ("b", "c"))],
    [create_site("stadium-1", "a", CAPACITY_MBPS), create_site("studio-1", "c", CAPACITY_MBPS)],
)
BRANCHED_CHAIN = Topology(
    [*CHAIN.domains, create_domain("d", 1, 1000, 1000)],
    [*CHAIN.links, create_link("b-d", "b", "d", "d", CAPACITY_MBPS)],
    [*CHAIN.sites, create_site("office-1", "d", CAPACITY_MBPS)],
)
RECOVERY_TIMEOUT_S = 600
FEDERATION_PORTS = range(16_400, 17_000)


def check_command(cluster: Cluster, *arguments: object) -> str:
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, result.stdout
    return result.stdout


def read_metric(node: Node, name: str) -> int:
    text = node.domain.send_request("GET", "/metrics", None, url=node.url).text
    return int(float(re.findall(rf"^bwbroker_{name} (\S+)", text, re.MULTILINE)[0]))


def back_up_domain(cluster: Cluster, domain_id: str) -> None:
    (cluster.work_directory / domain_id).write_text(call_operator(cluster.domains[domain_id], "GET", "backup").text)


def restore_domain(cluster: Cluster, domain_id: str, kills_leader: bool = False) -> int:
    """Returns the number of charges once the domain serves. Times count from its first election."""
    nodes = cluster.list_nodes(domain_id)
    lost_count = read_metric(cluster.find_leader(domain_id), "charges_total") if kills_leader else 0
    signal_nodes(nodes, SIGKILL)
    options = ("--replace-data", "--keep-admitting", "--domain", domain_id)
    check_command(cluster, "carrier", "restore", cluster.work_directory / domain_id, *options)
    start_processes(nodes)
    leader = cluster.find_leader(domain_id)
    start_s, first_term = time.monotonic(), leader.get_status()["term"]
    if kills_leader:
        wait_until(
            "half is recovered", lambda: read_metric(leader, "charges_total") > lost_count / 2, RECOVERY_TIMEOUT_S
        )
        leader.kill_process()
        start_processes([leader])

    def is_serving() -> bool:
        report = call_operator(cluster.domains[domain_id], "GET", "recovery").body
        assert not report["conflicts"], report
        return bool(report["state"] == "serving")

    wait_until(f"domain={domain_id} serves", is_serving, RECOVERY_TIMEOUT_S)
    leader = cluster.find_leader(domain_id)
    charge_count = read_metric(leader, "charges_total")
    print(
        f"domain={domain_id} charge_count={charge_count} recovery_s={time.monotonic() - start_s:.1f}",
        f"election_count={leader.get_status()['term'] - first_term}",
        f"resident_mib={read_metric(leader, 'process_resident_bytes') >> 20}",
        flush=True,
    )
    return charge_count


def run_load(cluster: Cluster, name: str, *options: object) -> str:
    return check_command(
        cluster, "bench", "--customer", "jelvane", "--history", cluster.work_directory / name, *options
    )


def run_audit(cluster: Cluster, *history_names: str) -> None:
    print(check_command(cluster, "audit", *(f"--history={cluster.work_directory / name}" for name in history_names)))


def run_chain(cluster: Cluster, feed_count: int, history_count: int, restore_count: int, kills_leader: bool) -> None:
    cluster.start_nodes()
    if history_count:
        run_load(cluster, "history", "--preload", history_count, "--duration", 0, "--scale", 0.1, "--seed", 2)
    back_up_domain(cluster, "a")
    run_load(cluster, "preload", "--preload", feed_count, "--duration", 0, "--scale", 0.1)
    expected_count = history_count + feed_count
    for _ in range(restore_count):
        neighbour = cluster.find_leader("b")
        start_cpu_s = neighbour.read_cpu_s()
        charge_count = restore_domain(cluster, "a", kills_leader)
        print(f"neighbour_cpu_s={neighbour.read_cpu_s() - start_cpu_s:.2f}", flush=True)
        assert charge_count == expected_count, f"charge_count={charge_count}, expected {expected_count}"
    run_audit(cluster, "preload")


def run_groups(cluster: Cluster, feed_count: int, restore_count: int) -> None:
    """Restores the origin while it negotiates groups and plain setups, and reports when the last hold of those ends."""
    cluster.start_nodes()
    back_up_domain(cluster, "a")
    run_load(cluster, "preload", "--preload", feed_count, "--duration", 0, "--scale", 0.1)
    body = {"source": "stadium-1", "mbps": 1, "duration_s": 3600}

    def put_group(url: str) -> int:
        members = {f"member-{uuid4().hex}": body | {"destination": site} for site in ("studio-1", "office-1")}
        return cluster.domains["a"].put_group_once(uuid4().hex, members, url=url).status

    for seed in range(2, 2 + restore_count):
        urls = [cluster.find_leader("a").url] * 16
        with ThreadPoolExecutor(max_workers=20) as executor:
            options = ("--rate", 1000, "--duration", 15, "--scale", 0.1, "--seed", seed)
            executor.submit(cluster.run_command, "bench", "--customer", "jelvane", *options)
            time.sleep(8)
            assert set(executor.map(put_group, urls)) == {201}
            # The groups stay undecided, while the plain setups commit.
            signal_nodes(cluster.list_nodes("d"), SIGSTOP)
            executor.map(put_group, urls)
            time.sleep(1)
            recovery = executor.submit(restore_domain, cluster, "a")
            wait_until("the origin has stopped", lambda: not any(node.find_pid() for node in cluster.list_nodes("a")))
            signal_nodes(cluster.list_nodes("d"), SIGCONT)
            held_ids = list_held_ids(cluster)
            cluster.find_leader("a")
            start_s = time.monotonic()
            wait_until("the holds have ended", lambda: not held_ids & list_held_ids(cluster), RECOVERY_TIMEOUT_S)
            holds_s, member_count = time.monotonic() - start_s, sum("/member-" in held_id for held_id in held_ids)
            print(f"held_count={len(held_ids)} member_count={member_count} holds_s={holds_s:.1f}", flush=True)
            recovery.result()
    run_audit(cluster, "preload")


def list_held_ids(cluster: Cluster) -> set[str]:
    return {hold["reservation_id"] for domain_id in "bc" for hold in cluster.domains[domain_id].read_listing("holds")}


def run_kickoff(cluster: Cluster, feed_count: int) -> None:
    """Restores the busiest origin during one kickoff, and the domain with the most charges during the next."""
    cluster.ports = FEDERATION_PORTS
    result = cluster.run_up_command("jelvane")
    assert result.returncode == 0, result.stdout
    for domain_id in cluster.domains:
        back_up_domain(cluster, domain_id)
    run_load(cluster, "preload", "--preload", feed_count, "--duration", 0)
    leaders = [cluster.find_leader(domain_id) for domain_id in cluster.domains]
    metric_names = {"origin": r'setups_total\{outcome="confirmed".*\}', "hub": "charges_total"}
    targets = {role: max(leaders, key=lambda node: read_metric(node, name)) for role, name in metric_names.items()}
    for seed, (role, node) in enumerate(targets.items(), start=2):
        leader = cluster.find_leader(node.domain.id)
        charge_count = read_metric(leader, "charges_total")
        with ThreadPoolExecutor() as executor:
            kickoff = executor.submit(run_load, cluster, role, "--separate-windows", "--seed", seed)
            wait_until("the kickoff has begun", lambda: read_metric(leader, "charges_total") > charge_count + 500)
            restore_domain(cluster, node.domain.id)
            print(role, *re.findall(r"^rate=.*", kickoff.result(), re.MULTILINE), flush=True)
    run_audit(cluster, "preload", *targets)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--feeds", type=int, default=80_000, help="the feeds to book (default: %(default)s)")
    parser.add_argument(
        "--restores", type=int, default=1, help="how often to restore the origin of a three-domain chain"
    )
    parser.add_argument("--history", type=int, default=0, help="the feeds to book on the chain before the backup")
    parser.add_argument("--failover", action="store_true", help="kill the chain's recovering leader halfway")
    parser.add_argument(
        "--kickoff", action="store_true", help="use the full federation, under load, instead of the chain"
    )
    parser.add_argument("--groups", action="store_true", help="restore under load, and time the holds of lost groups")
    arguments = parser.parse_args()
    cluster = Cluster(BRANCHED_CHAIN if arguments.groups else CHAIN)
    cluster.keep_directory = True
    print(f"work_directory={cluster.work_directory}, which a failure keeps", flush=True)
    try:
        if arguments.kickoff:
            run_kickoff(cluster, arguments.feeds)
        elif arguments.groups:
            run_groups(cluster, arguments.feeds, arguments.restores)
        else:
            run_chain(cluster, arguments.feeds, arguments.history, arguments.restores, arguments.failover)
        cluster.keep_directory = False
    finally:
        cluster.close()


if __name__ == "__main__":
    main()
