"""A carrier's commands for write-offs, removals and its statement, as far as the return of a written-off neighbour."""

import csv
import time
from collections import Counter
from signal import SIGCONT, SIGKILL, SIGSTOP

from acceptance.case import ClusterTestCase, create_request_id
from acceptance.cluster import pause_nodes, signal_nodes, start_processes
from acceptance.operator_calls import read_events
from acceptance.times import HOUR_S, wait_until
from acceptance.topologies import create_topology
from acceptance.topology import create_domain, create_link, create_site

CAPACITY_MBPS = 12_000


class LeavingTestCase(ClusterTestCase):
    topology = create_topology(
        [create_domain(name, 1, 1001 + index, 333_337 + index) for index, name in enumerate("abz")],
        [create_link(f"{end}-b", end, "b", "b", CAPACITY_MBPS) for end in "az"],
        create_site("spare", "b"),
    )
    default_sites = ("site-a", "site-z")

    def run_command(self, *arguments, expected_code=0):
        result = self.cluster.run_command(*arguments)
        self.assertEqual(result.returncode, expected_code, result.stdout)
        return result.stdout

    def run_carrier(self, domain_id, *arguments, expected_code=0):
        return self.run_command("carrier", *arguments, "--domain", domain_id, expected_code=expected_code)

    def terminate_reservation(self, domain_id, reservation):
        self.cluster.record.termination_sent_s.setdefault(reservation["reservation_id"], time.monotonic())
        self.run_carrier(domain_id, "terminate", reservation["reservation_id"], "--reason", "unpaid")

    def wait_for_connection(self, domain_id, neighbour_id, connected):
        def has_expected_state():
            lines = self.domains[domain_id].read_listing("neighbours")
            return any(line["domain"] == neighbour_id and line["connected"] for line in lines) == connected

        wait_until(f"{domain_id} has connected={connected} for {neighbour_id}", has_expected_state)

    def get_peak_mbps(self, link_id):
        return next(
            link["peak_total_mbps"] for link in self.domains["b"].read_listing("links") if link["id"] == link_id
        )


class DownstreamWriteOffTest(LeavingTestCase):
    def test_returning_neighbour_frees_its_allocation_and_reconciles(self):
        feed = self.assert_confirmed(mbps=CAPACITY_MBPS)
        self.cluster.record.termination_sent_s[feed["reservation_id"]] = time.monotonic()
        signal_nodes(self.cluster.list_nodes("z"), SIGKILL)
        self.wait_for_connection("b", "z", False)
        for counts in ("holds 0, allocations 1", "holds 0, allocations 0"):
            self.assertIn(counts, self.run_carrier("b", "write-off", "z", "--reason", "insolvent"))
            wait_until(
                "the feed is terminated", lambda: read_events(self.origin, "jelvane")[-1]["type"] == "terminated"
            )
        document = self.assert_call(200, "GET", feed["request_id"])
        self.assertEqual((document["state"], document["credit_micros"]), ("released", feed["total_micros"]))
        self.assert_confirmed(destination="site-b", mbps=CAPACITY_MBPS)

        start_processes(self.cluster.list_nodes("z"))
        self.wait_for_connection("b", "z", True)
        wait_until("z has its credit", lambda: self.domains["z"].read_listing("credits"))
        self.assertEqual((self.get_peak_mbps("a-b"), self.get_peak_mbps("z-b")), (CAPACITY_MBPS, 0))
        self.assertEqual(self.domains["z"].read_listing("allocations"), [])
        self.run_command("reconcile")


