"""No configuration stalls a domain, charges nothing by omission, or brings back a retired CA."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from signal import SIGKILL

from acceptance.case import ClusterTestCase
from acceptance.cluster import start_processes
from acceptance.second_customer import run_second_customer
from acceptance.times import DAY_S, HOUR_S, format_time
from acceptance.topology import LARGE_CAPACITY_MBPS, Topology, create_domain, create_link, create_site

SITE_COUNT = 3000
WINDOW_COUNT = 1000
PRICING = {"setup_fee_micros": 1000, "micros_per_gbps_hour": 1000}
DOUBLING_RULE = "customer == 'rival' || size([customer]" + ".map(s, s + s)" * 40 + "[0]) > 0"


class ConfigurationTest(ClusterTestCase):
    topology = Topology(
        [create_domain(domain_id, count, 1000, 1000) for domain_id, count in (("a", 1), ("b", 3), ("c", 1))],
        [create_link("a-b", "a", "b", "b", LARGE_CAPACITY_MBPS), create_link("b-c", "b", "c", "b", 1000)],
        [create_site("site-a", "a"), create_site("site-b", "b"), create_site("site-c", "c")]
        + [create_site(f"broadcast-venue-number-{index:04}", "b") for index in range(SITE_COUNT)],
    )
    default_sites = ("site-a", "site-b")

    def send_operator(self, domain_id, method, name, body=None):
        domain = self.domains[domain_id]
        return domain.send_request(method, f"/v1/domain/{name}", domain.operator_token, body)

    def call_operator(self, *arguments, expected_status=200):
        return self.assert_status(self.send_operator(*arguments), expected_status)

    def set_terms(self, terms):
        self.addCleanup(self.call_operator, "b", "PUT", "terms", {"pricing": PRICING})
        self.call_operator("b", "PUT", "terms", terms)

    def add_capacity(self, domain_id, collection, link_id, **fields):
        self.call_operator(domain_id, "PUT", f"{collection}/{link_id}", fields)
        self.topology.owners[link_id] = domain_id
        self.topology.capacities[link_id] = fields["capacity_mbps"]

    def run_carrier(self, domain_id, *arguments, expected_code=0):
        result = self.cluster.run_command("carrier", *arguments, "--domain", domain_id)
        self.assertEqual(result.returncode, expected_code, result.stdout)
        return result.stdout

    def export_descriptor(self, domain_id, file_name):
        file = self.cluster.work_directory / file_name
        file.write_text(self.run_carrier(domain_id, "descriptor"))
        return file

    def test_expensive_rule_is_rejected(self):
        terms = {"pricing": PRICING, "admission": {"rules": [{"name": "doubling", "expression": DOUBLING_RULE}]}}
        with run_second_customer(self.cluster, *self.default_sites):
            problem = self.call_operator("b", "PUT", "terms", terms, expected_status=400)
            self.assertIn("rule doubling is too expensive", problem["detail"])
            self.assert_confirmed()

    def test_rules_apply_to_the_first_requests_after_a_restart(self):
        self.set_terms({"pricing": PRICING, "admission": {"rules": [{"name": "small", "expression": "mbps < 5000"}]}})
        nodes = self.cluster.list_nodes("b")
        for node in nodes:
            node.send_signal(SIGKILL)
        start_processes(nodes)
        self.cluster.find_leader("b")
        refused = self.assert_refused("policy", "b", source="site-b", destination="site-c", mbps=5000)
        self.assertEqual(refused["refusal"]["rule"], "small")
        self.cluster.start_nodes()
        self.assert_confirmed()

    def test_terms_need_every_price(self):
        original = self.call_operator("b", "GET", "terms")
        for terms, field in (
            ({}, "pricing"),
            ({"pricing": None}, "pricing"),
            ({"pricing": {"micros_per_gbps_hour": 1}}, "pricing.setup_fee_micros"),
            ({"pricing": {"setup_fee_micros": 1}}, "pricing.micros_per_gbps_hour"),
            ({"pricing": PRICING | {"rates": [{"neighbour": "a"}]}}, "pricing.rates[0].micros_per_gbps_hour"),
            ({"pricing": PRICING, "refund_tiers": [{"min_notice_s": 0}]}, "refund_tiers[0].refund_percent"),
        ):
            self.assertEqual(self.call_operator("b", "PUT", "terms", terms, expected_status=400)["field"], field)
        self.assertEqual(self.call_operator("b", "GET", "terms"), original)

    def test_ten_year_quotes_with_hourly_rates(self):
        rates = [
            {"from": f"{hour:02}:00", "to": f"{hour + 1:02}:00", "micros_per_gbps_hour": 1000} for hour in range(24)
        ]
        self.set_terms({"pricing": PRICING | {"time_zone": "Europe/Madrid", "rates": rates}})
        body = self.create_body(duration_s=3650 * DAY_S)
        with run_second_customer(self.cluster, *self.default_sites), ThreadPoolExecutor(200) as executor:
            responses = list(
                executor.map(lambda _: self.origin.send_request("POST", "/v1/quotes", self.token, body), range(1000))
            )
        expected_micros = 2 * self.topology.compute_price_micros("b", 1000, body["duration_s"])
        self.assertEqual({response.body.get("total_micros") for response in responses}, {expected_micros})

    def test_changes_with_many_sites_and_windows(self):
        def put_window(index):
            start_s = int(time.time()) + (index - WINDOW_COUNT) * HOUR_S
            window = {"link": "a-b", "start": format_time(start_s), "end": format_time(start_s + 60)}
            self.call_operator("b", "PUT", f"maintenance/w{index}", window | {"capacity_mbps": 0})

        def set_capacity(index):
            site_id = f"broadcast-venue-number-{index:04}"
            self.call_operator("b", "PATCH", f"links/{site_id}", {"capacity_mbps": index})

        with run_second_customer(self.cluster, *self.default_sites), ThreadPoolExecutor(50) as executor:
            list(executor.map(put_window, range(WINDOW_COUNT)))
            list(executor.map(set_capacity, range(200)))
        self.assertEqual(len(self.domains["b"].read_listing("maintenance")), WINDOW_COUNT)

    def test_large_descriptor_is_imported(self):
        self.add_capacity("b", "sites", "new-venue", capacity_mbps=1000)
        file = self.export_descriptor("b", "large.json")
        self.assertGreater(len(json.dumps(json.loads(file.read_text()), separators=(",", ":"))), 64 << 10)
        with run_second_customer(self.cluster, *self.default_sites):
            self.run_carrier("a", "import", file)
        quote = self.origin.send_request("POST", "/v1/quotes", self.token, self.create_body(destination="new-venue"))
        self.assertTrue(self.assert_status(quote, 200)["available"])

    def test_descriptor_without_a_serial_is_imported(self):
        # No test edits the descriptor of a, so the other domains have the initial one.
        descriptor = self.call_operator("a", "GET", "descriptor")
        self.assertEqual(int(descriptor["serial"]), 1)
        unnumbered = {name: value for name, value in descriptor.items() if name != "serial"}
        for domain_id in ("b", "c"):
            self.assertEqual(self.call_operator(domain_id, "PUT", "descriptors/a", unnumbered), unnumbered)
            self.assertEqual(self.call_operator(domain_id, "PUT", "descriptors/a", descriptor), descriptor)

    def test_older_descriptor_is_rejected(self):
        old = self.call_operator("c", "GET", "descriptor")
        unnumbered = {name: value for name, value in old.items() if name != "serial"}
        for step in ("stage-ca", "activate-ca", "retire-ca"):
            self.run_carrier("c", "certificate", step)
        self.domains["c"]._tls_context.load_verify_locations(self.domains["c"].ca_file)
        new = self.call_operator("c", "GET", "descriptor")
        self.call_operator("b", "PUT", "descriptors/c", new)
        for descriptor in (old, unnumbered, old | {"serial": new.get("serial")}):
            problem = self.call_operator("b", "PUT", "descriptors/c", descriptor, expected_status=409)
            self.assertEqual(problem["field"], "serial")
        self.call_operator("b", "PUT", "descriptors/c", new)
        directory = self.domains["b"].send_request("GET", "/v1/directory", self.domains["b"].operator_token).body
        self.assertEqual(directory["domains"][2]["ca_certificates"], new["ca_certificates"])

    def test_up_names_a_link_that_is_not_imported(self):
        self.add_capacity("c", "links", "c-a", a="c", b="a", capacity_mbps=0)
        with run_second_customer(self.cluster, *self.default_sites):
            result = self.cluster.run_command("cluster", "up", "--timeout", 20)
        self.run_carrier("a", "import", self.export_descriptor("c", "linked.json"))
        self.assertEqual(result.returncode, 0, result.stdout)
        self.assertIn("domain a has not imported the link to c", result.stdout)
        self.assertNotIn("warning", self.cluster.run_command("cluster", "up").stdout)
