"""Reservations across domains of 1, 2, 3, 4, 5 and 7 nodes, from quote to release, and their listings."""

import json
import re
import time
from concurrent.futures import ThreadPoolExecutor
from xml.etree import ElementTree

from acceptance.case import ClusterTestCase, create_request_id
from acceptance.cluster import LAUNCHER, run_command
from acceptance.times import format_time, parse_time, wait_until
from acceptance.topologies import CHAIN, CHAIN_PATH

CHAIN_DOMAIN_IDS = ["n3", "n1", "n2", "n4", "n5", "n7"]


class LifecycleTest(ClusterTestCase):
    topology = CHAIN
    default_sites = ("site-n3", "site-n7")

    def test_confirmation_is_listed_at_once_in_every_domain(self):
        reservation = self.assert_confirmed()
        self.assertEqual((reservation["state"], reservation["path"]), ("scheduled", CHAIN_PATH))
        self.assertEqual([hop["domain"] for hop in reservation["hops"]], CHAIN_DOMAIN_IDS)
        for domain_id in reversed(CHAIN_DOMAIN_IDS):
            (charge,) = self.list_records(domain_id, "charges", reservation)
            (decision,) = self.list_records(domain_id, "decisions", reservation)
            self.assertLessEqual({"seq", "attempt", "decision", "reason"}, decision.keys())
            for line in (charge, decision):
                self.assertAlmostEqual(parse_time(line["time"]), time.time(), delta=120)

    def test_every_node_serves_calls_and_names_the_leader(self):
        for node in self.cluster.nodes:
            domain, destination = node.domain, "small-n7" if node.domain.id != "n7" else "small-n3"
            body = self.create_body(source=f"site-{domain.id}", destination=destination, mbps=1)
            response = domain.call_until_final("PUT", node.id, body, url=node.url)
            self.assertIn(response.headers["broker-leader"], domain.urls)
            for url in domain.urls:
                self.assertEqual(
                    domain.call_until_final("GET", node.id, url=url).body, self.assert_status(response, 201)
                )
            self.assert_status(domain.call_until_final("DELETE", node.id, url=node.url), 200)

    def test_status_and_metrics_need_no_token(self):
        for domain_id in CHAIN_DOMAIN_IDS:
            nodes = self.cluster.list_nodes(domain_id)

            def is_status_consistent():
                leader = self.cluster.find_leader(domain_id)
                for node in nodes:
                    role = "leader" if node is leader else "follower"
                    expected = {"node": node.id, "domain": domain_id, "role": role, "leader": leader.id, "ready": True}
                    response = node.domain.send_request("GET", "/v1/status", None, url=node.url)
                    if not expected.items() <= response.body.items() or response.headers["broker-leader"] != leader.url:
                        return False
                return True

            wait_until(f"the nodes of domain={domain_id} agree on their leader", is_status_consistent)
        response = self.origin.send_request("GET", "/metrics", None)
        self.assertRegex(response.headers["content-type"], "^text/plain")
        self.assertIn("bwbroker_holds", response.text)
        for line in response.text.splitlines():
            self.assertRegex(line, re.compile(r"^(# (HELP|TYPE) .+|\w+(\{.*\})? [-+.\dEe]+)$"))

    def test_command_status_and_metric_show_one_release_number(self):
        number = ElementTree.parse(LAUNCHER.with_name("pom.xml")).findtext("{*}version")
        self.assertRegex(number, r"^\d+\.\d+\.\d+$")
        self.assertEqual(run_command("--version").stdout, f"bwbroker {number}\n")
        rows = json.loads(self.cluster.run_command("cluster", "status", "--json").stdout)["nodes"]
        self.assertEqual({row["version"] for row in rows}, {number})
        self.assertEqual(self.origin.send_request("GET", "/v1/status", None).body["version"], number)
        metrics = self.origin.send_request("GET", "/metrics", None).text
        self.assertIn(f'bwbroker_build_info{{version="{number}"}} 1', metrics)

    def test_intervals_are_half_open(self):
        self.assert_confirmed(mbps=10_000)
        self.assert_confirmed(mbps=10_000, offset_s=3600)
        self.assert_confirmed(mbps=10_000, offset_s=-3600)
        self.assert_refused("capacity", "n4", "l45", mbps=1, offset_s=7199)
        self.assert_refused("capacity", "n4", "l45", mbps=1, offset_s=-7199)

    def test_access_links_have_capacity(self):
        self.assert_refused("capacity", "n3", "small-n3", source="small-n3", mbps=5001)
        self.assert_refused("capacity", "n7", "small-n7", destination="small-n7", mbps=5001)
        self.assert_confirmed(source="small-n3", destination="small-n7", mbps=5000)

    def test_race_from_both_directions_fills_the_link_exactly(self):
        directions = [{}, {"source": "site-n7", "destination": "site-n3"}] * 50
        with ThreadPoolExecutor(len(directions)) as executor:
            statuses = list(executor.map(lambda sites: self.send_setup(**sites).status, directions))
        self.assertEqual((statuses.count(201), statuses.count(409)), (10, 90))

    def test_release_frees_capacity_and_changes_no_outcome(self):
        reservation = self.assert_confirmed(mbps=10_000)
        refused = self.assert_refused("capacity", "n4", "l45")
        released = self.assert_call(200, "DELETE", reservation["request_id"])
        self.assertEqual(released["state"], "released")
        self.assertAlmostEqual(parse_time(released["released_at"]), time.time(), delta=120)
        for domain_id in reversed(CHAIN_DOMAIN_IDS):
            self.assertEqual(self.list_records(domain_id, "allocations", reservation), [])
            self.assertEqual(len(self.list_records(domain_id, "credits", reservation)), 1)
        time.sleep(1.1)
        self.assertEqual(self.assert_call(200, "DELETE", reservation["request_id"]), released)
        self.assertEqual(self.assert_call(409, "PUT", refused["request_id"], self.create_body()), refused)
        self.assertEqual(
            self.assert_call(201, "PUT", reservation["request_id"], self.create_body(mbps=10_000)), released
        )
        self.assert_confirmed(mbps=10_000)
        self.assert_call(404, "DELETE", "unknown")

    def test_release_of_an_active_reservation_refunds_the_unused_time(self):
        reservation = self.assert_confirmed(start=format_time(time.time() - 600), duration_s=1200)
        self.assert_call(200, "DELETE", reservation["request_id"])
        (credit,) = self.list_records("n1", "credits", reservation)
        self.assertTrue(0 < credit["amount_micros"] <= CHAIN.compute_usage_micros("n1", 1000, 600), credit)

    def test_short_reservation_ends_by_itself(self):
        start_s = int(time.time()) + 3
        body = self.create_body(source="small-n3", mbps=5000, start=format_time(start_s), duration_s=2)
        reservation = self.assert_call(201, "PUT", "short", body)
        states = ["scheduled", "active", "ended"]

        def poll_state():
            earliest_s = time.time() - 1
            state = self.assert_call(200, "GET", "short")["state"]
            indexes = [(now_s >= start_s) + (now_s >= start_s + 2) for now_s in (earliest_s, time.time())]
            self.assertIn(state, states[indexes[0] : indexes[1] + 1])
            return state == "ended"

        wait_until("the reservation ends", poll_state)
        time.sleep(1)
        for domain_id in CHAIN_DOMAIN_IDS:
            self.assertEqual(self.list_records(domain_id, "allocations", reservation), [])
        self.assertEqual(self.assert_call(201, "PUT", "short", body)["state"], "ended")
        self.assert_confirmed(source="small-n3", mbps=5000, start=None, duration_s=600)
        self.assert_call(200, "DELETE", "short")
        self.assertEqual([line["amount_micros"] for line in self.list_records("n7", "credits", reservation)], [0])

    def test_extension_continues_the_reservation(self):
        base = self.assert_confirmed(mbps=6000)
        for end_offset_s in (5400, 7200):
            body = {"extends": base["request_id"], "duration_s": 1800}
            extension = self.assert_call(201, "PUT", create_request_id(), body)
            self.assertEqual(
                (extension["start"], extension["end"]), (base["end"], format_time(self.start_s + end_offset_s))
            )
            for name in ("source", "destination", "mbps", "path"):
                self.assertEqual(extension[name], base[name])
            second = self.assert_call(201, "PUT", create_request_id(), body)
            self.assertEqual(second["start"], extension["end"])
            self.assert_call(200, "DELETE", second["request_id"])
            self.assert_call(422, "PUT", extension["request_id"], body | {"duration_s": 60})
            expected_base = base | {"extensions": [extension["request_id"]]}
            self.assertEqual(self.assert_call(200, "GET", base["request_id"]), expected_base)
            self.assert_call(200, "DELETE", base["request_id"])
            self.assertEqual(self.assert_call(201, "PUT", extension["request_id"], body), extension)
            base = extension
        self.assert_confirmed(offset_s=7200, mbps=6000)
        refused = self.assert_call(409, "PUT", create_request_id(), {"extends": base["request_id"], "duration_s": 1800})
        self.assertEqual(refused["refusal"]["reason"], "capacity")
        self.assert_rejected(
            {"extends": self.assert_refused("capacity", "n4", "l45", mbps=10_001)["request_id"], "duration_s": 60}
        )
        self.assert_rejected({"extends": "unknown", "duration_s": 60})

    def test_quote_holds_and_records_nothing(self):
        def request_quote(**fields):
            response = self.origin.send_request("POST", "/v1/quotes", self.token, self.create_body(**fields))
            return self.assert_status(response, 200)

        def read_listings():
            return [domain.read_listing(name) for domain in self.domains.values() for name in ("decisions", "holds")]

        listings = read_listings()
        quote = request_quote(mbps=10_000)
        self.assertIs(quote["available"], True)
        for unavailable in (request_quote(mbps=10_001), request_quote(max_price_micros=1)):
            self.assertIs(unavailable["available"], False)
            self.assertLessEqual({"path", "hops", "total_micros"}, unavailable.keys())
        self.assertEqual(read_listings(), listings)
        reservation = self.assert_confirmed(mbps=10_000)
        for name in ("path", "total_micros"):
            self.assertEqual(quote[name], reservation[name])
        full_refund = {"refund_tiers": [{"min_notice_s": 0, "refund_percent": 100}]}
        expected_hops = [
            hop | full_refund | {"refundable_micros": self.topology.compute_usage_micros(hop["domain"], 10_000, 3600)}
            for hop in reservation["hops"]
        ]
        self.assertEqual(quote["hops"], expected_hops)
        self.assertIs(request_quote(mbps=1)["available"], False)

    def test_reservation_pages_and_filters(self):
        confirmed = [self.assert_confirmed(customer="rival", mbps=1) for _ in range(6)]
        refused = self.assert_refused("capacity", "n4", "l45", customer="rival", mbps=10_000)
        for query, limit, expected in (
            ("", 1, [*confirmed, refused]),
            ("", 3, [*confirmed, refused]),
            ("", 7, [*confirmed, refused]),
            ("&outcome=refused", 2, [refused]),
            ("&state=scheduled", 4, confirmed),
            (f"&from={format_time(self.start_s + 3600)}", 4, []),
        ):
            pages = self.origin.read_pages(f"limit={limit}{query}", "rival")
            self.assertLessEqual(max(map(len, pages)), limit)
            self.assertCountEqual([reservation for page in pages for reservation in page], expected)
        for query in ("limit=0", "limit=x", "outcome=x"):
            self.assert_problem(self.origin.send_request("GET", f"/v1/reservations?{query}", self.token), 400)

    def test_operator_listings_continue_after_seq(self):
        for _ in range(3):
            self.assert_call(200, "DELETE", self.assert_confirmed()["request_id"])
        domain = self.domains["n4"]
        for name in ("decisions", "charges", "credits"):
            lines = domain.read_listing(f"{name}?after=0")
            self.assertEqual(domain.read_listing(name), lines)
            self.assertEqual(domain.read_listing(f"{name}?after={lines[-3]['seq']}"), lines[-2:])
            for seq in (lines[-1]["seq"], 2**63 - 1):
                self.assertEqual(domain.read_listing(f"{name}?after={seq}"), [])
            self.assert_problem(domain.send_request("GET", f"/v1/domain/{name}?after=x", domain.operator_token), 400)

    def test_links_listing_has_only_own_links(self):
        for domain_id, domain in self.domains.items():
            expected = {
                link: capacity for link, capacity in CHAIN.capacities.items() if CHAIN.owners[link] == domain_id
            }
            self.assertEqual({link["id"]: link["capacity_mbps"] for link in domain.read_listing("links")}, expected)

    def test_capacity_cannot_be_lowered_below_the_load(self):
        domain = self.domains["n2"]

        def patch_link(link_id, capacity_mbps):
            body = {"capacity_mbps": capacity_mbps}
            return domain.send_request("PATCH", f"/v1/domain/links/{link_id}", domain.operator_token, body)

        self.assert_confirmed(destination="site-n2", mbps=50_000)
        self.assert_problem(patch_link("l12", 49_999), 409)
        self.assert_status(patch_link("l12", 50_000), 200)
        self.assertIn(("l12", 50_000), [(link["id"], link["capacity_mbps"]) for link in domain.read_listing("links")])
        self.assertFalse(
            self.origin.send_request("POST", "/v1/quotes", self.token, self.create_body()).body["available"]
        )
        self.assert_status(patch_link("l12", 100_000), 200)
        self.assert_confirmed(destination="site-n2", mbps=50_000)
        for link_id, capacity_mbps, expected_status in (
            ("l45", 1, 404),
            ("x", 1, 404),
            ("l12", -1, 400),
            ("l12", "1", 400),
        ):
            self.assert_problem(patch_link(link_id, capacity_mbps), expected_status)
