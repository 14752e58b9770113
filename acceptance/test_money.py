"""Time that has ended, time that is bought twice, backdated releases, and the limit on live reservations."""

import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from signal import SIGTERM

from acceptance.case import ClusterTestCase, create_request_id
from acceptance.cluster import Cluster, signal_nodes
from acceptance.second_customer import run_second_customer
from acceptance.times import HOUR_S, format_time, parse_time
from acceptance.topologies import PAIR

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

    def test_limit_of_one_customer_leaves_room_for_another(self):
        restart_domain(self.cluster, "a", "maxLiveReservations=4000")

        def find_rule(index):
            body = self.BODY | {"start": format_time(time.time() + HOUR_S + 7 * index)}
            return self.origin.call_until_final("PUT", f"r{index}", body).body.get("refusal", {}).get("rule")

        with run_second_customer(self.cluster, "site-a", "site-b"), ThreadPoolExecutor(16) as pool:
            rules = list(pool.map(find_rule, range(1100)))

        self.assertEqual((rules.count(None), rules.count("max_live_reservations_per_customer")), (1000, 100))
