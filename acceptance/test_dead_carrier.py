"""Changes, listings and write-offs while a carrier stays down, and a termination that races with a replacement."""

import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGKILL, SIGSTOP

from acceptance.case import ClusterTestCase, create_request_id
from acceptance.cluster import pause_nodes, signal_nodes, start_processes
from acceptance.operator_calls import (
    call_operator,
    declare_outage,
    read_events,
    terminate_reservation,
    write_off_neighbour,
)
from acceptance.times import HOUR_S, wait_until
from acceptance.topologies import create_topology
from acceptance.topology import create_domain, create_link

DEAD_PATH = ["a-dead", "z-dead"]
LIVE_PATH = ["a-live", "z-live"]


class DeadCarrierTestCase(ClusterTestCase):
    topology = create_topology(
        [create_domain(name, 3 if name == "a" else 1, 1001, 333_337) for name in ("a", "dead", "live", "z")],
        [create_link(f"{end}-{transit}", end, transit, end, 20_000) for end in "az" for transit in ("dead", "live")],
    )
    default_sites = ("site-a", "site-z")

    def list_reservations(self):
        return {item["request_id"]: item for page in self.origin.read_pages("limit=1000") for item in page}

    def list_request_ids(self, domain_id, name):
        return {line["reservation_id"].rpartition("/")[2] for line in self.domains[domain_id].read_listing(name)}

    def change_leader(self):
        leader = self.cluster.find_leader("a")
        leader.kill_process()
        self.cluster.find_leader("a")
        leader.start_process()

    def write_off(self, domain_id):
        return write_off_neighbour(self.domains[domain_id], "dead")


class ChangeAroundDeadCarrierTest(DeadCarrierTestCase):
    def test_replacement_and_reroute_are_confirmed_and_can_be_changed(self):
        replaced = self.assert_confirmed(path=DEAD_PATH)
        rerouted = self.assert_confirmed(offset_s=5 * HOUR_S, path=DEAD_PATH)
        other_ids = self.list_request_ids("z", "allocations") - {replaced["request_id"], rerouted["request_id"]}
        signal_nodes(self.cluster.list_nodes("dead"), SIGKILL)
        try:
            self.assert_call(201, "PUT", "new", {"replaces": replaced["request_id"], "path": LIVE_PATH})
            self.assertEqual(self.assert_call(200, "GET", replaced["request_id"])["state"], "releasing")
            self.assert_call(201, "PUT", "extra", {"extends": "new", "duration_s": 600})
            self.assert_call(200, "DELETE", "extra")
            declare_outage(self.cluster, "cut", "a-dead", self.start_s + 5 * HOUR_S, self.start_s + 6 * HOUR_S)
            reroute_id = wait_until(
                "the feed is rerouted", lambda: self.list_reservations()[rerouted["request_id"]].get("replaced_by")
            )
            self.assertEqual(self.assert_call(200, "GET", reroute_id)["outcome"], "confirmed")
            wait_until(
                "z keeps only the new ones",
                lambda: self.list_request_ids("z", "allocations") == {"new", reroute_id, *other_ids},
            )
        finally:
            start_processes(self.cluster.list_nodes("dead"))
        for old in (replaced, rerouted):
            wait_until("it is released", lambda: self.list_reservations()[old["request_id"]]["state"] == "released")

    def test_termination_and_replacement_have_one_order(self):
        with ThreadPoolExecutor(1) as executor:
            for index in range(30):
                old = self.assert_confirmed(mbps=1, path=LIVE_PATH)
                termination = executor.submit(terminate_reservation, self.cluster, "live", old["reservation_id"])
                time.sleep(index / 1000)
                replacement = self.origin.call_until_final("PUT", create_request_id(), {"replaces": old["request_id"]})
                statuses = (termination.result().status, replacement.status)
                self.assertIn(statuses, [(200, 409), (200, 400), (404, 201)])
                events = [
                    event for event in read_events(self.origin, "jelvane") if event["request_id"] == old["request_id"]
                ]
                self.assertEqual(events[-1]["type"], "replaced" if replacement.status == 201 else "terminated")

    def test_invalid_orders_are_rejected(self):
        self.assert_problem(call_operator(self.origin, "POST", "write-offs", {"neighbour": "typo", "reason": "x"}), 404)
        body = {"reservation_id": self.assert_confirmed()["reservation_id"], "reason": "unpaid \ud83d"}
        self.assert_problem(call_operator(self.origin, "POST", "terminations", body), 400)


