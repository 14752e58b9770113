"""Admission rules, prices and link directions."""

from acceptance.case import ClusterTestCase
from acceptance.topologies import RULES


class AdmissionTest(ClusterTestCase):
    topology = RULES
    default_sites = ("site-a", "site-c")

    def test_limits_are_inclusive(self):
        self.assert_confirmed(mbps=8000, duration_s=7200)
        self.assert_refused("policy", "b", mbps=8001)
        self.assert_refused("policy", "b", duration_s=7201)
        self.assert_confirmed(destination="second-a", mbps=9000)
        self.assert_refused("policy", "a", destination="second-a", mbps=9001)

    def test_denied_customers_and_origins(self):
        self.assert_refused("policy", "b", customer="blocked")
        self.assert_confirmed(customer="blocked", source="site-c", destination="site-d")
        self.assert_refused("policy", "b", source="site-d", destination="site-a")
        self.assert_confirmed(source="site-a", destination="site-d")

    def test_refused_document_matches_the_decisions(self):
        reservation = self.assert_refused("policy", "b", mbps=8001)
        self.assertEqual(
            reservation["hops"], [{"domain": "a", "decision": "admit"}, {"domain": "b", "decision": "refuse"}]
        )
        self.assertNotIn("state", reservation)
        (admission,) = self.list_records("a", "decisions", reservation)
        (refusal,) = self.list_records("b", "decisions", reservation)
        self.assertEqual((refusal["reason"], refusal["attempt"]), ("policy", admission["attempt"]))
        self.assertEqual(self.list_records("c", "decisions", reservation), [])
        self.assert_call(409, "DELETE", reservation["request_id"])

    def test_prices_are_rounded_up_without_overflow(self):
        # b charges 1 micro per Gbps-hour, c nothing, and the product for d exceeds 64 bits.
        for mbps, duration_s, expected_micros in ((1, 1, 8), (1000, 3600, 8), (1000, 3601, 9), (7999, 7199, 23)):
            hops = self.assert_confirmed(destination="site-e", mbps=mbps, duration_s=duration_s)["hops"]
            self.assertEqual([hop["charge_micros"] for hop in hops[1:3]], [expected_micros, 0])
            self.assertEqual(hops[3]["charge_micros"], RULES.compute_price_micros("d", mbps, duration_s))

    def test_price_limit_is_inclusive(self):
        total_micros = 6_200_000 + 8 + 0
        self.assertEqual(self.assert_confirmed(max_price_micros=total_micros)["total_micros"], total_micros)
        self.assert_refused("price", None, max_price_micros=total_micros - 1)
        self.assert_refused("price", None, max_price_micros=0)

    def test_reservation_within_one_domain(self):
        for path in (None, []):
            reservation = self.assert_confirmed(destination="second-a", path=path)
            self.assertEqual((reservation["path"], len(reservation["hops"])), ([], 1))

    def test_one_way_links_carry_one_direction(self):
        for source, destination, link_id in (("site-c", "site-d", "cd"), ("site-d", "site-c", "dc")):
            sites = {"source": source, "destination": destination}
            self.assertEqual(self.assert_confirmed(mbps=20_000, **sites)["path"], [link_id])
            self.assert_refused("capacity", "c", link_id, mbps=1, **sites)
        self.assert_refused("no_route", "e", source="site-e", destination="site-d")
        self.assert_rejected(self.create_body(destination="site-d", path=["ab", "bc1", "dc"]))

    def test_both_directions_share_one_counter(self):
        self.assert_confirmed(mbps=6000, path=["ab", "bc2"])
        reverse = {"source": "site-c", "destination": "site-a", "path": ["bc2", "ab"]}
        self.assert_refused("capacity", "c", "bc2", mbps=4001, **reverse)
        self.assert_confirmed(mbps=4000, **reverse)

    def test_parallel_links_are_both_used(self):
        paths = [self.assert_confirmed(mbps=5000)["path"] for _ in range(4)]
        self.assertCountEqual(paths, [["ab", "bc1"], ["ab", "bc2"]] * 2)
        self.assertEqual(self.assert_status(self.send_setup(mbps=1), 409)["refusal"]["reason"], "capacity")

    def test_diverse_path_may_use_a_parallel_link(self):
        primary = self.assert_confirmed(source="site-b", path=["bc1"])
        backup = self.assert_confirmed(source="site-b", diverse_from=primary["request_id"])
        self.assertEqual(backup["path"], ["bc2"])
        self.assert_refused("no_route", "a", diverse_from=self.assert_confirmed()["request_id"])
