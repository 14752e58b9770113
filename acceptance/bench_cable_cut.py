"""Ten links with 5,000 running and 100,000 future feeds fail during a kickoff, and three leaders are killed.

The kickoff has 3,000 setups/s, and 2 million other reservations are booked over twelve months.
--scale multiplies the counts and the rate.
It fails on an error, a violation, an unprovoked election, or a feed that is not restored. Times are only reported.
"""

import argparse
import json
import os
import random
import signal
import tempfile
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from acceptance.api import DomainClient
from acceptance.bench_outage import (
    KILL_DELAY_S,
    FeedFollower,
    OutageBenchmark,
    call_domain,
    follow_feeds,
    get_origin_id,
)
from acceptance.cluster import LAUNCHER, Node
from acceptance.times import HOUR_S, format_time, wait_until
from acceptance.topology import Json

LINK_COUNT = 10
VICTIM_COUNT = 3
GROUP_SIZE = 50
OUTAGE_DURATION_S = 20 * HOUR_S
RESTORATION_TIMEOUT_S = 600


class RestorationFollower(FeedFollower):
    """Keeps the times by feed. A reroute can be impaired again, so the last event counts."""

    def __init__(self, domain: DomainClient) -> None:
        super().__init__(domain, "/v1/events")
        self.restored_times_s: dict[str, float] = {}

    def record_event(self, event: Json, received_s: float) -> None:
        feed_id = f"{self.domain.id}/{event['feed_id']}"
        if event["type"] == "impaired":
            self.restored_times_s.pop(feed_id, None)
            self.impaired_times_s.setdefault(feed_id, received_s)
        elif event["type"] == "restored":
            self.restored_times_s[feed_id] = received_s
        elif event["type"] == "refused":
            self.refusals.append((received_s, event["request_id"]))

    def list_refusal_reasons(self) -> list[str]:
        paths = [f"/v1/reservations/{request_id}" for _, request_id in self.refusals]
        return [call_domain(self.domain, "GET", path)["refusal"]["reason"] for path in paths]


