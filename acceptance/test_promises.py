"""Shows that each check of promises.py and change_promises.py can fail, by falsifying the record of a real cluster."""

import copy
import time
import unittest
from contextlib import closing
from dataclasses import replace

from acceptance import change_promises, disruption_promises, promises
from acceptance.case import assert_promises
from acceptance.cluster import Cluster
from acceptance.observer import wait_until_reachable
from acceptance.record import Fault, Outage
from acceptance.times import DAY_S, format_time
from acceptance.topologies import PAIR

CONFIRMED_ID = "a/jelvane/confirmed"
REFUSED_ID = "a/jelvane/refused"


class FalsifiedRecordTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        with closing(Cluster(PAIR)) as cluster:
            cluster.start_nodes()
            body = {"source": "site-a", "destination": "site-b", "mbps": 6000, "duration_s": 3600}
            for method, request_id, expected_status in (
                ("PUT", "released", 201),
                ("DELETE", "released", 200),
                ("PUT", "confirmed", 201),
                ("PUT", "refused", 409),
                ("PUT", "confirmed", 201),
            ):
                response = cluster.domains["a"].call_until_final(method, request_id, body if method == "PUT" else None)
                assert response.status == expected_status, response
            wait_until_reachable(cluster)
            assert_promises(cluster)
        cls.original_record = cluster.record

    def setUp(self):
        self.record = copy.deepcopy(self.original_record)
        self.listings = self.record.listings["b"]
        self.sample = self.record.samples[-1]
        self.retry = self.record.calls[-1]

    def assert_violation(self, check, expected_text):
        self.assertIn(expected_text, "\n".join(check(self.record)))

    def test_overbooking_seen_by_clients(self):
        self.record.calls = [call for call in self.record.calls if call.method != "DELETE"]
        self.assert_violation(promises.check_capacity, "link=ab has confirmed peak_mbps=12000")

    def test_overbooking_by_a_confirmation_that_only_the_client_knows(self):
        self.retry.reservation_id = self.retry.response["reservation_id"] = "a/jelvane/lost"
        self.assert_violation(promises.check_capacity, "link=ab has confirmed peak_mbps=12000")

    def test_overbooking_by_a_confirmation_that_only_the_neighbour_knows(self):
        for name, fields in (("allocations", {"links": ["site-b"]}), ("charges", {})):
            self.listings[name].append(self.listings[name][-1] | {"reservation_id": "a/jelvane/lost"} | fields)
        self.assert_violation(promises.check_capacity, "links=['ab'] have peak_mbps=12000")

    def test_overbooking_by_a_hold(self):
        self.sample.holds.append(self.sample.allocations_before[0] | {"reservation_id": REFUSED_ID, "mbps": 4001})
        self.assert_violation(promises.check_capacity, "peak_mbps=10001")

    def test_reported_peak_above_capacity(self):
        self.sample.links[0]["peak_total_mbps"] = 10**9
        self.assert_violation(promises.check_capacity, "out of range")

    def test_lost_confirmation(self):
        del self.record.reservations[CONFIRMED_ID]
        self.assert_violation(promises.check_durability, "has lost")

    def test_confirmation_before_the_last_domain_committed(self):
        later_sample = copy.deepcopy(self.sample)
        later_sample.sent_s += 1
        self.sample.new_charges.clear()
        self.record.samples.append(later_sample)
        self.assert_violation(promises.check_durability, "listed no charge")

    def test_allocation_on_too_few_links(self):
        self.listings["allocations"][0]["links"].pop()
        self.assert_violation(promises.check_durability, "has allocation=")

    def test_missing_decisions(self):
        self.listings["decisions"].clear()
        self.assert_violation(promises.check_durability, "no admit decision")
        self.assert_violation(promises.check_refusals, "without a listed decision")

    def test_late_hold(self):
        self.sample.holds.append(self.sample.allocations_before[0])
        self.sample.sent_s = self.record.reachable_since_s + 10.1
        self.assert_violation(promises.check_holds, "kept holds")

    def test_leaked_allocation(self):
        self.listings["allocations"].append(self.listings["allocations"][0] | {"reservation_id": REFUSED_ID})
        self.assert_violation(promises.check_holds, "leaked allocation")
        self.assert_violation(promises.check_holds, "differ from its allocations")

    def test_double_charge(self):
        self.listings["charges"].append(self.listings["charges"][-1])
        self.assert_violation(promises.check_charges, "unexpected among the charges")
        self.assert_violation(promises.check_charges, "seq does not increase")

    def test_charge_for_a_refusal(self):
        self.listings["charges"].append(self.listings["charges"][-1] | {"reservation_id": REFUSED_ID, "seq": 9})
        self.assert_violation(promises.check_charges, f"unexpected among the charges: ('b', '{REFUSED_ID}'")

    def test_charge_off_by_one_micro(self):
        self.listings["charges"][0]["amount_micros"] -= 1
        self.assert_violation(promises.check_charges, "missing from the charges")
        self.assert_violation(promises.check_charges, "changed or removed a charge")

    def test_missing_credit(self):
        self.listings["credits"].clear()
        self.assert_violation(promises.check_charges, "missing from the credits")

    def test_changed_outcome(self):
        self.retry.response["total_micros"] += 1
        self.assert_violation(promises.check_idempotence, "changed from")

    def test_pending_after_confirmation(self):
        self.retry.status, self.retry.response["outcome"] = 202, "pending"
        self.assert_violation(promises.check_idempotence, "pending after a final answer")

    def test_unknown_after_confirmation(self):
        self.retry.method, self.retry.status, self.retry.response = "GET", 404, {}
        self.assert_violation(promises.check_idempotence, "became unknown")

    def test_refusal_that_would_have_fitted(self):
        self.record.reservations[REFUSED_ID]["mbps"] = 4000
        self.assert_violation(promises.check_refusals, "was refused for capacity")

    def test_refusal_that_no_concurrent_outage_explains(self):
        refused = self.record.reservations[REFUSED_ID]
        refused["mbps"] = 4000
        outage = Outage("ab", refused["start"], refused["end"], sent_s=0)
        self.record.outages = [outage]
        self.assertEqual(list(promises.check_refusals(self.record)), [])
        self.record.outages = [replace(outage, withdrawal_accepted_s=1), replace(outage, sent_s=self.retry.sent_s)]
        self.assert_violation(promises.check_refusals, "was refused for capacity")

    def test_disruption_that_no_operator_has_declared(self):
        released = self.record.reservations["a/jelvane/released"]
        for fields in ({"type": "termination"}, {"type": "outage", "link": "ab", "end": released["end"]}):
            released["disruptions"] = [{"start": released["start"]} | fields]
            self.assert_violation(promises.check_charges, "no operator has declared")

    def test_document_that_states_another_credit(self):
        self.record.reservations["a/jelvane/released"]["credit_micros_by_domain"]["b"] += 1
        self.assert_violation(promises.check_charges, "does not state credit_micros")


class FalsifiedChangeRecordTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        with closing(Cluster(PAIR)) as cluster:
            cluster.start_nodes()
            origin = cluster.domains["a"]
            start = format_time(time.time() + DAY_S)
            body = {"source": "site-a", "destination": "site-b", "mbps": 5000, "start": start, "duration_s": 3600}
            origin.put_group_until_final("match", {"old": body | {"labels": {"match": "m1"}}, "sibling": body})
            for request_id in ("winner", "loser"):
                origin.call_until_final("PUT", request_id, {"replaces": "old"})
            origin.call_until_final("GET", "old")
            wait_until_reachable(cluster)
            assert_promises(cluster)
        cls.original_record = cluster.record

    def setUp(self):
        self.record = copy.deepcopy(self.original_record)
        self.documents = {item["request_id"]: item for item in self.record.reservations.values()}
        self.calls = {call.reservation_id.rpartition("/")[2]: call for call in self.record.calls}

    def assert_violation(self, check, expected_text):
        self.assertIn(expected_text, "\n".join(check(self.record)))

    def test_two_winners(self):
        self.documents["loser"]["outcome"] = "confirmed"
        self.assert_violation(change_promises.check_winners, "but winners=")

    def test_old_reservation_that_is_booked_after_the_confirmation(self):
        self.calls["old"].response["state"] = "scheduled"
        self.assert_violation(change_promises.check_winners, "was not released after")

    def test_old_reservation_that_is_releasing_although_its_path_is_reachable(self):
        self.calls["old"].response["state"] = "releasing"
        for index, call in enumerate(self.record.calls):
            call.sent_s, call.received_s = index, index + 0.01
        winner_s = self.calls["winner"].sent_s
        for faults in ([], [Fault({"b"}, -2, -1)], [Fault({"b"}, len(self.record.calls))], [Fault({"c"}, winner_s)]):
            self.record.faults = faults
            self.assert_violation(change_promises.check_winners, "was not released after")
        self.record.faults = [Fault({"b"}, winner_s, winner_s)]
        self.assertEqual(list(change_promises.check_winners(self.record)), [])

    def test_replacement_during_an_outage_of_a_reservation_that_was_not_booked(self):
        old = self.documents["old"]
        accepted_s = (self.calls["sibling"].received_s + self.calls["winner"].sent_s) / 2
        self.record.outages.append(Outage("ab", old["start"], old["end"], accepted_s, accepted_s))
        self.assertEqual(list(disruption_promises.check_outages(self.record)), [])
        for falsify in (lambda: old.pop("replaced_by"), lambda: setattr(self.calls["old"], "received_s", accepted_s)):
            old["replaced_by"] = "winner"
            falsify()
            self.assert_violation(disruption_promises.check_outages, "winner was sold during")

    def test_race_without_a_winner(self):
        self.documents["old"]["state"] = "scheduled"
        self.assert_violation(change_promises.check_losers, "has no winner")

    def test_room_that_is_sold_during_a_replacement(self):
        winner = self.calls["winner"]
        instant_s = (winner.sent_s + winner.received_s) / 2
        document = self.documents["sibling"] | {"reservation_id": "a/jelvane/racer", "mbps": 1}
        put = replace(winner, reservation_id="a/jelvane/racer", received_s=instant_s, response=document)
        self.record.calls += [put, replace(put, method="DELETE", sent_s=winner.received_s, response=None)]
        self.assert_violation(promises.check_capacity, "link=ab has confirmed peak_mbps=10001")

    def test_lost_labels(self):
        del self.calls["winner"].response["labels"]
        self.assert_violation(change_promises.check_inheritance, "labels is neither")

    def test_partly_confirmed_group(self):
        self.documents["sibling"]["outcome"] = "refused"
        self.assert_violation(change_promises.check_groups, "has outcomes=")

    def test_setup_fee_that_is_not_credited(self):
        self.record.listings["b"]["credits"][0]["amount_micros"] -= PAIR.domains[1]["pricing"]["setup_fee_micros"]
        self.assert_violation(promises.check_charges, "missing from the credits")
