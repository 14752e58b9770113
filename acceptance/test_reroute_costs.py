"""The check of reroutes' costs accepts a feed that returns to its booked path, and rejects falsified amounts."""

import copy

from acceptance.case import ClusterTestCase
from acceptance.disruption_promises import check_reroute_costs
from acceptance.feed_workload import EXPENSIVE_ROUTE
from acceptance.observer import read_reservations
from acceptance.operator_calls import declare_outage, withdraw_outage
from acceptance.test_change_faults import TOPOLOGY
from acceptance.times import HOUR_S, wait_until


class RerouteCostTest(ClusterTestCase):
    topology = TOPOLOGY
    default_sites = ("site-b", "site-d")

    def force_reroute(self, reservation):
        request_id, link_id = reservation["request_id"], reservation["path"][0]
        outage, _ = declare_outage(self.cluster, link_id, link_id, self.start_s, self.start_s + HOUR_S)
        wait_until("the reroute has ended", lambda: self.assert_call(200, "GET", request_id)["state"] == "released")
        withdraw_outage(self.cluster, link_id, outage)
        return self.assert_call(200, "GET", self.assert_call(200, "GET", request_id)["replaced_by"])

    def list_violations(self, reservation, field, change_micros):
        record = copy.deepcopy(self.cluster.record)
        record.reservations[reservation["reservation_id"]][field] += change_micros
        return "\n".join(check_reroute_costs(record))

    def test_feed_returns_to_its_expensive_path(self):
        booked = self.assert_confirmed(**EXPENSIVE_ROUTE)
        cheaper = self.force_reroute(booked)
        returned = self.force_reroute(cheaper)

        self.assertLess(cheaper["total_micros"], booked["total_micros"])
        self.assertEqual(returned["total_micros"], booked["total_micros"])
        read_reservations(self.cluster)
        self.assertEqual(list(check_reroute_costs(self.cluster.record)), [])
        self.assertIn("exceeds the booked total", self.list_violations(returned, "total_micros", 1))
        for replaced in (booked, cheaper):
            expected_text = f"{replaced['reservation_id']} is not credited in full"
            self.assertIn(expected_text, self.list_violations(replaced, "credit_micros", -1))
