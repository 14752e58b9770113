"""Runs bulk operations on a chain of three carriers while a second customer books, and reports their times.

  terminations  300 terminations at once, with retries
  flapping      an outage of every feed is declared and withdrawn once a second, 30 times
  outage        an outage of every feed, until each is impaired
  failover      the leader of each carrier is killed in turn
  group-race    400 groups of six from both ends race for 20 Gbps
  write-off     the last carrier is killed and written off, until every feed is terminated; it must be the last case

It fails on an error, a wrong answer, or an election that no case has caused. Times are only reported.
"""

import argparse
import random
import time
import uuid
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from signal import SIGKILL

from acceptance.api import Response
from acceptance.cluster import Cluster, signal_nodes
from acceptance.operator_calls import call_operator, read_event_page
from acceptance.second_customer import run_second_customer
from acceptance.times import DAY_S, format_time, wait_until
from acceptance.topology import Json, Topology, create_domain, create_link, create_site

UNLIMITED_MBPS = 10**11
RACE_MBPS = 20_000
TOPOLOGY = Topology(
    [create_domain(name, 3, 1001, 333_337) for name in "abz"],
    [create_link("ab", "a", "b", "b", UNLIMITED_MBPS), create_link("bz", "b", "z", "b", UNLIMITED_MBPS)],
    [
        *(create_site(site, domain, UNLIMITED_MBPS) for site, domain in (("stadium-1", "a"), ("studio-1", "z"))),
        *(create_site(f"site-{name}", name) for name in "abz"),
    ],
)


