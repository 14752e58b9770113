"""Origin failovers that leave attempts undecided. A test repeats its fault until the listings show a recovery."""

import itertools
import math
import sys
import time
from collections import defaultdict
from contextlib import contextmanager
from dataclasses import dataclass
from signal import SIGCONT, SIGKILL, SIGSTOP

from acceptance.case import LONG_FAULT_S, FaultTestCase
from acceptance.cluster import Node, pause_nodes, signal_nodes, start_processes
from acceptance.observer import wait_until_reachable
from acceptance.promises import HOLD_RELEASE_LIMIT_S
from acceptance.times import parse_time, wait_until
from acceptance.topologies import FORK
from acceptance.workload import Workload

ORIGIN_IDS = ("west", "east")
# Each is long enough for several replication rounds, and too short to end a session or a term.
HOLD_PHASE_S = 0.15
COMMIT_PHASE_S = 0.3
FAULTS = (("west", SIGKILL), ("east", SIGSTOP), ("east", SIGKILL), ("west", SIGSTOP))


def compute_total_micros(domain_ids, body):
    return sum(FORK.compute_price_micros(domain_id, body["mbps"], body["duration_s"]) for domain_id in domain_ids)


def read_last_terms(origin):
    """Returns the term of the latest attempt of each request that originates at `origin`, by reservation ID."""
    terms = defaultdict(int)
    for decision in origin.read_listing("decisions"):
        origin_id, term, _ = decision["attempt"].split("/")
        if origin_id == origin.id:
            terms[decision["reservation_id"]] = max(terms[decision["reservation_id"]], int(term))
    return terms


@dataclass
class Failover:
    """`leader` had `term` or a later one when it was signalled, at the wall clock time `epoch_s`."""

    leader: Node
    term: int
    epoch_s: float

    def list_inherited(self, listing_name):
        """Returns the origin's lines for those of its own requests that have no attempt after `term`."""
        lines = self.leader.domain.read_listing(listing_name)
        terms = read_last_terms(self.leader.domain)
        return [line for line in lines if 0 < terms[line["reservation_id"]] <= self.term]


class PriceLimitWorkload(Workload):
    """Books between the origins. Half of the requests have a limit of one route's total, or of 1 micro less."""

    def _create_body(self, generator, index):
        source, destination = (f"site-{domain_id}" for domain_id in generator.sample(ORIGIN_IDS, 2))
        body = super()._create_body(generator, index) | {"source": source, "destination": destination}
        if generator.random() < 0.5:
            domain_ids = (*ORIGIN_IDS, "hub", generator.choice(("cheap", "costly")))
            body["max_price_micros"] = compute_total_micros(domain_ids, body) - generator.choice((0, 0, 1))
        return body


