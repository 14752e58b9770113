"""Base classes of the tests."""

import itertools
import sys
import time
import unittest
import uuid
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, ClassVar

from acceptance.api import DomainClient, Response
from acceptance.change_promises import find_change_violations
from acceptance.cluster import Cluster
from acceptance.feed_promises import find_feed_violations
from acceptance.observer import complete_record, wait_until_reachable
from acceptance.promises import find_violations, list_by_outcome
from acceptance.times import DAY_S, format_time
from acceptance.topology import Json, Topology
from acceptance.workload import Workload

# Longer than the 4 s setup deadline and the 5 s after which a call is answered with 202.
LONG_FAULT_S = 6


def assert_promises(cluster: Cluster) -> None:
    """Keeps the cluster's logs and data if the assertion fails."""
    cluster.keep_directory = True
    complete_record(cluster)
    violations = [
        message
        for find_messages in (find_violations, find_change_violations, find_feed_violations)
        for message in find_messages(cluster.record)
    ]
    assert not violations, "\n".join([f"{len(violations)} violations in {cluster.work_directory}", *violations[:10]])
    cluster.keep_directory = False


def create_request_id() -> str:
    return uuid.uuid4().hex


class ClusterTestCase(unittest.TestCase):
    """The tests of a class share one cluster, each with a day of its own. The promises are checked after each test."""

    topology: ClassVar[Topology]
    file_format: ClassVar[str] = "json"
    default_sites: ClassVar[tuple[str, str]]
    cluster: ClassVar[Cluster]
    _day_indexes = itertools.count(2)
    maxDiff = None

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = Cluster(cls.topology, cls.file_format)
        cls.addClassCleanup(cls.cluster.close)
        cls.cluster.start_nodes()

    def setUp(self) -> None:
        self.start_s = (int(time.time()) // DAY_S + next(self._day_indexes)) * DAY_S
        self.domains = self.cluster.domains
        self.origin = self.find_origin(self.create_body())
        self.token = self.origin.customer_tokens["jelvane"]

    def tearDown(self) -> None:
        wait_until_reachable(self.cluster)
        assert_promises(self.cluster)

    def create_body(self, offset_s: int = 0, **fields: Any) -> Json:
        """Returns a request for an hour from `offset_s` into the test's day. None removes a field."""
        source, destination = self.default_sites
        start = format_time(self.start_s + offset_s)
        body = {"source": source, "destination": destination, "mbps": 1000, "start": start, "duration_s": 3600}
        return {name: value for name, value in (body | fields).items() if value is not None}

    def find_origin(self, body: Json) -> DomainClient:
        return self.domains[self.topology.site_domains[body["source"]]]

    def assert_status(self, response: Response, expected_status: int) -> Json:
        self.assertEqual(response.status, expected_status, response.text)
        return response.body

    def assert_call(self, expected_status: int, method: str, request_id: str, body: Any = None, **options: Any) -> Json:
        """Calls the origin of `default_sites`."""
        return self.assert_status(self.origin.call_until_final(method, request_id, body, **options), expected_status)

    def assert_problem(self, response: Response, expected_status: int) -> None:
        problem = self.assert_status(response, expected_status)
        self.assertEqual(response.headers["content-type"], "application/problem+json")
        self.assertEqual(problem["status"], expected_status)
        self.assertTrue(problem["title"] and problem["detail"])

    def assert_rejected(self, body: Any, expected_status: int = 400) -> None:
        request_id = create_request_id()
        self.assert_problem(self.origin.call_until_final("PUT", request_id, body), expected_status)
        self.assert_call(404, "GET", request_id)

    def send_setup(self, customer: str = "jelvane", **fields: Any) -> Response:
        body = self.create_body(**fields)
        return self.find_origin(body).call_until_final("PUT", create_request_id(), body, customer=customer)

    def assert_confirmed(self, **fields: Any) -> Json:
        return self.assert_status(self.send_setup(**fields), 201)

    def assert_refused(self, reason: str, domain_id: str | None, link_id: str | None = None, **fields: Any) -> Json:
        """Any domain may be named if `domain_id` is None."""
        reservation = self.assert_status(self.send_setup(**fields), 409)
        refusal = reservation["refusal"]
        actual = (refusal["reason"], refusal["domain"], refusal.get("link"))
        self.assertEqual(actual, (reason, domain_id or refusal["domain"], link_id), reservation)
        self.assertTrue(refusal["detail"])
        return reservation

    def list_records(self, domain_id: str, name: str, reservation: Json) -> list[Json]:
        lines = self.domains[domain_id].read_listing(name)
        return [line for line in lines if line["reservation_id"] == reservation["reservation_id"]]


class FaultTestCase(unittest.TestCase):
    """Each test has a cluster and a workload of its own."""

    topology: ClassVar[Topology]
    workload_class: ClassVar[type[Workload]] = Workload

    def setUp(self) -> None:
        self.cluster = Cluster(self.topology)
        self.addCleanup(self.cluster.close)
        self.cluster.start_nodes()
        self.workload = self.workload_class(self.cluster)

    @contextmanager
    def run_workload(self) -> Iterator[None]:
        """The body of the `with` statement injects faults and ends them."""
        record = self.cluster.record
        self.cluster.keep_directory = True
        with self.workload.run_clients():
            self.workload.wait_for_confirmations(40)
            yield
            wait_until_reachable(self.cluster)
        assert_promises(self.cluster)
        self.cluster.wait_until_ready()
        self.workload.repeat_all_requests()
        wait_until_reachable(self.cluster)
        assert_promises(self.cluster)

        statuses = Counter(call.status for call in record.calls)
        reasons = Counter(reservation["refusal"]["reason"] for reservation in list_by_outcome(record, "refused"))
        print(f"requests={len(record.reservations)} {dict(statuses)} {dict(reasons)}", end=" ", file=sys.stderr)
        self.assertLessEqual(set(statuses), self.workload.expected_statuses)
        self.assertGreater(reasons["capacity"], 0, "the workload filled no link")
