"""Shows that a fault or a hostile caller affects neither another customer's setups nor the leaders."""

import itertools
import threading
import time
import uuid
from collections import Counter
from collections.abc import Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass

from acceptance.api import Response
from acceptance.cluster import Cluster, Node
from acceptance.times import DAY_S, format_time, wait_until

SETUP_INTERVAL_S = 0.05
STATUS_INTERVAL_S = 0.1
MAX_CONCURRENT_SETUPS = 64
SETUP_COUNT_AFTER_FAULT = 5
# Later than the day of any ClusterTestCase test, so that the setups take no capacity that a test counts on.
START_OFFSET_S = 600 * DAY_S


@dataclass
class Setup:
    scheduled_s: float
    """The scheduled send time, from time.monotonic()."""
    latency_s: float
    """From `scheduled_s` to the final answer, retries included."""
    response: Response


class ElectionMonitor:
    """Records the terms that the nodes report. A node that does not answer is ignored."""

    def __init__(self, nodes: list[Node]) -> None:
        self._nodes = nodes
        self._terms: set[tuple[str, int]] = set()
        self._leader_terms: set[tuple[str, int]] = set()
        self.poll_nodes()
        self._initial_terms = {domain_id: term for domain_id, term in sorted(self._terms)}

    def poll_node(self, node: Node) -> None:
        if status := node.get_status():
            self._terms.add((node.domain.id, status["term"]))
            if status["leader"]:
                self._leader_terms.add((node.domain.id, status["term"]))

    def poll_nodes(self) -> None:
        for node in self._nodes:
            self.poll_node(node)

    def assert_elections(self, expected_counts: Mapping[str, int]) -> None:
        """An intended election may take several terms, so only the terms with a leader count in its domain."""
        counts = Counter(
            domain_id
            for domain_id, term in self._terms
            if term > self._initial_terms.get(domain_id, term)
            and (not expected_counts.get(domain_id) or (domain_id, term) in self._leader_terms)
        )
        assert counts == Counter(expected_counts), f"election_counts={dict(counts)}, expected {dict(expected_counts)}"


@contextmanager
def run_second_customer(
    cluster: Cluster,
    source: str,
    destination: str,
    expected_elections: Mapping[str, int] | None = None,
    customer: str = "rival",
) -> Iterator[list[Setup]]:
    """Sends 20 setups of 1 Mbps per second to random nodes of the origin, in an open loop, during the `with` body.

    Then asserts that all were confirmed, and that each domain held as many elections as `expected_elections` gives for
    its ID, or none. The yielded list is filled when the `with` statement ends.
    """
    origin = cluster.domains[cluster.record.topology.site_domains[source]]
    start = format_time(time.time() + START_OFFSET_S)
    body = {"source": source, "destination": destination, "mbps": 1, "start": start, "duration_s": 60}
    stop_event = threading.Event()
    futures: list[Future[Setup]] = []

    def send_setup(scheduled_s: float) -> Setup:
        response = origin.call_until_final("PUT", uuid.uuid4().hex, body, customer=customer)
        return Setup(scheduled_s, time.monotonic() - scheduled_s, response)

    def schedule_setups() -> None:
        for scheduled_s in itertools.count(time.monotonic(), SETUP_INTERVAL_S):
            if stop_event.wait(max(0, scheduled_s - time.monotonic())):
                return
            futures.append(setup_executor.submit(send_setup, scheduled_s))

    def monitor_node(node: Node) -> None:
        while not stop_event.wait(STATUS_INTERVAL_S):
            monitor.poll_node(node)

    # The first setup opens the sessions along the path.
    setups = [send_setup(time.monotonic())]
    monitor = ElectionMonitor(cluster.nodes)
    with (
        ThreadPoolExecutor(MAX_CONCURRENT_SETUPS) as setup_executor,
        ThreadPoolExecutor(len(cluster.nodes) + 1) as loop_executor,
    ):
        loops = [loop_executor.submit(monitor_node, node) for node in cluster.nodes]
        loops.append(loop_executor.submit(schedule_setups))
        try:
            yield setups
            final_count = len(futures) + SETUP_COUNT_AFTER_FAULT
            wait_until("the setups after the fault are sent", lambda: len(futures) >= final_count)
        finally:
            stop_event.set()
            for loop in loops:
                loop.result()
    setups += [future.result() for future in futures]
    monitor.poll_nodes()
    failures = [setup.response for setup in setups if setup.response.status != 201]
    assert not failures, f"{len(failures)} of {len(setups)} setups of customer={customer} failed, first: {failures[0]}"
    monitor.assert_elections(expected_elections or {})
