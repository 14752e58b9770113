"""Adds clients that take a feed through every change of health, and know which events each step must cause."""

import itertools
from collections.abc import Iterator
from contextlib import contextmanager

from acceptance.api import Response
from acceptance.cluster import Cluster
from acceptance.operator_calls import declare_outage, terminate_reservation, withdraw_outage
from acceptance.times import DAY_S, HOUR_S, format_time, parse_time, wait_until
from acceptance.topology import Json
from acceptance.workload import Workload

# In the ring of test_change_faults.py, this route has exactly one alternative, which is cheaper.
EXPENSIVE_ROUTE = {"source": "site-b", "destination": "site-d", "path": ["bc", "cd"]}


class FeedClient:
    """Each step waits for the state that it causes, so the order of the events does not depend on timing."""

    def __init__(self, cluster: Cluster, reservation: Json) -> None:
        self._cluster = cluster
        self._first = reservation
        self._origin = cluster.domains[reservation["hops"][0]["domain"]]
        self._ids = (f"{reservation['request_id']}-{index}" for index in itertools.count())
        self._expected_types = cluster.record.expected_feed_events.setdefault(reservation["reservation_id"], [])

    def run_steps(self) -> None:
        with self._fail_link(self._first["path"][0]):
            wait_until("the feed is rerouted", lambda: "replaces" in self._get_first_part("primary"))
        self._revise_feed({"extend_s": 1800})
        self._expected_types += ["impaired", "restored", "revised"]

        # No reroute avoids an access link.
        with self._fail_link(self._first["destination"]):
            self._wait_for_health("impaired")
            self._terminate_first_part("primary")
        self._revise_feed({})
        self._revise_feed({"backup": True})
        self._expected_types += ["impaired", "restored", "revised", "revised"]

        # The origin hears of the outage, and of its end, for one leg at a time.
        with self._fail_link(self._first["destination"]):
            self._wait_for_health("impaired")
        self._wait_for_health("ok")
        self._expected_types += [
            "impaired",
            "unprotected",
            "impaired",
            "restored",
            "unprotected",
            "restored",
            "protected",
        ]

        self._terminate_first_part("backup")
        self._revise_feed({})
        self._expected_types += ["unprotected", "protected", "revised"]

    @contextmanager
    def _fail_link(self, link_id: str) -> Iterator[None]:
        outage_id, start_s = next(self._ids), parse_time(self._first["start"])
        outage, _ = declare_outage(self._cluster, outage_id, link_id, start_s, start_s + HOUR_S)
        yield
        withdraw_outage(self._cluster, outage_id, outage)

    def _call_feed(self, method: str, suffix: str = "", body: Json | None = None) -> Response:
        path = f"/v1/feeds/{self._first['request_id']}{suffix}"
        return self._origin.send_request(method, path, self._origin.customer_tokens["jelvane"], body)

    def _get_first_part(self, role: str) -> Json:
        parts: list[Json] = self._call_feed("GET").body["reservations"]
        return next(part for part in parts if part["role"] == role and part["state"] != "releasing")

    def _wait_for_health(self, health: str) -> None:
        wait_until(f"the feed has health={health}", lambda: str(self._call_feed("GET").body["health"]) == health)

    def _terminate_first_part(self, role: str) -> None:
        part = self._get_first_part(role)
        arguments = (self._cluster, part["hops"][1]["domain"], part["reservation_id"])
        wait_until("the termination is complete", lambda: terminate_reservation(*arguments).status == 200)

    def _revise_feed(self, body: Json) -> None:
        """A fault may refuse the revision, which then needs a new ID."""
        revision_id = next(self._ids)

        def poll_revision() -> bool:
            nonlocal revision_id
            response = self._call_feed("PUT", f"/revisions/{revision_id}", body)
            assert response.status in (201, 202, 409), response
            if response.status == 409:
                revision_id = next(self._ids)
            return response.status == 201

        wait_until(f"the revision with body={body} is confirmed", poll_revision)


class FeedWorkload(Workload):
    def __init__(self, cluster: Cluster) -> None:
        super().__init__(cluster)
        # Each feed has a day of its own, so that an outage affects no other.
        self._day_indexes = iter(range(300, 700))

    def _run_client(self, seed: int) -> None:
        if seed % 4:
            super()._run_client(seed)
            return
        origin = self._cluster.domains["b"]
        for day_index in self._day_indexes:
            start = format_time(self._first_start_s + day_index * DAY_S)
            body = {"mbps": 1000, "start": start, "duration_s": HOUR_S} | EXPENSIVE_ROUTE
            response = origin.call_until_final("PUT", f"day-{day_index}", body)
            if response.status == 201:
                FeedClient(self._cluster, response.body).run_steps()
            if self._stop_event.is_set():
                return