class BulkBenchmark:
    def __init__(self, cluster: Cluster, feed_count: int) -> None:
        self.cluster = cluster
        self.origin, self.transit = cluster.domains["a"], cluster.domains["b"]
        for booked_count in range(0, feed_count, 100_000):
            preload_count = min(100_000, feed_count - booked_count)
            result = cluster.run_command(
                "bench", "--customer", "jelvane", "--preload", preload_count, "--rate", 1, "--duration", 1
            )
            assert result.returncode == 0, result.stdout
        self.live_ids = {line["reservation_id"] for line in self.transit.read_listing("allocations")}
        self.event_seq = 0
        self.count_new_events("")

    def count_new_events(self, event_type: str) -> int:
        count = 0
        while events := read_event_page(self.origin, "jelvane", self.event_seq):
            self.event_seq = events[-1]["seq"]
            count += sum(event["type"] == event_type for event in events)
            if len(events) < 1000:
                break
        return count

    def wait_for_events(self, event_type: str) -> None:
        """Waits for one for each feed. Each poll must find more of them before its timeout."""
        count = 0
        while count < len(self.live_ids):
            time.sleep(0.2)
            count += wait_until(f"more than {count} feeds are {event_type}", lambda: self.count_new_events(event_type))

    def post_until_final(self, path: str, body: Json) -> Response:
        while (response := call_operator(self.transit, "POST", path, body)).status == 202:
            pass
        return response

    def declare_outage(self) -> None:
        body = {"link": "bz", "start": format_time(time.time()), "end": format_time(time.time() + DAY_S)}
        response = call_operator(self.transit, "PUT", "outages/cut", body)
        assert response.text.count('"reservation_id"') == len(self.live_ids), response.text[:200]

    def run_terminations(self) -> str:
        ids = random.sample(sorted(self.live_ids), 300)
        with ThreadPoolExecutor(len(ids)) as executor:
            bodies = [{"reservation_id": reservation_id, "reason": "unpaid"} for reservation_id in ids]
            statuses = Counter(r.status for r in executor.map(self.post_until_final, ["terminations"] * 300, bodies))
        assert statuses == {200: len(ids)}, statuses
        self.live_ids.difference_update(ids)
        return ""

    def run_flapping(self) -> str:
        for _ in range(30):
            start_s = time.monotonic()
            self.declare_outage()
            assert call_operator(self.transit, "DELETE", "outages/cut").status == 200
            time.sleep(max(0, start_s + 1 - time.monotonic()))
        return ""

    def run_outage(self) -> str:
        start_s = time.monotonic()
        self.declare_outage()
        answer_s = time.monotonic() - start_s
        self.wait_for_events("impaired")
        return f"answer_s={answer_s:.2f}"

    def run_failover(self) -> str:
        for domain_id in "abz":
            leader = self.cluster.find_leader(domain_id)
            leader.kill_process()
            time.sleep(5)
            leader.start_process()
            self.cluster.wait_until_ready()
        return ""

    def run_group_race(self) -> str:
        start_s = time.time() + random.randrange(10, 500) * DAY_S
        interval = {"start": format_time(start_s), "end": format_time(start_s + 3600)}
        window = interval | {"link": "bz", "capacity_mbps": RACE_MBPS}
        assert call_operator(self.transit, "PUT", "maintenance/race", window).status == 200

        def book_group(index: int) -> tuple[int, Response, float]:
            group_id = uuid.uuid4().hex
            ends = ("a", "z") if index % 2 else ("z", "a")
            body = interval | {"source": f"site-{ends[0]}", "destination": f"site-{ends[1]}"}
            sizes_mbps = [1000 * random.randint(2, 4) for _ in range(6)]
            members = {f"{group_id}-{member}": body | {"mbps": mbps} for member, mbps in enumerate(sizes_mbps)}
            origin = self.cluster.domains[ends[0]]
            # A long poll opens the connection, so that the race does not time 400 handshakes.
            read_event_page(origin, "blocked", 0, 3)
            time.sleep(max(0, race_s - time.monotonic()))
            return sum(sizes_mbps), origin.put_group_until_final(group_id, members), time.monotonic() - race_s

        race_s = time.monotonic() + 8
        with ThreadPoolExecutor(400) as executor:
            results = list(executor.map(book_group, range(400)))
        free_mbps = RACE_MBPS - sum(mbps for mbps, response, _ in results if response.status == 201)
        for mbps, response, _ in results:
            assert response.status == 201 or (
                response.body["refusal"]["reason"] == "capacity" and mbps > free_mbps >= 0
            ), response
        return f"last_answer_s={max(result[2] for result in results):.2f}"

    def run_write_off(self) -> str:
        self.count_new_events("")
        signal_nodes(self.cluster.list_nodes("z"), SIGKILL)
        time.sleep(1)
        response = self.post_until_final("write-offs", {"neighbour": "z", "reason": "insolvent"})
        assert response.status == 200, response
        self.wait_for_events("terminated")
        return ""

    def run_case(self, name: str) -> None:
        run: Callable[[], str] = getattr(self, "run_" + name.replace("-", "_"))
        elections = dict.fromkeys("abz", 1) if name == "failover" else None
        with run_second_customer(self.cluster, "site-a", "site-b", elections) as setups:
            start_s = time.monotonic()
            detail = run()
            elapsed_s = time.monotonic() - start_s
        latencies_ms = sorted(round(1000 * setup.latency_s) for setup in setups)
        print(
            f"{name} feeds={len(self.live_ids)} elapsed_s={elapsed_s:.1f} {detail}",
            f"second_customer_p99_ms={latencies_ms[len(latencies_ms) * 99 // 100]} slowest_ms={latencies_ms[-1]}",
            flush=True,
        )


def run_benchmark() -> None:
    parser = argparse.ArgumentParser("bench-bulk", None, __doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument(
        "cases", nargs="+", choices=("terminations", "flapping", "outage", "failover", "group-race", "write-off")
    )
    parser.add_argument("--feeds", type=int, default=80_000, help="feeds across the chain (%(default)s)")
    options = parser.parse_args()
    with closing(Cluster(TOPOLOGY)) as cluster:
        cluster.start_nodes()
        cluster.keep_directory = True
        benchmark = BulkBenchmark(cluster, options.feeds)
        for name in options.cases:
            benchmark.run_case(name)
        cluster.keep_directory = False


if __name__ == "__main__":
    run_benchmark()