class WriteOffDuringTransactionTest(DeadCarrierTestCase):
    def tearDown(self):
        """The written-off carrier keeps records that the others have given up, so the promises do not cover it."""
        start_processes(self.cluster.list_nodes("dead"))

    def wait_for_path(self):
        def is_available():
            return self.origin.send_request("POST", "/v1/quotes", self.token, self.create_body(path=DEAD_PATH)).body[
                "available"
            ]

        wait_until("the path is available", is_available)

    def kill_during_commit(self, request_id, send_call):
        """The origin reads the carrier's vote only once that carrier has stopped."""
        a, dead, z = (self.cluster.list_nodes(domain_id) for domain_id in ("a", "dead", "z"))
        self.wait_for_path()
        with pause_nodes(z):
            send_call(url=self.cluster.find_leader("a").url, timeout_s=0.1)
            signal_nodes(a, SIGSTOP)
        time.sleep(0.15)
        signal_nodes(dead, SIGSTOP)
        signal_nodes(a, SIGCONT)
        time.sleep(0.2)
        signal_nodes(dead, SIGKILL)
        return request_id in self.list_request_ids("a", "charges")

    def repeat_until_stuck(self, send_call):
        """Returns the request ID of the first try that a slow machine has not kept from its decision."""
        for _ in range(10):
            request_id = create_request_id()
            if self.kill_during_commit(request_id, lambda **options: send_call(request_id, **options)):
                return request_id
            start_processes(self.cluster.list_nodes("dead"))
            # Otherwise this try could still be decided, and then be stuck beside the next one.
            wait_until("the try has ended", lambda: send_call(request_id).status in (201, 409))
        self.fail("no try was decided before the carrier stopped")

    def test_stuck_replacement_is_uncertain_and_then_leaves_the_old_reservation(self):
        old_ids = [self.assert_confirmed(path=LIVE_PATH)["request_id"] for _ in range(10)]
        bodies = defaultdict(lambda: {"path": DEAD_PATH, "replaces": old_ids.pop()})
        request_id = self.repeat_until_stuck(
            lambda request_id, **options: self.origin.call_once("PUT", request_id, bodies[request_id], **options)
        )
        body = bodies[request_id]
        self.change_leader()
        self.assertEqual({key for key, item in self.list_reservations().items() if item.get("uncertain")}, {request_id})
        for domain_id in "az":
            self.write_off(domain_id)
        self.assert_problem(self.origin.call_until_final("PUT", request_id, body), 410)
        self.assert_problem(self.origin.call_until_final("GET", request_id), 410)
        self.assertEqual(self.assert_call(200, "GET", body["replaces"])["state"], "scheduled")
        for domain_id in ("a", "live", "z"):
            self.assertEqual(
                self.list_request_ids(domain_id, "allocations") & {body["replaces"], request_id}, {body["replaces"]}
            )

    def test_stuck_group_ends_as_a_whole(self):
        def create_members(request_id):
            return {request_id: self.create_body(path=DEAD_PATH), f"{request_id}-b": self.create_body(path=LIVE_PATH)}

        group_id = self.repeat_until_stuck(
            lambda request_id, **options: self.origin.put_group_once(request_id, create_members(request_id), **options)
        )
        self.write_off("a")
        self.assert_problem(self.origin.put_group_until_final(group_id, create_members(group_id)), 410)
        member = self.list_reservations()[f"{group_id}-b"]
        self.assertTrue(member["written_off"])
        for domain_id in ("a", "live", "z"):
            (charge,) = self.list_records(domain_id, "charges", member)
            (credit,) = wait_until("it is credited", lambda: self.list_records(domain_id, "credits", member))
            self.assertEqual(credit["amount_micros"], charge["amount_micros"])


class WriteOffOfInheritedHoldTest(DeadCarrierTestCase):
    def tearDown(self):
        """The carrier has left."""

    def test_hold_toward_it_ends_and_it_can_be_removed(self):
        body = self.create_body(path=DEAD_PATH)
        self.assert_confirmed(path=DEAD_PATH)
        leader = self.cluster.find_leader("a")
        signal_nodes(self.cluster.list_nodes("dead"), SIGSTOP)
        self.origin.call_once("PUT", "stuck", body, url=leader.url, timeout_s=0.05)
        wait_until("the hold is durable", lambda: self.origin.read_listing("holds"))
        leader.kill_process()
        signal_nodes(self.cluster.list_nodes("dead"), SIGKILL)

        self.assertEqual(self.write_off("a")["hold_count"], 1)
        self.assert_problem(self.origin.call_until_final("PUT", "stuck", body), 410)
        self.assert_status(call_operator(self.origin, "DELETE", "descriptors/dead"), 200)
