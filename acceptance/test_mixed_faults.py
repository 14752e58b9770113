"""Every kind of call under kills, pauses, partitions, a restore and a dead carrier, checked against the promises."""

import time
import unittest
from dataclasses import replace
from signal import SIGKILL, SIGSTOP
from unittest import mock

from acceptance import feed_promises, firewall, promises, test_change_faults
from acceptance.cluster import signal_nodes, start_processes
from acceptance.disruption_promises import check_events, find_disruption_violations
from acceptance.feed_workload import EXPENSIVE_ROUTE
from acceptance.mixed_workload import MixedWorkload
from acceptance.operator_calls import write_off_neighbour
from acceptance.record import Restore, Sample, WriteOff
from acceptance.topology import Topology, create_domain, create_link

RING = test_change_faults.TOPOLOGY
# The carrier that dies is a third route between a and c. It has no site and owns no link, so no client calls it.
TOPOLOGY = Topology(
    [*RING.domains, create_domain("dead", 1, 1009, 111_119)],
    [*RING.links, *(create_link(f"{end}-dead", end, "dead", end, 30_000) for end in "ac")],
    RING.sites,
)
RESTORED_DOMAIN_ID = "a"


class MixedFaultTest(test_change_faults.RingFaultTestCase):
    topology = TOPOLOGY
    workload_class = MixedWorkload

    def run_carrier_command(self, *arguments):
        result = self.cluster.run_command("carrier", *arguments, "--domain", RESTORED_DOMAIN_ID)
        self.assertEqual(result.returncode, 0, result.stdout)

    def restore_domain(self):
        backup_file, backup_s = self.cluster.work_directory / "backup", time.monotonic()
        self.run_carrier_command("backup", backup_file)
        self.workload.wait_for_confirmations(40, RESTORED_DOMAIN_ID)
        nodes = self.cluster.list_nodes(RESTORED_DOMAIN_ID)
        signal_nodes(nodes, SIGKILL)
        restore = Restore(RESTORED_DOMAIN_ID, backup_s, time.monotonic())
        self.cluster.record.restores.append(restore)
        self.run_carrier_command("restore", backup_file, "--replace-data")
        start_processes(nodes)
        self.cluster.wait_until_ready()
        self.run_carrier_command("resume", "--wait", 60)
        restore.resumed_s = time.monotonic()

    def write_off_dead_carrier(self):
        nodes, leaders = self.cluster.list_nodes("dead"), self.find_leaders("c")
        with self.workload.run_burst():
            self.workload.wait_for_confirmations()
            # The new leader of c inherits holds whose votes it cannot collect, which end with 410.
            signal_nodes(nodes, SIGSTOP)
            time.sleep(0.2)
            stopped_s = time.monotonic()
            signal_nodes(leaders + nodes, SIGKILL)
        del self.cluster.domains["dead"]
        self.cluster.nodes.remove(*nodes)
        start_processes(leaders)
        self.workload.wait_for_confirmations(40)
        self.cluster.record.write_offs.append(WriteOff("dead", time.monotonic(), stopped_s))
        for domain_id in "ac":
            write_off_neighbour(self.cluster.domains[domain_id], "dead")

    @unittest.skipUnless(firewall.IS_AVAILABLE, firewall.SKIP_REASON)
    def test_promises_hold(self):
        with self.run_workload():
            self.run_fault_round("bd")
            self.restore_domain()
            self.workload.wait_for_reroute(EXPENSIVE_ROUTE)
            self.write_off_dead_carrier()
            self.workload.wait_for_confirmations(100)

        self.record, self.events = self.cluster.record, self.workload.complete_feeds()
        self.cluster.keep_directory = True
        self.assertEqual(find_disruption_violations(self.record, self.events)[:5], [])
        self.cluster.keep_directory = False
        self.falsify_feeds()
        self.falsify_restore()
        self.falsify_write_off()

    def assert_detected(self, patch, check, expected_text):
        """`patch` falsifies the record. A test of its own would have to run the faults again."""
        with patch:
            self.assertIn(expected_text, "\n".join(check(self.record)))

    def falsify_feeds(self):
        record, parts_by_feed = self.record, feed_promises.collect_parts(self.record)
        calls_by_feed = {
            feed_id: calls
            for feed_id, calls in feed_promises.collect_final_calls(record).items()
            if not any(part.get("disruptions") for part in parts_by_feed[feed_id])
        }
        feed_id, calls = next(
            (feed_id, calls)
            for feed_id, calls in calls_by_feed.items()
            if record.feeds[feed_id]["state"] == "scheduled" and any(call.status == 201 for call in calls)
        )
        feed, retry = record.feeds[feed_id], [call for call in calls if call.status == 201][-1]
        part = next(part for part in parts_by_feed[feed_id] if part["state"] == "scheduled")
        released_id = next(key for key in calls_by_feed if record.feeds[key]["state"] == "released")
        protected_feed = feed | {"backup": True, "health": "ok"}
        copy = part | {
            "reservation_id": f"{feed_id}-copy",
            "role": "backup" if part["role"] == "primary" else "primary",
        }
        for patch, expected_text in (
            (mock.patch.dict(retry.response, cost_micros=1), "the answer changed"),
            (mock.patch.object(retry, "status", 404), "the status is not documented"),
            (mock.patch.object(retry, "status", 202), "pending after a final answer"),
            (mock.patch.object(retry, "status", 400), "a revision of a booked feed was rejected"),
            (mock.patch.object(record, "feeds", {}), "does not list the feed"),
            (mock.patch.dict(feed, labels={"round": "other"}), "has values="),
            (mock.patch.dict(part, state="released"), "does not cover the feed exactly once"),
            (mock.patch.dict(record.reservations, copy=copy | {"role": part["role"]}), "exactly once"),
            (mock.patch.dict(record.reservations[released_id], state="scheduled"), "has live_parts="),
            (mock.patch.dict(feed, net_micros=feed["net_micros"] + 1), "has net_micros="),
            (mock.patch.dict(record.reservations[feed_id], total_micros=0), "has answered_micros="),
        ):
            self.assert_detected(patch, feed_promises.find_feed_violations, expected_text)
        with mock.patch.dict(feed, protected_feed):
            self.assert_detected(
                mock.patch.dict(record.reservations, copy=copy), feed_promises.check_feed_legs, "not diverse"
            )

    def falsify_restore(self):
        record, (restore,) = self.record, self.record.restores
        recovered = next(
            call
            for call in record.calls
            if call.status == 201
            and call.reservation_id.startswith(f"{RESTORED_DOMAIN_ID}/")
            and restore.backup_s < call.sent_s < call.received_s < restore.stopped_s
        )
        remaining = {key: value for key, value in record.reservations.items() if key != recovered.reservation_id}
        self.assert_detected(
            mock.patch.object(record, "reservations", remaining), promises.check_durability, "has lost"
        )
        empty_sample = Sample(RESTORED_DOMAIN_ID, restore.resumed_s, [], [], [], [], [])
        samples = [*(sample for sample in record.samples if sample.sent_s < restore.stopped_s), empty_sample]
        self.assert_detected(
            mock.patch.object(record, "samples", samples), promises.check_durability, "listed no charge"
        )

        key = (RESTORED_DOMAIN_ID, "jelvane")
        events, request_id = self.events[key], recovered.response["request_id"]
        confirmation = next(event for event in events if event["request_id"] == request_id)
        repetitions = [confirmation | {"seq": events[-1]["seq"] + offset} for offset in (1, 2)]
        for falsified, expected_text in (
            ([event for event in events if event["request_id"] != request_id], "has types=[]"),
            (events + repetitions, f"{recovered.reservation_id} has types="),
            (events + events[-1:], "seq has gaps"),
        ):
            self.assertIn(expected_text, "\n".join(check_events(record, {key: falsified})))

    def falsify_write_off(self):
        record = self.record
        confirmations = {call.reservation_id: call for call in record.calls if call.status == 201}
        terminated = next(
            reservation
            for reservation in promises.list_by_outcome(record, "confirmed")
            if reservation["reservation_id"] in confirmations
            and reservation["reservation_id"] not in record.termination_sent_s
            and any(item.get("reason") == "insolvent" for item in reservation.get("disruptions", []))
        )
        call = confirmations[terminated["reservation_id"]]
        credit, *_ = (line for line in record.listings["a"]["credits"] if line["reservation_id"] == call.reservation_id)
        self.assert_detected(mock.patch.object(record, "write_offs", []), promises.check_charges, "no operator has")
        self.assert_detected(
            mock.patch.dict(credit, amount_micros=0), promises.check_charges, "missing from the credits"
        )
        with mock.patch.dict(terminated, written_off=True):
            self.assert_detected(
                mock.patch.dict(credit, amount_micros=0), promises.check_charges, "for the written-off"
            )
        earlier_call = replace(call, status=410, response={}, received_s=0)
        for expected_text in ("as written off", "another answer after 410"):
            patch = mock.patch.object(record, "calls", [earlier_call, call])
            self.assert_detected(patch, promises.check_idempotence, expected_text)