class UpstreamWriteOffTest(LeavingTestCase):
    def tearDown(self):
        """The write-off leaves a request without an outcome, which the promises do not allow otherwise."""

    def stop_before_commit(self, request_id, body):
        """Kills a and b after the decision in a, unless a slow machine lets the request time out first."""
        a, b, z = (self.cluster.list_nodes(domain_id) for domain_id in "abz")
        with pause_nodes(z):
            self.origin.call_once("PUT", request_id, body, timeout_s=0.1)
            signal_nodes(a, SIGSTOP)
        time.sleep(0.2)
        signal_nodes(b, SIGSTOP)
        signal_nodes(a, SIGCONT)
        time.sleep(0.2)
        signal_nodes(b, SIGKILL)
        is_decided = any(line["reservation_id"].endswith(request_id) for line in self.origin.read_listing("charges"))
        signal_nodes(a, SIGKILL)
        start_processes(b)
        return is_decided

    def test_request_of_a_returning_neighbour_is_never_confirmed(self):
        feed = self.assert_confirmed(offset_s=HOUR_S)
        request_id, body = create_request_id(), self.create_body(mbps=CAPACITY_MBPS)
        is_decided = self.stop_before_commit(request_id, body)
        self.assertIn("allocations 1.", self.run_carrier("b", "write-off", "a", "--reason", "insolvent"))
        wait_until("z is free", lambda: not any(map(self.domains["z"].read_listing, ("holds", "allocations"))))
        self.assert_confirmed(source="site-b", mbps=CAPACITY_MBPS)

        start_processes(self.cluster.list_nodes("a"))
        wait_until("the feed ends", lambda: self.assert_call(200, "GET", feed["request_id"])["state"] == "released")
        if is_decided:
            wait_until("a frees the request", lambda: not self.origin.read_listing("allocations"))
            listed = {item["request_id"]: item["outcome"] for item in self.origin.read_pages("limit=10")[0]}
            self.assertEqual(listed[request_id], "pending")
            self.assertEqual(self.origin.call_once("PUT", request_id, body).status, 410)
            self.assertRegex(self.run_command("reconcile", expected_code=1), request_id + " +missing charge")
        else:
            self.assert_call(409, "PUT", request_id, body)
        self.assertEqual((self.get_peak_mbps("a-b"), self.get_peak_mbps("z-b")), (0, CAPACITY_MBPS))


class RemovalCommandTest(LeavingTestCase):
    def publish_descriptor(self, domain_id, *receiver_ids):
        file = self.cluster.work_directory / f"{domain_id}.json"
        file.write_text(self.run_carrier(domain_id, "descriptor"))
        for receiver_id in receiver_ids:
            self.run_carrier(receiver_id, "import", file)

    def test_link_site_and_carrier_leave_and_return(self):
        feed = self.assert_confirmed()
        self.assertIn("409", self.run_carrier("b", "remove-carrier", "z", expected_code=2))
        self.assert_call(200, "DELETE", feed["request_id"])
        self.run_carrier("b", "remove-link", "z-b")
        self.run_carrier("b", "remove-site", "spare")
        self.publish_descriptor("b", "a")
        self.assert_refused("no_route", "a")
        self.assert_rejected(self.create_body(destination="spare"))
        self.run_carrier("b", "remove-carrier", "z")
        self.assertEqual([line["domain"] for line in self.domains["b"].read_listing("neighbours")], ["a"])

        self.publish_descriptor("z", "b")
        self.run_carrier("b", "add-link", "z-b", "z", "b", "--mbps", CAPACITY_MBPS)
        self.publish_descriptor("b", "a", "z")
        self.wait_for_connection("b", "z", True)
        self.assert_confirmed(mbps=CAPACITY_MBPS)
        self.run_command("reconcile")


class CarrierStatementTest(LeavingTestCase):
    def read_balances(self, domain_id):
        rows = list(csv.DictReader(self.run_carrier(domain_id, "statement").splitlines()))
        self.assertEqual(int(rows[-1]["balance_micros"]), sum(int(row["balance_micros"]) for row in rows[:-1]))
        return {row["party"]: int(row["balance_micros"]) for row in rows[:-1]}

    def test_balances_follow_from_the_reservations(self):
        kept, released, terminated = (self.assert_confirmed(mbps=mbps) for mbps in (1000, 2000, 3000))
        reverse = self.assert_confirmed(customer="rival", source="site-z", destination="site-a")
        released = self.assert_call(200, "DELETE", released["request_id"])
        self.terminate_reservation("b", terminated)
        terminated = self.assert_call(200, "GET", terminated["request_id"])

        expected = {domain_id: Counter() for domain_id in "abz"}
        for reservation in (kept, released, terminated, reverse):
            payer, hops = reservation["reservation_id"].split("/")[1], reservation["hops"]
            credits_micros = reservation.get("credit_micros_by_domain", {})
            for index, hop in enumerate(hops):
                owed_micros = sum(
                    item["charge_micros"] - credits_micros.get(item["domain"], 0) for item in hops[index:]
                )
                expected[hop["domain"]][payer] += owed_micros
                if index > 0:
                    expected[payer][hop["domain"]] -= owed_micros
                payer = hop["domain"]
        self.assertEqual({domain_id: self.read_balances(domain_id) for domain_id in "abz"}, expected)
