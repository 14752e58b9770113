"""Concurrent clients that time out, retry, duplicate and abandon their calls, on links that keep filling up."""

import itertools
import random
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any

from acceptance.api import RETRYABLE_STATUSES, DomainClient
from acceptance.cluster import Cluster
from acceptance.observer import take_sample
from acceptance.times import DAY_S, HOUR_S, format_time, wait_until
from acceptance.topology import Json

CLIENT_COUNT = 24
BURST_CLIENT_COUNT = 24
# The requests of one day overlap in time, and together exceed the capacity of the links.
REQUESTS_PER_DAY = 50
CLIENT_TIMEOUTS_S = (0.003, 0.02, 0.3, 1, 6)


class Workload:
    expected_statuses = frozenset({0, 200, 201, 202, 404, 409, 429, 503})

    def __init__(self, cluster: Cluster) -> None:
        self.requests: dict[str, tuple[DomainClient, Json]] = {}
        self._cluster = cluster
        self._site_domain_ids = [name for name in cluster.domains if f"site-{name}" in cluster.record.topology.owners]
        self._request_indexes = itertools.count()
        self._first_start_s = time.time() + DAY_S
        self._stop_event = threading.Event()
        self._executor = ThreadPoolExecutor(4 * CLIENT_COUNT)
        self._futures: list[Future[Any]] = []

    @contextmanager
    def run_clients(self) -> Iterator[None]:
        """Also samples the operator listings of every domain. An exception of any thread is raised at the end."""
        self._futures += [self._executor.submit(self._run_client, seed) for seed in range(CLIENT_COUNT)]
        self._futures += [self._executor.submit(self._run_sampler, domain) for domain in self._cluster.domains.values()]
        try:
            yield
        finally:
            self._stop_event.set()
            # A client may append the future of a duplicate during this iteration.
            for future in self._futures:
                future.result()
            self._executor.shutdown()

    def wait_for_confirmations(self, count: int = 15, origin_id: str = "") -> None:
        """Waits until `count` requests that start from now on are confirmed, at `origin_id` if it is given."""
        calls = self._cluster.record.calls
        first_index, earlier_ids = len(calls), {call.reservation_id for call in calls}

        def count_confirmations() -> int:
            confirmed_ids = {call.reservation_id for call in calls[first_index:] if call.status == 201}
            return sum(reservation_id.startswith(origin_id) for reservation_id in confirmed_ids - earlier_ids)

        wait_until(f"count={count} requests are confirmed", lambda: count_confirmations() >= count)

    @contextmanager
    def run_burst(self) -> Iterator[None]:
        """Adds clients without think time, so that a fault in the body finds setups in every phase."""
        stop_event = threading.Event()

        def send_setups() -> None:
            generator = random.Random()
            while not stop_event.is_set():
                request_id = self._create_request(generator)
                origin, body = self.requests[request_id]
                origin.call_once("PUT", request_id, body, timeout_s=2)

        self._futures += [self._executor.submit(send_setups) for _ in range(BURST_CLIENT_COUNT)]
        try:
            yield
        finally:
            stop_event.set()

    def repeat_all_requests(self) -> None:
        def repeat_request(request_id: str) -> None:
            origin, body = self.requests[request_id]
            origin.call_until_final("PUT", request_id, body)

        with ThreadPoolExecutor(8) as executor:
            list(executor.map(repeat_request, self.requests))

    def _run_sampler(self, domain: DomainClient) -> None:
        while not self._stop_event.wait(0.3):
            take_sample(self._cluster.record, domain, timeout_s=1)

    def _run_client(self, seed: int) -> None:
        generator = random.Random(seed)
        own_request_ids: list[str] = []
        while not self._stop_event.wait(generator.uniform(0, 0.5)):
            own_request_ids.append(self._create_request(generator))
            self._send_with_retries(generator, "PUT", own_request_ids[-1])
            if generator.random() < 0.5:
                method = generator.choice(("GET", "PUT", "DELETE"))
                self._send_with_retries(generator, method, generator.choice(own_request_ids[-3:]))

    def _create_request(self, generator: random.Random) -> str:
        index = next(self._request_indexes)
        body = self._create_body(generator, index)
        self.requests[f"feed-{index}"] = (self._cluster.domains[body["source"].removeprefix("site-")], body)
        return f"feed-{index}"

    def _create_body(self, generator: random.Random, index: int) -> Json:
        origin_id, destination_id = generator.sample(self._site_domain_ids, 2)
        start_s = self._first_start_s + index // REQUESTS_PER_DAY * DAY_S + generator.randrange(3) * HOUR_S
        return {
            "source": f"site-{origin_id}",
            "destination": f"site-{destination_id}",
            "mbps": generator.randint(2000, 8000),
            "start": format_time(start_s),
            "duration_s": generator.choice((2 * HOUR_S, generator.randint(2 * HOUR_S, 4 * HOUR_S))),
        }

    def _send_with_retries(self, generator: random.Random, method: str, request_id: str) -> None:
        origin, body = self.requests[request_id]
        arguments = (method, request_id, body if method == "PUT" else None)
        for _ in range(generator.choice((1, 3, 6))):
            if generator.random() < 0.2:
                self._futures.append(self._executor.submit(origin.call_once, *arguments, timeout_s=2))
            status = origin.call_once(*arguments, timeout_s=generator.choice(CLIENT_TIMEOUTS_S)).status
            if status not in (202, *RETRYABLE_STATUSES) or self._stop_event.is_set():
                return
