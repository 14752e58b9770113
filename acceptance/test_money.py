"""Time that has ended, time that is bought twice, backdated releases, and the limit on live reservations."""

import csv
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from signal import SIGKILL, SIGTERM

from acceptance.case import ClusterTestCase, create_request_id
from acceptance.cluster import Cluster, pause_nodes, signal_nodes, start_processes
from acceptance.operator_calls import write_off_neighbour
from acceptance.second_customer import run_second_customer
from acceptance.times import HOUR_S, format_time, parse_time, wait_until
from acceptance.topologies import PAIR, create_topology
from acceptance.topology import create_domain, create_link

FAULTY_MAIN_CLASS = "io.bwbroker.lab.chaos.FaultyNodeMain"


def restart_domain(cluster: Cluster, domain_id: str, setting: str) -> None:
    nodes = cluster.list_nodes(domain_id)
    signal_nodes(nodes, SIGTERM)
    for node in nodes:
        java, *flags, node_jar, _, config_file = node.command
        class_path = f"{node_jar}:{Path(node_jar).with_name('bwbroker-lab.jar')}"
        node.start_process([java, f"-Dbwbroker.{setting}", *flags, class_path, FAULTY_MAIN_CLASS, config_file])
    cluster.wait_until_ready()


class IntervalTest(ClusterTestCase):
    topology = PAIR
    default_sites = ("site-a", "site-b")

    def test_ended_interval(self):
        self.assert_rejected(self.create_body(start=format_time(time.time() - 600), duration_s=300))

    def test_racing_extensions_follow_each_other(self):
        base = self.assert_confirmed()
        body = {"extends": base["request_id"], "duration_s": 1800}
        with ThreadPoolExecutor(8) as pool:
            extensions = list(pool.map(lambda _: self.assert_call(201, "PUT", create_request_id(), body), range(8)))
        extensions.sort(key=lambda extension: extension["start"])

        offsets_s = [parse_time(extension["start"]) - parse_time(base["end"]) for extension in extensions]
        self.assertEqual(offsets_s, list(range(0, 8 * 1800, 1800)))
        released = self.assert_call(200, "DELETE", base["request_id"])
        self.assertEqual(released["extensions"], [extension["request_id"] for extension in extensions])


class RestartedOriginTest(unittest.TestCase):
    BODY = {"source": "site-a", "destination": "site-b", "mbps": 1, "duration_s": 3600}

    def setUp(self):
        self.cluster = Cluster(PAIR)
        self.addCleanup(self.cluster.close)
        self.cluster.start_nodes()
        self.origin = self.cluster.domains["a"]

    def test_origin_that_is_behind(self):
        self.assertEqual(self.origin.call_until_final("PUT", "used", self.BODY | {"duration_s": 2}).status, 201)
        time.sleep(2)
        restart_domain(self.cluster, "a", f"test.clockOffsetMs={-6 * HOUR_S * 1000}")

        refusal = self.origin.call_until_final("PUT", "late", self.BODY).body["refusal"]
        self.assertEqual((refusal["reason"], refusal["rule"]), ("policy", "clock_skew"))
        self.assertRegex(refusal["detail"], r"21[56]\d\d s behind")

        released = self.origin.call_until_final("DELETE", "used").body
        self.assertEqual(released["credit_micros_by_domain"]["b"], 0)
        self.assertEqual([line["amount_micros"] for line in self.cluster.domains["b"].read_listing("credits")], [0])
        for command in ("reconcile", "audit"):
            result = self.cluster.run_command(command)
            self.assertEqual(result.returncode, 0, result.stdout)

    def test_takeover_that_arrives_late_charges_no_second_twice(self):
        """To b, the takeover of an origin that is 100 s behind looks like one whose commit took that long."""
        restart_domain(self.cluster, "a", "test.clockOffsetMs=-100000")
        old = self.origin.call_until_final("PUT", "old", self.BODY | {"mbps": 1000}).body

        new = self.origin.call_until_final("PUT", "new", {"replaces": "old"}).body

        self.assertEqual((new["outcome"], new["end"]), ("confirmed", old["end"]))
        carrier = self.cluster.domains["b"]
        (credit,) = wait_until("b has credited", lambda: carrier.read_listing("credits"))
        self.assertGreater(parse_time(credit["billing_time"]) - parse_time(new["start"]), 60)
        _, charge = carrier.read_listing("charges")
        # The refund before and after b's own release time are each rounded down.
        self.assertAlmostEqual(credit["amount_micros"], charge["amount_micros"], delta=2)

    def test_limit_of_one_customer_leaves_room_for_another(self):
        restart_domain(self.cluster, "a", "maxLiveReservations=4000")

        def find_rule(index):
            body = self.BODY | {"start": format_time(time.time() + HOUR_S + 7 * index)}
            return self.origin.call_until_final("PUT", f"r{index}", body).body.get("refusal", {}).get("rule")

        with run_second_customer(self.cluster, "site-a", "site-b"), ThreadPoolExecutor(16) as pool:
            rules = list(pool.map(find_rule, range(1100)))

        self.assertEqual((rules.count(None), rules.count("max_live_reservations_per_customer")), (1000, 100))


class AdjustmentTest(unittest.TestCase):
    """Carrier b of the path a, b, c, d dies after it has relayed a release, and returns after both write-offs."""

    def test_ledgers_take_the_presumed_credits_when_the_dead_carrier_returns(self):
        links = [create_link(link_id, link_id[0], link_id[1], link_id[0], 20_000) for link_id in ("ab", "bc", "cd")]
        cluster = Cluster(create_topology([create_domain(name, 1, 1001, 333_337) for name in "abcd"], links))
        self.addCleanup(cluster.close)
        cluster.start_nodes()
        origin, beyond = cluster.domains["a"], cluster.domains["c"]
        body = RestartedOriginTest.BODY | {"destination": "site-d", "start": format_time(time.time() + HOUR_S)}
        total_micros = origin.call_until_final("PUT", "feed", body).body["total_micros"]
        with pause_nodes(cluster.list_nodes("d")):
            origin.call_once("DELETE", "feed", timeout_s=1)
            wait_until("c has freed its allocation", lambda: not beyond.read_listing("allocations"))
            signal_nodes(cluster.list_nodes("b"), SIGKILL)
        wait_until("c has credited by its tiers", lambda: beyond.read_listing("credits"))
        for domain in (origin, beyond):
            write_off_neighbour(domain, "b")
        released = origin.call_until_final("DELETE", "feed").body
        self.assertEqual((released["credit_micros"], released["presumed_domains"]), (total_micros, ["b", "c", "d"]))
        self.assertNotIn("VIOLATED", cluster.run_command("audit").stdout)

        start_processes(cluster.list_nodes("b"))

        for domain_id in "dc":
            domain = cluster.domains[domain_id]
            (adjustment,) = wait_until("it has adjusted its credit", lambda: domain.read_listing("adjustments"))
            (credit,) = domain.read_listing("credits")
            self.assertEqual(adjustment["amount_micros"], 1001)
            self.assertEqual(credit["amount_micros"] + 1001, released["credit_micros_by_domain"][domain_id])
        self.assertEqual(origin.call_until_final("DELETE", "feed").body, released)
        for command in ("audit", "reconcile"):
            result = cluster.run_command(command)
            self.assertEqual(result.returncode, 0, result.stdout)
        self.assertIn("presumed credit", result.stdout)
        statement = csv.DictReader(cluster.run_command("carrier", "statement", "--domain", "c").stdout.splitlines())
        self.assertEqual({row["party"]: row["balance_micros"] for row in statement}, {"b": "0", "d": "0", "TOTAL": "0"})
