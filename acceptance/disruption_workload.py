"""Adds operators who declare outages and terminate reservations, and readers who follow the event feeds."""

import itertools
import random
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from acceptance.api import DomainClient
from acceptance.change_workload import ChangeWorkload
from acceptance.cluster import Cluster
from acceptance.disruption_promises import Feeds, check_reports
from acceptance.observer import read_reservations
from acceptance.operator_calls import (
    declare_outage,
    read_event_page,
    read_events,
    terminate_reservation,
    withdraw_outage,
)
from acceptance.times import DAY_S, HOUR_S, format_time, parse_time, wait_until
from acceptance.topology import Json, list_links

WITHDRAWAL_PROBABILITY = 0.3


class DisruptionWorkload(ChangeWorkload):
    def __init__(self, cluster: Cluster) -> None:
        super().__init__(cluster)
        self._feeds: Feeds = {(name, customer): [] for name in self._site_domain_ids for customer in ("", "jelvane")}

    @contextmanager
    def run_clients(self) -> Iterator[None]:
        def poll_reports() -> bool:
            read_reservations(self._cluster)
            return not any(check_reports(self._cluster.record))

        with super().run_clients():
            self._futures += [self._executor.submit(self._follow_feed, *key) for key in self._feeds]
            self._futures += [self._executor.submit(task) for task in (self._declare_outages, self._send_terminations)]
            yield
        # The check of the record names what is missing.
        with suppress(TimeoutError):
            wait_until("the reroutes have ended", poll_reports, timeout_s=40)

    def complete_feeds(self) -> Feeds:
        """Returns what the readers have received during the faults, followed by the rest."""
        for (domain_id, customer), events in self._feeds.items():
            events += read_events(self._cluster.domains[domain_id], customer, events[-1]["seq"] if events else 0)
        return self._feeds

    def wait_for_reroute(self, route: Json) -> None:
        """Waits until an outage has moved a feed off `route`, which must have a cheaper alternative."""
        feeds: list[tuple[DomainClient, str]] = []

        def add_feed_and_poll() -> bool:
            documents = [origin.call_until_final("GET", request_id).body for origin, request_id in feeds]
            if any(document.get("replaced_by", "").startswith("reroute-") for document in documents):
                return True
            # The operators may terminate a feed or fail its other path too, so each poll adds one on an empty day.
            index = next(self._request_indexes)
            start_s = self._first_start_s + (200 + index % 400) * DAY_S
            body = self._create_body(random.Random(index), index) | route | {"start": format_time(start_s)}
            origin = self._cluster.domains[body["source"].removeprefix("site-")]
            self.requests[f"feed-{index}"] = (origin, body)
            response = origin.call_until_final("PUT", f"feed-{index}", body)
            if response.status == 201:
                feeds.append((origin, f"feed-{index}"))
                declare_outage(self._cluster, f"cut-{index}", response.body["path"][0], start_s, start_s + HOUR_S)
            return False

        wait_until("an outage has rerouted a feed", add_feed_and_poll)

    def _follow_feed(self, domain_id: str, customer: str) -> None:
        events = self._feeds[domain_id, customer]
        while not self._stop_event.is_set():
            events += read_event_page(self._cluster.domains[domain_id], customer, events[-1]["seq"] if events else 0, 1)

    def _draw_confirmations(self, seed: int, interval_s: float) -> Iterator[tuple[random.Random, Json]]:
        """Yields recent ones, which the clients are still changing."""
        generator = random.Random(seed)
        while not self._stop_event.wait(generator.uniform(0, 2 * interval_s)):
            documents = [call.response for call in self._cluster.record.calls[-100:] if call.status == 201]
            if documents and (document := generator.choice(documents)):
                yield generator, document

    def _declare_outages(self) -> None:
        outage_ids = (f"outage-{index}" for index in itertools.count())
        for outage_id, (generator, document) in zip(outage_ids, self._draw_confirmations(1, 0.7)):
            link_id = generator.choice(document["path"] * 3 + list_links(document))
            start_s = parse_time(document["start"])
            outage, _ = declare_outage(self._cluster, outage_id, link_id, start_s, start_s + HOUR_S)
            if generator.random() < WITHDRAWAL_PROBABILITY:
                self._stop_event.wait(generator.uniform(0, 0.3))
                withdraw_outage(self._cluster, outage_id, outage)

    def _send_terminations(self) -> None:
        for generator, document in self._draw_confirmations(2, 0.2):
            domain_id = generator.choice(
                [hop["domain"] for hop in document["hops"] if hop["domain"] in self._site_domain_ids]
            )
            response = terminate_reservation(self._cluster, domain_id, document["reservation_id"])
            assert response.status in (200, 202, 404), response
            if response.status == 200:
                origin = self._cluster.domains[document["hops"][0]["domain"]]
                state = origin.call_until_final("GET", document["request_id"]).body["state"]
                assert state == "released", f"{document['reservation_id']} has state={state} after its termination"
