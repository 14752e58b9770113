"""Starts a federation, runs one kickoff for each named case, and then audits and reconciles it.

  plain      nothing else
  followers  a follower on every customer's and operator's event feed
  outage     the busiest link is declared out 2 s into the kickoff
  kill       as outage, and the leaders of the link's owner and of the busiest other origin are killed 0.5 s later
  reroutes   as outage, without the kickoff; it also reports the CPU time of all nodes for each feed

It fails on an error, a violation, or a feed without a final outcome. Times are only reported.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import tempfile
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, nullcontext
from pathlib import Path

from acceptance.api import DomainClient
from acceptance.cluster import LAUNCHER, Node
from acceptance.times import DAY_S, HOUR_S, format_time, parse_time, wait_until
from acceptance.topology import Json

CASES = ("plain", "followers", "outage", "kill", "reroutes")
CUSTOMER = "jelvane"
BACKUP_PERIOD = 10
KILL_DELAY_S = 0.5
TRANSIENT_REASONS = ("timeout", "unreachable")


def call_domain(domain: DomainClient, method: str, path: str, body: Json | None = None) -> Json:
    token = domain.operator_token if path.startswith("/v1/domain/") else domain.customer_tokens[CUSTOMER]
    response = domain.send_request(method, path, token, body)
    assert response.status < 300, f"domain={domain.id} {method} {path}: {response}"
    return response.body if response.text else {}


def get_origin_id(reservation_id: str) -> str:
    return reservation_id.partition("/")[0]


class FeedFollower:
    """Reads one event feed, and keeps the monotonic times at which the events of an outage arrive."""

    def __init__(self, domain: DomainClient, path: str) -> None:
        self.domain = domain
        self.path = path
        self.next_seq = 0
        self.event_count = 0
        self.impaired_times_s: dict[str, float] = {}
        self.outcomes: dict[str, tuple[float, str]] = {}
        self.refusals: list[tuple[float, str]] = []

    def read_events(self, wait_s: int) -> list[Json]:
        page = call_domain(self.domain, "GET", f"{self.path}?after={self.next_seq}&wait_s={wait_s}")
        events: list[Json] = page["events"]
        expected_seqs = list(range(self.next_seq + 1, page["next"] + 1))
        assert [event["seq"] for event in events] == expected_seqs, f"domain={self.domain.id} {self.path} has a gap"
        self.next_seq = page["next"]
        return events

    def skip_events(self) -> None:
        while self.read_events(0):
            pass
        self.event_count = 0
        self.impaired_times_s.clear()
        self.outcomes.clear()

    def follow_events(self, stopped: threading.Event) -> None:
        while not stopped.is_set():
            events = self.read_events(1)
            received_s = time.monotonic()
            self.event_count += len(events)
            for event in events:
                self.record_event(event, received_s)

    def record_event(self, event: Json, received_s: float) -> None:
        reservation_id = f"{self.domain.id}/{CUSTOMER}/{event.get('request_id')}"
        if event["type"] == "impaired":
            self.impaired_times_s[reservation_id] = received_s
        elif event["type"] == "replaced":
            self.outcomes[reservation_id] = (received_s, "replaced")
        elif event["type"] == "refused" and event["request_id"].startswith("reroute-"):
            self.refusals.append((received_s, event["request_id"]))

    def resolve_refusals(self, transient_counts: Counter[str]) -> None:
        """Reads each refused replacement, because only its document has the reason and the replaced reservation."""
        while self.refusals:
            received_s, request_id = self.refusals.pop()
            document = call_domain(self.domain, "GET", f"/v1/reservations/{request_id}")
            reason = document["refusal"]["reason"]
            if reason in TRANSIENT_REASONS:
                transient_counts[reason] += 1
            else:
                self.outcomes[f"{self.domain.id}/{CUSTOMER}/{document['replaces']}"] = (received_s, reason)


@contextmanager
def follow_feeds(followers: list[FeedFollower]) -> Iterator[None]:
    stopped = threading.Event()
    with ThreadPoolExecutor(max(len(followers), 1)) as executor:
        list(executor.map(FeedFollower.skip_events, followers))
        futures = [executor.submit(follower.follow_events, stopped) for follower in followers]
        try:
            yield
        finally:
            stopped.set()
            for future in futures:
                future.result()


class OutageBenchmark:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options = options
        self.directory = directory
        self.domains: dict[str, DomainClient] = {}
        self.nodes: list[Node] = []
        self.customer_followers: list[FeedFollower] = []
        self.operator_followers: list[FeedFollower] = []
        self.templates: list[Json] = []
        self.link_id = ""
        self.owner_id = ""
        self.case_count = 0

    def create_command(self, *arguments: object) -> list[str]:
        return [str(argument) for argument in (self.options.launcher, *arguments, "--dir", self.directory)]

    def run_command(self, *arguments: object) -> str:
        result = subprocess.run(self.create_command(*arguments), capture_output=True, text=True)
        assert result.returncode == 0, f"{arguments}: {result.stdout[-4000:]}{result.stderr[-4000:]}"
        return result.stdout.strip()

    def start_federation(self) -> None:
        source = ["--preset", "jelvane"]
        if self.options.domains:
            source = ["--topology", str(self.directory.parent / "topology.json")]
            arguments = ["topology", "generate", "--domains", str(self.options.domains), "--output", source[1]]
            subprocess.run([self.options.launcher, *arguments], check=True)
        self.run_command("cluster", "up", *source, "--base-port", os.environ.get("BASE_PORT", 10000))

    def preload_federation(self) -> None:
        for manifest in json.loads((self.directory / "cluster.json").read_text())["domains"]:
            domain = self.domains[manifest["id"]] = DomainClient(manifest, [], [])
            self.nodes += [Node(node, domain, self.directory, []) for node in manifest["nodes"]]
            self.customer_followers.append(FeedFollower(domain, "/v1/events"))
            self.operator_followers.append(FeedFollower(domain, "/v1/domain/events"))
        self.run_command("bench", "--preload", self.options.preload, "--rate", self.options.rate, "--duration", 2)

    def select_link(self) -> None:
        """Selects the link with the greatest product of feeds and origins. Its feeds become `templates`."""
        feeds_by_link: dict[str, list[Json]] = defaultdict(list)
        for domain in self.domains.values():
            for page in domain.read_pages("limit=1000"):
                for feed in page:
                    for link_id in feed["path"] if feed["outcome"] == "confirmed" else ():
                        feeds_by_link[link_id].append(feed)
        self.link_id, self.templates = max(
            feeds_by_link.items(),
            key=lambda item: len(item[1]) * len({get_origin_id(feed["reservation_id"]) for feed in item[1]}),
        )
        self.owner_id = next(
            domain.id
            for domain in self.domains.values()
            if any(link["id"] == self.link_id for link in domain.read_listing("links"))
        )

    def book_feed(self, index: int) -> int:
        """Books a running feed if `index` is even, and a future one otherwise. Returns the number of its backups."""
        template = random.Random(index).choice(self.templates)
        origin = self.domains[get_origin_id(template["reservation_id"])]
        request_id = f"case{self.case_count}-{index}"
        body = {"source": template["source"], "destination": template["destination"], "mbps": 10, "duration_s": HOUR_S}
        if index % 2:
            body["start"] = format_time(time.time() + HOUR_S + index)
        response = origin.call_until_final("PUT", request_id, body | {"path": template["path"]})
        assert response.status == 201, response
        if index // 2 % BACKUP_PERIOD:
            return 0
        return origin.call_until_final("PUT", f"{request_id}-backup", body | {"diverse_from": request_id}).status == 201

    def fill_link(self, end_s: float) -> None:
        existing_count = sum(
            self.link_id in allocation["links"] and parse_time(allocation["start"]) < end_s
            for allocation in self.domains[self.owner_id].read_listing("allocations")
        )
        with ThreadPoolExecutor(32) as executor:
            backup_count = sum(executor.map(self.book_feed, range(self.options.feeds - existing_count)))
        print(f"  link={self.link_id} owner={self.owner_id} existing={existing_count} backups={backup_count}")

    @contextmanager
    def run_kickoff(self) -> Iterator[list[str]]:
        """Enters its block 2 s into the burst. The burst's feeds lie next year, so that no outage affects them.

        The yielded list receives the printed figures when the burst has ended.
        """
        lines: list[str] = []
        arguments = ("--separate-windows", "--rate", self.options.rate, "--duration", self.options.duration)
        with subprocess.Popen(
            self.create_command("bench", *arguments), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ) as process:
            assert process.stdout
            next(line for line in process.stdout if line.split()[:3] == ["burst", "2", "s"])
            yield lines
            report = process.stdout.read()
        assert process.returncode == 0, report
        rows = [line.split() for line in report.splitlines()]
        p99s_ms = [row[7] for row in rows if len(row) == 10 and row[0].isdigit()]
        lines.append(" ".join(["kickoff", *next(row for row in rows if row and row[0].startswith("rate="))]))
        lines.append(" ".join(["kickoff p99_ms by second:", *p99s_ms]))
        print(*(f"  {line}" for line in lines), sep="\n")

    def list_victims(self) -> list[Node]:
        origin_counts = Counter(get_origin_id(feed["reservation_id"]) for feed in self.templates)
        del origin_counts[self.owner_id]
        domain_ids = (self.owner_id, origin_counts.most_common(1)[0][0])
        return [node for node in self.nodes if node.domain.id in domain_ids and node.get_status()["role"] == "leader"]

    def read_cpu_s(self) -> float:
        return sum(node.read_cpu_s() for node in self.nodes)

    def run_outage(self, kill_leaders: bool, has_kickoff: bool) -> None:
        end_s = time.time() + DAY_S
        self.fill_link(end_s)
        owner = self.domains[self.owner_id]
        path = f"/v1/domain/outages/case{self.case_count}"
        pids = [int(node.pid_file.read_text()) for node in self.list_victims()] if kill_leaders else []
        transient_counts: Counter[str] = Counter()
        outcomes: dict[str, tuple[float, str]] = {}

        def poll_outcomes() -> bool:
            for follower in self.customer_followers:
                follower.resolve_refusals(transient_counts)
                outcomes.update(follower.outcomes)
            return starts_s.keys() <= outcomes.keys()

        with follow_feeds(self.customer_followers):
            start_cpu_s = 0 if has_kickoff else self.read_cpu_s()
            with self.run_kickoff() if has_kickoff else nullcontext():
                body = {"link": self.link_id, "start": format_time(time.time()), "end": format_time(end_s)}
                for pid in pids:
                    threading.Timer(KILL_DELAY_S, os.kill, (pid, signal.SIGKILL)).start()
                declared_s = time.monotonic()
                affected = call_domain(owner, "PUT", path, body)["affected"]
                answered_s = time.monotonic()
            starts_s = {feed["reservation_id"]: parse_time(feed["start"]) for feed in affected}
            wait_until("every affected feed has a final outcome", poll_outcomes)
            if not has_kickoff:
                print(f"  cpu_us={(self.read_cpu_s() - start_cpu_s) * 1e6 / len(affected):.0f}")

        def format_times(times_s: Iterable[float]) -> str:
            delays_s = sorted(time_s - declared_s for time_s in times_s)
            if not delays_s:
                return "count=0"
            return f"count={len(delays_s)} median_s={delays_s[len(delays_s) // 2]:.2f} last_s={delays_s[-1]:.2f}"

        impaired_times_s = {key: value for f in self.customer_followers for key, value in f.impaired_times_s.items()}
        running_ids = {key for key, start_s in starts_s.items() if start_s <= time.time()}
        print(f"  answer_s={answered_s - declared_s:.2f} origins={len(set(map(get_origin_id, starts_s)))}")
        print("  impaired", format_times(impaired_times_s[key] for key in starts_s))
        print("  running ", format_times(outcomes[key][0] for key in running_ids))
        print("  future  ", format_times(outcomes[key][0] for key in starts_s.keys() - running_ids))
        print("  outcomes", dict(Counter(outcomes[key][1] for key in starts_s)), "retried", dict(transient_counts))
        call_domain(owner, "DELETE", path)
        if kill_leaders:
            self.run_command("cluster", "up")

    def run_case(self, name: str) -> None:
        self.case_count += 1
        print(name, flush=True)
        if name in ("outage", "kill", "reroutes"):
            self.run_outage(kill_leaders=name == "kill", has_kickoff=name != "reroutes")
            return
        followers = self.customer_followers + self.operator_followers if name == "followers" else []
        with follow_feeds(followers), self.run_kickoff():
            pass
        print(f"  followers={len(followers)} events={sum(follower.event_count for follower in followers)}")


def run_benchmark() -> None:
    parser = argparse.ArgumentParser("bench-outage", None, __doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--domains", type=int, help="default: those of the preset jelvane")
    parser.add_argument("--rate", type=int, default=3000, help="setups per second (%(default)s)")
    parser.add_argument("--duration", type=int, default=10, help="seconds per kickoff (%(default)s)")
    parser.add_argument("--preload", type=int, default=68_000, help="running feeds in the federation (%(default)s)")
    parser.add_argument("--feeds", type=int, default=5000, help="feeds on the link (%(default)s)")
    parser.add_argument("--launcher", default=LAUNCHER, help="the bwbroker command")
    parser.add_argument(
        "--dir", type=Path, help="a new, running federation to use; kill needs its nodes on this machine"
    )
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as work_directory, ExitStack() as cleanup:
        benchmark = OutageBenchmark(options, options.dir or Path(work_directory) / "federation")
        if not options.dir:
            cleanup.callback(benchmark.run_command, "cluster", "down")
            benchmark.start_federation()
        benchmark.preload_federation()
        benchmark.select_link()
        for name in options.cases:
            benchmark.run_case(name)
        print(benchmark.run_command("audit"))
        print(benchmark.run_command("reconcile").splitlines()[-1])


if __name__ == "__main__":
    run_benchmark()