class CableCutBenchmark(OutageBenchmark):
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        super().__init__(options, directory)
        self.owner_ids_by_link: dict[str, str] = {}
        self.running_feed_ids: set[str] = set()
        self.future_feed_ids: set[str] = set()

    def select_links(self) -> None:
        """Selects the busiest links whose loss leaves the federation connected. Their feeds become `templates`."""
        feeds_by_link: dict[str, list[Json]] = defaultdict(list)
        for domain in self.domains.values():
            for page in domain.read_pages("limit=1000"):
                for feed in page:
                    for link_id in feed["path"]:
                        feeds_by_link[link_id].append(feed)
        directory = call_domain(next(iter(self.domains.values())), "GET", "/v1/directory")
        links = {link["id"]: link for link in directory["links"]}
        for link_id in sorted(feeds_by_link, key=lambda candidate: -len(feeds_by_link[candidate])):
            failed_ids = {link_id, *self.owner_ids_by_link}
            remaining = [link for link in links.values() if link["id"] not in failed_ids and not link.get("one_way")]
            if len(failed_ids) <= LINK_COUNT and count_connected(remaining) == len(self.domains):
                self.owner_ids_by_link[link_id] = links[link_id]["owner"]
                self.templates += feeds_by_link[link_id]

    def book_group(self, index: int, is_running: bool) -> list[str]:
        generator = random.Random(index)
        template = generator.choice(self.templates)
        origin = self.domains[get_origin_id(template["reservation_id"])]
        group_id = f"{'running' if is_running else 'future'}-{index}"
        body = {name: template[name] for name in ("source", "destination", "path")}
        body |= {"mbps": 5, "duration_s": 3 * HOUR_S, "reroute_percent": 1000}
        members = {f"{group_id}-{member}": dict(body) for member in range(GROUP_SIZE)}
        for member in () if is_running else members.values():
            member["start"] = format_time(time.time() + generator.randrange(HOUR_S, OUTAGE_DURATION_S - HOUR_S))
        response = origin.put_group_until_final(group_id, members)
        assert response.status == 201, response
        return [f"{origin.id}/{request_id}" for request_id in members]

    def book_feeds(self, feed_count: int, is_running: bool) -> set[str]:
        with ThreadPoolExecutor(16) as executor:
            groups = executor.map(lambda index: self.book_group(index, is_running), range(feed_count // GROUP_SIZE))
            return {feed_id for group in groups for feed_id in group}

    def fill_calendars(self, preload_count: int) -> None:
        scale = self.options.scale
        arguments = ("--preload", preload_count, "--preload-weekends", 52, "--preload-concurrency", 2000)
        self.run_command("bench", *arguments, "--scale", 0.001, "--seed", 2, "--duration", 0)
        self.future_feed_ids = self.book_feeds(round(100_000 * scale), is_running=False)
        self.running_feed_ids = self.book_feeds(round(5000 * scale), is_running=True)

    def list_victims(self) -> list[Node]:
        """Returns the leaders of the owner of the most failed links, and of the busiest other origins."""
        owner_id = Counter(self.owner_ids_by_link.values()).most_common(1)[0][0]
        origin_counts = Counter(map(get_origin_id, self.running_feed_ids))
        del origin_counts[owner_id]
        domain_ids = [owner_id, *dict(origin_counts.most_common(VICTIM_COUNT - 1))]
        return [node for node in self.nodes if node.domain.id in domain_ids and node.get_status()["role"] == "leader"]

    def read_terms(self) -> dict[str, int]:
        terms: dict[str, int] = defaultdict(int)
        for node in self.nodes:
            terms[node.domain.id] = max(terms[node.domain.id], node.get_status().get("term", 0))
        return terms

    def declare_outage(self, link_id: str, start_s: float) -> None:
        """The list of affected reservations is not parsed, because that would delay the other threads."""
        owner = self.domains[self.owner_ids_by_link[link_id]]
        body = {"link": link_id, "start": format_time(start_s), "end": format_time(start_s + OUTAGE_DURATION_S)}
        response = owner.send_request("PUT", f"/v1/domain/outages/cut-{link_id}", owner.operator_token, body)
        assert response.status == 200, response

    def cut_cable(self) -> list[str]:
        """Returns the lines of the report."""
        feed_ids = self.running_feed_ids | self.future_feed_ids
        followers = [RestorationFollower(self.domains[origin_id]) for origin_id in set(map(get_origin_id, feed_ids))]
        restored_times_s: dict[str, float] = {}

        def poll_restorations() -> bool:
            restored_times_s.clear()
            for follower in followers:
                restored_times_s.update(follower.restored_times_s)
            return feed_ids <= restored_times_s.keys()

        with follow_feeds(list(followers)), ThreadPoolExecutor(LINK_COUNT) as executor:
            victims = [] if self.options.no_kill else self.list_victims()
            pids = [int(node.pid_file.read_text()) for node in victims]
            initial_terms = self.read_terms()
            with self.run_kickoff() as kickoff_lines:
                declared_s, start_s = time.monotonic(), time.time()
                for pid in pids:
                    threading.Timer(KILL_DELAY_S, os.kill, (pid, signal.SIGKILL)).start()
                list(executor.map(lambda link_id: self.declare_outage(link_id, start_s), self.owner_ids_by_link))
            wait_until("every feed is restored", poll_restorations, RESTORATION_TIMEOUT_S, interval_s=1)
        impaired_times_s = {key: value for follower in followers for key, value in follower.impaired_times_s.items()}
        victim_ids = {node.domain.id for node in victims}
        elected_ids = {domain_id for domain_id, term in self.read_terms().items() if term != initial_terms[domain_id]}

        def format_delays(label: str, selected_ids: set[str], times_s: dict[str, float]) -> str:
            delays_s = sorted((times_s[feed_id] - declared_s, get_origin_id(feed_id)) for feed_id in selected_ids)
            return (
                f"{label} count={len(delays_s)} median_s={delays_s[len(delays_s) // 2][0]:.2f}"
                f" last_s={delays_s[-1][0]:.2f} last_origin={delays_s[-1][1]}"
            )

        origin_counts = Counter(map(get_origin_id, self.future_feed_ids))
        refusal_counts = Counter(reason for follower in followers for reason in follower.list_refusal_reasons())
        lines = [
            f"origins={len(origin_counts)} busiest={dict(origin_counts.most_common(3))} killed={sorted(victim_ids)}",
            f"refused reroutes, including those of the templates, which allow no higher price: {dict(refusal_counts)}",
            *kickoff_lines,
            format_delays("running impaired", self.running_feed_ids, impaired_times_s),
            format_delays("future  impaired", self.future_feed_ids, impaired_times_s),
            format_delays("running restored", self.running_feed_ids, restored_times_s),
            format_delays("future  restored", self.future_feed_ids, restored_times_s),
        ]
        assert elected_ids == victim_ids, f"elections in {sorted(elected_ids)}: {json.dumps(lines, indent=1)}"
        return lines


def count_connected(links: list[Json]) -> int:
    """Returns the number of domains in the component of the first link."""
    reached_ids = {links[0]["a"]}
    borders = [{link["a"], link["b"]} for link in links]
    while new_ids := {end for border in borders if border & reached_ids for end in border} - reached_ids:
        reached_ids |= new_ids
    return len(reached_ids)


def run_benchmark() -> None:
    parser = argparse.ArgumentParser("bench-cable-cut", None, __doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--scale", type=float, default=1, help="factor of the counts and the rate (%(default)s)")
    parser.add_argument("--domains", type=int, help="default: those of the preset jelvane")
    parser.add_argument("--duration", type=int, default=30, help="seconds of the kickoff (%(default)s)")
    parser.add_argument("--no-kill", action="store_true", help="kill no leader")
    parser.add_argument("--preload", type=int, help="the other reservations, in place of the scaled count")
    parser.add_argument("--launcher", default=LAUNCHER, help="the bwbroker command")
    options = parser.parse_args()
    options.rate = round(3000 * options.scale)
    preload_count = round(2_000_000 * options.scale) if options.preload is None else options.preload
    options.preload = 0
    with tempfile.TemporaryDirectory() as work_directory, ExitStack() as cleanup:
        benchmark = CableCutBenchmark(options, Path(work_directory) / "federation")
        cleanup.callback(benchmark.run_command, "cluster", "down")
        benchmark.start_federation()
        benchmark.preload_federation()
        benchmark.select_links()
        benchmark.fill_calendars(preload_count)
        lines = benchmark.cut_cable()
        try:
            benchmark.run_command("cluster", "up")
            print(benchmark.run_command("audit"))
        finally:
            print(*lines, sep="\n")


if __name__ == "__main__":
    run_benchmark()