class RecoveryTest(FaultTestCase):
    topology = FORK
    workload_class = PriceLimitWorkload

    def stop_origin_leader(self, origin_id, signal_number, pause_hub=False):
        """Signals the leader after it has sent COMMIT for decisions that its followers lack."""
        self.cluster.wait_until_ready()
        self.workload.wait_for_confirmations(5)
        origin = self.cluster.domains[origin_id]
        term = max(read_last_terms(origin).values(), default=0)
        leader = self.cluster.find_leader(origin_id)
        followers = [node for node in self.cluster.list_nodes(origin_id) if node is not leader]
        hub_nodes = self.cluster.list_nodes("hub")
        # The origin replicates its holds while the hub delays the votes.
        with pause_nodes(hub_nodes), self.workload.run_burst():
            time.sleep(HOLD_PHASE_S)
            signal_nodes(followers, SIGSTOP)
        time.sleep(COMMIT_PHASE_S)
        if pause_hub:
            signal_nodes(hub_nodes, SIGSTOP)
        leader.send_signal(signal_number)
        failover = Failover(leader, term, time.time())
        # The `time` of a charge has whole seconds, so the election must wait for the next second.
        time.sleep(1 - failover.epoch_s % 1)
        signal_nodes(followers, SIGCONT)
        return failover

    def count_recovered_commits(self, failover):
        """Counts the attempts that the hub charged before `failover`, and the origin only after it."""
        hub_charges = self.cluster.domains["hub"].read_listing("charges")
        early_ids = {line["reservation_id"] for line in hub_charges if parse_time(line["time"]) <= failover.epoch_s}
        return sum(
            charge["reservation_id"] in early_ids and parse_time(charge["time"]) > failover.epoch_s
            for charge in failover.list_inherited("charges")
        )

    @contextmanager
    def run_workload(self):
        """Also checks each outcome against its `max_price_micros`."""
        with super().run_workload():
            wait_until("the workload reaches capacities and price limits", self.has_reached_limits)
            yield
        for reservation in self.cluster.record.reservations.values():
            _, body = self.workload.requests[reservation["request_id"]]
            total_micros = compute_total_micros([hop["domain"] for hop in reservation["hops"]], body)
            max_price_micros = body.get("max_price_micros", math.inf)
            if reservation["outcome"] == "confirmed":
                self.assertLessEqual(total_micros, max_price_micros, reservation)
            elif reservation["refusal"]["reason"] == "price":
                self.assertGreater(total_micros, max_price_micros, reservation)

    def has_reached_limits(self):
        calls = [call for call in self.cluster.record.calls if call.method == "PUT"]
        reasons = {call.response["refusal"]["reason"] for call in calls if call.status == 409}
        return reasons >= {"capacity", "price"} and any(
            call.status == 201 and call.response["total_micros"] == call.request.get("max_price_micros")
            for call in calls
        )

    def test_origin_leaders_killed_and_paused(self):
        faults = itertools.cycle(FAULTS)
        recovered_counts = []

        def inject_failover():
            origin_id, signal_number = next(faults)
            failover = self.stop_origin_leader(origin_id, signal_number)
            self.workload.wait_for_confirmations(1, origin_id)
            if signal_number == SIGSTOP:
                failover.leader.send_signal(SIGCONT)
            else:
                start_processes([failover.leader])
            recovered_counts.append(self.count_recovered_commits(failover))
            return len(recovered_counts) >= len(FAULTS) and any(recovered_counts)

        with self.run_workload():
            wait_until("a new leader commits an attempt that the hub has charged", inject_failover, timeout_s=180)
        print(f"recovered_counts={recovered_counts}", end=" ", file=sys.stderr)

    def inject_transit_outage(self, kill_hub):
        """Returns whether an inherited hold outlasted the setup deadline, which only recovery allows."""
        hub_nodes = self.cluster.list_nodes("hub")
        failover = self.stop_origin_leader("west", SIGKILL, pause_hub=True)
        if kill_hub:
            signal_nodes(hub_nodes, SIGKILL)
        start_processes([failover.leader])
        time.sleep(max(0, failover.epoch_s + LONG_FAULT_S - time.time()))
        holds = failover.list_inherited("holds")
        for hold in holds:
            response = self.cluster.domains["west"].call_until_final("GET", hold["reservation_id"].split("/")[-1])
            self.assertEqual(response.body["outcome"], "pending", response.text)
        if kill_hub:
            start_processes(hub_nodes)
        else:
            signal_nodes(hub_nodes, SIGCONT)
        wait_until_reachable(self.cluster)
        wait_until("no inherited hold remains", lambda: not failover.list_inherited("holds"), HOLD_RELEASE_LIMIT_S)
        recovered_count = self.count_recovered_commits(failover)
        print(f"inherited_hold_count={len(holds)} recovered_count={recovered_count}", end=" ", file=sys.stderr)
        return bool(holds)

    def test_origin_leader_killed_while_transit_is_paused_or_down(self):
        with self.run_workload():
            for kill_hub in (False, True):
                wait_until("a hold awaits recovery", lambda: self.inject_transit_outage(kill_hub), timeout_s=180)
