"""Impairs many labelled feeds that have no other route, kills the origin's leader, and ends the outage.

A second customer books throughout. It fails on an error, a dead node or a further election. Times are only reported.
"""

import argparse
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import partial
from secrets import token_hex

from acceptance.cluster import Cluster
from acceptance.operator_calls import declare_outage, read_event_page, withdraw_outage
from acceptance.second_customer import run_second_customer
from acceptance.times import DAY_S, wait_until
from acceptance.topologies import create_topology
from acceptance.topology import create_domain, create_link

TOPOLOGY = create_topology(
    [create_domain(name, 3 if name == "a" else 1, 1001, 333_337) for name in "abz"],
    [create_link("ab", "a", "b", "b", 1_000_000), create_link("bz", "b", "z", "b", 1_000_000)],
)
GROUP_SIZE = 50
SETTLE_S = 30


def book_group(cluster: Cluster, label_count: int, index: int) -> None:
    origin = cluster.domains["a"]
    body = {"source": "site-a", "destination": "site-z", "mbps": 1, "duration_s": DAY_S}
    members = [
        body | {"request_id": f"{index}-{member}", "labels": {f"n{n}": token_hex(128) for n in range(label_count)}}
        for member in range(GROUP_SIZE)
    ]
    send = partial(origin.send_request, "PUT", f"/v1/groups/{index}", origin.customer_tokens["jelvane"])
    while (response := send({"reservations": members})).status == 202:
        pass
    assert response.status == 201, response.body.get("refusal", response.text)


@contextmanager
def measure_step(cluster: Cluster, name: str, election_count: int = 0) -> Iterator[None]:
    with run_second_customer(cluster, "site-a", "site-b", {"a": election_count}) as setups:
        start_s = time.monotonic()
        yield
        elapsed_s = time.monotonic() - start_s
    assert all(node.find_pid() for node in cluster.nodes), "a node has stopped"
    latencies_ms = sorted(round(1000 * setup.latency_s) for setup in setups)
    p99_ms = latencies_ms[len(latencies_ms) * 99 // 100]
    print(f"{name} elapsed_s={elapsed_s:.1f} second_customer_p99_ms={p99_ms} slowest_ms={latencies_ms[-1]}", flush=True)


def wait_for_events(cluster: Cluster, event_type: str, count: int, after_seq: int) -> int:
    """Returns the seq of the last event that it has read."""
    while count > 0:
        events = wait_until(f"{count} events", partial(read_event_page, cluster.domains["a"], "jelvane", after_seq))
        after_seq = events[-1]["seq"]
        count -= sum(event["type"] == event_type for event in events)
    return after_seq


def run_benchmark() -> None:
    parser = argparse.ArgumentParser("bench-feeds", None, __doc__)
    parser.add_argument("--feeds", type=int, default=200_000, help=f"a multiple of {GROUP_SIZE} (%(default)s)")
    parser.add_argument("--labels", type=int, default=16, help="labels of 256 bytes on each feed (%(default)s)")
    options = parser.parse_args()
    with closing(Cluster(TOPOLOGY)) as cluster:
        cluster.start_nodes()
        cluster.keep_directory = True
        with measure_step(cluster, "book"), ThreadPoolExecutor(4) as executor:
            list(executor.map(partial(book_group, cluster, options.labels), range(options.feeds // GROUP_SIZE)))
        with measure_step(cluster, "impair"):
            outage, _ = declare_outage(cluster, "cut", "bz", time.time(), time.time() + DAY_S)
            seq = wait_for_events(cluster, "impaired", options.feeds, options.feeds)
        with measure_step(cluster, "failover", election_count=1):
            leader = cluster.find_leader("a")
            leader.kill_process()
            time.sleep(SETTLE_S)
            leader.start_process()
            cluster.wait_until_ready()
        with measure_step(cluster, "restore"):
            withdraw_outage(cluster, "cut", outage)
            wait_for_events(cluster, "restored", options.feeds, seq)
        cluster.keep_directory = False


if __name__ == "__main__":
    run_benchmark()
