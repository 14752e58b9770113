"""R2, R3, X18: a leader whose uplink has degraded is not replaced, although two healthy nodes are connected.

Steps, in one domain of three nodes, in a private network namespace (needs root, unshare, ip and tc):
1. Limit what the leader sends to the other nodes to --rate (5mbit). --control leaves this out.
2. For 25 s, eight clients book groups of 256 reservations, and another customer books single reservations.

Expected: the other two nodes take over, so no single reservation takes 5 s, and their median is below 0.5 s.

Cause: each part of a message restarts the followers' fetch timeout, and TransferProgress keeps the leader from
resigning, without any bound. HealthMonitor does not consider throughput.
"""

import argparse
import itertools
import os
import statistics
import subprocess
import sys
import threading
import time

from storage_cluster import Cluster, create_chain, run_main

REQUEST = {"source": "a1", "destination": "a2", "mbps": 1, "duration_s": 7200}


def enter_private_namespace():
    """Runs this script again in a new network namespace, unless it is already in one."""
    if not os.environ.get("IN_PRIVATE_NAMESPACE"):
        os.execvpe(
            "unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv], os.environ | {"IN_PRIVATE_NAMESPACE": "1"}
        )
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "up"], check=True)


def limit_uplink(host, rate):
    for command in (
        "qdisc add dev lo root handle 1: htb default 1",
        "class add dev lo parent 1: classid 1:1 htb rate 10gbit",
        f"class add dev lo parent 1: classid 1:10 htb rate {rate}",
        f"filter add dev lo parent 1: protocol ip u32 match ip src {host}/32 match ip dst 127.1.0.0/16 flowid 1:10",
    ):
        subprocess.run(["tc", *command.split()], check=True, capture_output=True)


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--rate", default="5mbit")
    arguments = parser.parse_args()
    enter_private_namespace()
    with Cluster(create_chain([3])) as cluster:
        cluster.start_nodes()
        domain = cluster.domains["a"]
        leader = domain.find_leader()
        if not arguments.control:
            limit_uplink(leader.host, arguments.rate)
        start_s, indexes, group_statuses, latencies_s = time.monotonic(), itertools.count(), [], []

        def book_groups():
            while time.monotonic() - start_s < 25:
                index = next(indexes)
                members = [REQUEST | {"request_id": f"r{index}-{member}"} for member in range(256)]
                group_statuses.append(
                    domain.send_until_final("PUT", f"/v1/groups/g{index}", "jelvane", {"reservations": members}).status
                )
                time.sleep(1)

        def report_failover():
            while not any(node.get_status().get("role") == "leader" for node in domain.nodes if node is not leader):
                time.sleep(0.2)
            print(f"another node leads after {time.monotonic() - start_s:.1f} s")

        threading.Thread(target=report_failover, daemon=True).start()
        for _ in range(8):
            threading.Thread(target=book_groups, daemon=True).start()
        while (sent_s := time.monotonic()) - start_s < 25:
            domain.send_until_final("PUT", f"/v1/reservations/s{next(indexes)}", "rival", REQUEST)
            latencies_s.append(time.monotonic() - sent_s)
            time.sleep(0.2)
        median_s = statistics.median(latencies_s)
        print(f"expected: median_s < 0.5 and max_s < 5; got: median_s={median_s:.2f} max_s={max(latencies_s):.2f}")
        print(
            f"confirmed_group_count={group_statuses.count(201)} first_leader={leader.id} last_leader={domain.find_leader().id}"
        )
        print(*[line[:200] for line in leader.read_log().splitlines()[-3:]], sep="\n")
        return 0 if median_s < 0.5 and max(latencies_s) < 5 else 1


if __name__ == "__main__":
    run_main(main)
