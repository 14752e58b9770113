"""Compares the prices in histories of `bwbroker bench` with the cheapest shortest routes, for scripts/bench-routes.

Usage: python3 -m acceptance.bench_routes TOPOLOGY PRELOAD_HISTORY BURST_HISTORY
All feeds must overlap in time, and the topology must have only flat rates and two-way links, as the presets do.
"""

import heapq
import json
import sys
from collections import defaultdict
from collections.abc import Callable
from datetime import datetime
from pathlib import Path

from acceptance.topology import Json


class Network:
    """The prices of a topology file, and the capacity that is free on each link."""

    def __init__(self, topology: Json) -> None:
        self.domains = {domain["id"]: domain for domain in topology["domains"]}
        self.free_mbps = {link["id"]: link["capacity_mbps"] for link in topology["links"]}
        self.links_by_border: dict[str, dict[str, list[str]]] = defaultdict(lambda: defaultdict(list))
        for link in topology["links"]:
            self.links_by_border[link["a"]][link["b"]].append(link["id"])
            self.links_by_border[link["b"]][link["a"]].append(link["id"])

    def book_feed(self, feed: Json) -> None:
        for link_id in feed["path"]:
            self.free_mbps[link_id] -= feed["mbps"]

    def compute_best_price(self, feed: Json, needs_capacity: bool) -> int:
        """Returns the least price among the routes with the fewest domains, or the feed's own if none has capacity."""
        origin, destination = feed["hops"][0]["domain"], feed["hops"][-1]["domain"]
        compute_price = self.create_price_function(feed)
        queue: list[tuple[int, int, str]] = [(0, compute_price(origin), origin)]
        settled = set()
        while queue:
            length, price_micros, domain = heapq.heappop(queue)
            if domain == destination:
                return price_micros
            if domain in settled:
                continue
            settled.add(domain)
            for neighbour, link_ids in self.links_by_border[domain].items():
                if (
                    neighbour not in settled
                    and origin not in self.domains[neighbour].get("admission", {}).get("denied_origins", [])
                    and (not needs_capacity or any(self.free_mbps[link_id] >= feed["mbps"] for link_id in link_ids))
                ):
                    heapq.heappush(queue, (length + 1, price_micros + compute_price(neighbour), neighbour))
        return int(feed["total_micros"])

    def create_price_function(self, feed: Json) -> Callable[[str], int]:
        duration = datetime.fromisoformat(feed["end"]) - datetime.fromisoformat(feed["start"])
        mbps_seconds = feed["mbps"] * int(duration.total_seconds())

        def compute_price(domain: str) -> int:
            pricing = self.domains[domain]["pricing"]
            return int(pricing["setup_fee_micros"] - (-pricing["micros_per_gbps_hour"] * mbps_seconds // 3_600_000))

        return compute_price


def read_confirmed_feeds(history: Path) -> list[Json]:
    with history.open() as lines:
        answers = [answer for answer in map(json.loads, lines) if answer.get("status") == 201]
    return [answer["response"] for answer in sorted(answers, key=lambda answer: int(answer["sent_us"]))]


def main() -> None:
    topology, preload, burst = map(Path, sys.argv[1:])
    network = Network(json.loads(topology.read_text()))
    for feed in read_confirmed_feeds(preload):
        network.book_feed(feed)
    feeds = read_confirmed_feeds(burst)
    empty_micros = free_micros = 0
    for feed in feeds:
        empty_micros += network.compute_best_price(feed, needs_capacity=False)
        free_micros += network.compute_best_price(feed, needs_capacity=True)
        network.book_feed(feed)
    paid_micros = sum(feed["total_micros"] for feed in feeds)
    max_mbps = max(feed["mbps"] for feed in feeds)
    print(
        f"feeds={len(feeds)} mean_price_micros={paid_micros // len(feeds)}"
        f" full_links={sum(free_mbps < max_mbps for free_mbps in network.free_mbps.values())}"
        f" rerouted_percent={100 * sum(bool(feed.get('earlier_refusals')) for feed in feeds) / len(feeds):.2f}"
        f" excess_over_empty_network_percent={100 * (paid_micros / empty_micros - 1):.2f}"
        f" excess_over_free_routes_percent={100 * (paid_micros / free_micros - 1):.2f}"
    )


if __name__ == "__main__":
    main()
