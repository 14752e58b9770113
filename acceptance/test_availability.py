"""The answers that a client gets while a domain has no majority."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from signal import SIGKILL

from acceptance.case import ClusterTestCase
from acceptance.cluster import pause_nodes, signal_nodes, start_processes
from acceptance.times import parse_time, wait_until
from acceptance.topologies import CHAIN


class AvailabilityTest(ClusterTestCase):
    topology = CHAIN
    default_sites = ("site-n3", "site-n7")

    def tearDown(self):
        super().tearDown()
        self.cluster.wait_until_ready()
        wait_until("every domain is connected to its neighbours", lambda: self.send_setup(mbps=1).status == 201)

    def test_every_domain_serves_with_a_bare_majority(self):
        nodes = [self.cluster.find_leader(domain_id) for domain_id in ("n3", "n4", "n5", "n7")]
        nodes += self.cluster.list_followers("n5")[:1] + self.cluster.list_followers("n7")[:2]
        signal_nodes(nodes, SIGKILL)
        try:
            self.assert_confirmed()
        finally:
            start_processes(nodes)

    def test_no_confirmation_without_a_majority(self):
        for domain_id, paused_count in (("n2", 1), ("n4", 2), ("n7", 4)):
            with pause_nodes(self.cluster.list_followers(domain_id)[:paused_count]):
                refusal = self.assert_status(self.send_setup(), 409)["refusal"]
            self.assertIn(refusal["reason"], ("unreachable", "timeout"))
            self.domains[domain_id].read_listing("links")

    def test_origin_without_a_majority_answers_503(self):
        reservation = self.assert_confirmed()
        leader = self.cluster.find_leader("n3")
        calls = [("PUT", "no-majority", self.create_body()), ("GET", reservation["request_id"]), ("GET", "unknown")]
        with pause_nodes(self.cluster.list_followers("n3")), ThreadPoolExecutor() as executor:
            responses = list(executor.map(lambda call: self.origin.call_once(*call, url=leader.url), calls))
            status = leader.get_status()
        for response in responses:
            self.assert_problem(response, 503)
            self.assertRegex(response.headers["retry-after"], r"^\d+$")
        self.assertIn(status["role"], ("follower", "candidate"))
        self.assertIs(status["ready"], False)
        self.assertIn(self.origin.call_until_final("PUT", "no-majority", self.create_body()).status, (201, 409))

    def test_release_is_pending_until_every_domain_has_it(self):
        request_id = self.assert_confirmed()["request_id"]
        with pause_nodes(self.cluster.list_nodes("n7")):
            self.assertEqual(self.assert_status(self.origin.call_once("DELETE", request_id), 202)["state"], "releasing")
        wait_until("the release completes", lambda: self.assert_call(200, "GET", request_id)["state"] == "released")

    def test_pending_requests_finish_without_the_client(self):
        # A setup is pending only if n7 stops between its hold and its commit, so this pauses it under load.
        request_indexes = itertools.count()

        def send_setups(stop_event):
            while True:
                request_id = f"pending-{next(request_indexes)}"
                sent_s = time.monotonic()
                response = self.origin.call_once("PUT", request_id, self.create_body(mbps=1))
                if response.status != 201 or stop_event.is_set():
                    return response, time.monotonic() - sent_s

        def find_pending_reservations():
            stop_event = threading.Event()
            with ThreadPoolExecutor(30) as executor:
                futures = [executor.submit(send_setups, stop_event) for _ in range(30)]
                time.sleep(0.5)
                with pause_nodes(self.cluster.list_nodes("n7")):
                    stop_event.set()
                    results = [future.result() for future in futures]
                    pending = [(response.body, elapsed_s) for response, elapsed_s in results if response.status == 202]
                    for reservation, elapsed_s in pending:
                        self.assertGreater(elapsed_s, 4.9)
                        self.assertEqual(self.assert_call(200, "GET", reservation["request_id"])["outcome"], "pending")
                        self.assert_call(409, "DELETE", reservation["request_id"])
            return [reservation["request_id"] for reservation, _ in pending]

        for request_id in wait_until("a PUT is answered with 202", find_pending_reservations):
            wait_until("the setup ends", lambda: self.assert_call(200, "GET", request_id)["outcome"] != "pending")

    def test_stalled_hold_is_listed_and_limits_capacity_changes(self):
        def find_holds():
            with ThreadPoolExecutor() as executor, pause_nodes(self.cluster.list_nodes("n1")):
                future = executor.submit(self.send_setup, source="small-n3", mbps=5000)
                while not (holds := self.origin.read_listing("holds")) and not future.done():
                    time.sleep(0.01)
                body = {"capacity_mbps": 4999}
                response = self.origin.send_request("PATCH", path, self.origin.operator_token, body)
                is_hold_unchanged = holds and self.origin.read_listing("holds")
            self.origin.send_request("PATCH", path, self.origin.operator_token, {"capacity_mbps": 5000})
            return is_hold_unchanged and (holds, response)

        path = "/v1/domain/links/small-n3"
        (hold,), response = wait_until("a hold outlasts a PATCH", find_holds)
        self.assert_problem(response, 409)
        self.assertCountEqual(hold["links"], ["small-n3", "l31"])
        self.assertEqual((hold["mbps"], parse_time(hold["start"])), (5000, self.start_s))
        self.assertEqual(parse_time(hold["end"]), self.start_s + 3600)
        self.assertRegex(hold["reservation_id"], "^n3/jelvane/")
        self.assertIn(hold["age_ms"], range(10_000))
