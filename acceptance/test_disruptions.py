"""Event feeds, outages, terminations, write-offs and removals, each with a failover, a restore or an absent carrier."""

import time
from concurrent.futures import ThreadPoolExecutor
from signal import SIGKILL

from acceptance.case import ClusterTestCase, create_request_id
from acceptance.cluster import pause_nodes, signal_nodes, start_processes
from acceptance.operator_calls import (
    call_operator,
    declare_outage,
    read_event_page,
    read_events,
    terminate_reservation,
    withdraw_outage,
)
from acceptance.record import WriteOff
from acceptance.times import HOUR_S, wait_until
from acceptance.topologies import create_topology
from acceptance.topology import create_domain, create_link, create_site

# From a to z through b or c at equal prices, or through `costly`.
TOPOLOGY = create_topology(
    [
        create_domain("a", 3, 1001, 333_337),
        *(create_domain(name, 1, 1003, 700_001) for name in "bcz"),
        create_domain("costly", 1, 1007, 9_000_001),
    ],
    [create_link(f"{end}-{name}", end, name, name, 12_000) for name in ("b", "c", "costly") for end in "az"],
    create_site("spare", "b"),
)
B_PATH, C_PATH, COSTLY_PATH = ([f"a-{name}", f"z-{name}"] for name in ("b", "c", "costly"))


class DisruptionTestCase(ClusterTestCase):
    topology = TOPOLOGY
    default_sites = ("site-a", "site-z")

    def setUp(self):
        super().setUp()
        self.cluster.wait_until_ready()
        self.after_seq = max((event["seq"] for event in read_events(self.origin, "jelvane")), default=0)

    def declare_outage(self, link_id):
        return declare_outage(self.cluster, create_request_id(), link_id, self.start_s, self.start_s + HOUR_S)

    def read_document(self, reservation):
        return self.assert_call(200, "GET", reservation["request_id"])

    def wait_for_state(self, reservation, state):
        wait_until(f"state={state}", lambda: self.read_document(reservation)["state"] == state, timeout_s=20)
        return self.read_document(reservation)

    def wait_for_reroute(self, reservation):
        request_id = self.wait_for_state(reservation, "released")["replaced_by"]
        return wait_until(
            "the reroute is confirmed",
            lambda: (document := self.assert_call(200, "GET", request_id)).get("state") and document,
        )

    def list_event_types(self, reservation):
        events = read_events(self.origin, "jelvane", self.after_seq)
        return [event["type"] for event in events if event["request_id"] == reservation["request_id"]]

    def run_command(self, *arguments, expected_code=0):
        result = self.cluster.run_command(*arguments)
        self.assertEqual(result.returncode, expected_code, result.stdout)
        return result.stdout


class DisruptionTest(DisruptionTestCase):
    def test_long_poll_through_a_follower_waits_for_its_own_event(self):
        url = self.cluster.list_followers("a")[0].url
        with ThreadPoolExecutor() as executor:
            poll = executor.submit(read_event_page, self.origin, "jelvane", self.after_seq, 20, url)
            self.assert_confirmed(customer="rival")
            # Longer than the timeout of a forwarded call.
            time.sleep(6)
            self.assertFalse(poll.done())
            request_id = self.assert_confirmed()["request_id"]
            self.assertEqual(
                [(event["type"], event["request_id"]) for event in poll.result(5)], [("confirmed", request_id)]
            )

    def test_outage_reroutes_and_sells_nothing_until_it_is_withdrawn(self):
        feed = self.assert_confirmed(path=B_PATH, labels={"match": "m1"})
        later = self.assert_confirmed(offset_s=HOUR_S, path=B_PATH)
        outage, answer = self.declare_outage("z-b")
        self.assertEqual([item["reservation_id"] for item in answer["affected"]], [feed["reservation_id"]])
        reroute = self.wait_for_reroute(feed)
        self.assertEqual(reroute["path"], C_PATH)
        for name in ("start", "end", "mbps", "labels", "total_micros"):
            self.assertEqual(reroute[name], feed[name])
        self.assertEqual(self.list_event_types(feed), ["confirmed", "impaired", "replaced", "restored"])
        self.assertEqual(self.read_document(later), later)
        self.assert_refused("capacity", "b", "z-b", path=B_PATH, mbps=1)
        withdraw_outage(self.cluster, answer["id"], outage)
        self.assert_confirmed(path=B_PATH, mbps=12_000)

    def test_reroute_stays_diverse_and_within_the_price(self):
        feed = self.assert_confirmed(path=B_PATH)
        self.assert_confirmed(path=C_PATH, diverse_from=feed["request_id"])
        high_limit_feed = self.assert_confirmed(path=B_PATH, max_price_micros=20_000_000)
        self.assert_confirmed(path=C_PATH, diverse_from=high_limit_feed["request_id"])
        self.declare_outage("a-b")
        self.assertEqual(self.wait_for_reroute(high_limit_feed)["path"], COSTLY_PATH)
        wait_until(
            "a reroute is refused",
            lambda: "refused" in [event["type"] for event in read_events(self.origin, "jelvane", self.after_seq)],
        )
        self.assertEqual(self.read_document(feed)["state"], "impaired")
        self.assert_call(409, "PUT", create_request_id(), {"replaces": feed["request_id"], "mbps": feed["mbps"] + 1})
        body = {"replaces": feed["request_id"], "path": COSTLY_PATH}
        self.assert_call(201, "PUT", create_request_id(), body)

    def test_termination_frees_the_link_while_the_origin_is_silent(self):
        feed = self.assert_confirmed(path=B_PATH, mbps=12_000)
        with pause_nodes(self.cluster.list_nodes("a")):
            self.assert_status(terminate_reservation(self.cluster, "b", feed["reservation_id"]), 202)
            self.assert_confirmed(source="site-z", destination="site-b", path=["z-b"], mbps=12_000)
        wait_until(
            "the termination is complete",
            lambda: terminate_reservation(self.cluster, "b", feed["reservation_id"]).status == 200,
        )
        document = self.read_document(feed)
        self.assertEqual(
            (document["credit_micros"], document["disruptions"][0]["reason"]), (feed["total_micros"], "unpaid")
        )
        self.assertEqual(self.list_event_types(feed), ["confirmed", "terminated"])
        self.assert_status(terminate_reservation(self.cluster, "c", feed["reservation_id"]), 404)
        self.run_command("reconcile")


class RestoredDisruptionTest(DisruptionTestCase):
    def check_restore(self, domain_id):
        """The lost period has a reroute, and a termination by each domain of the path."""
        backup_file = self.cluster.work_directory / create_request_id()
        feeds = [self.assert_confirmed(offset_s=HOUR_S, path=B_PATH) for _ in "abz"]
        self.run_command("carrier", "backup", backup_file, "--domain", domain_id)
        feeds += [self.assert_confirmed(offset_s=HOUR_S, path=B_PATH) for _ in "abz"]
        for feed, terminator_id in zip(feeds, "abzabz"):
            self.assert_status(terminate_reservation(self.cluster, terminator_id, feed["reservation_id"]), 200)
        feeds.append(self.assert_confirmed(path=B_PATH))
        self.declare_outage("z-b")
        feeds.append(self.wait_for_reroute(feeds[-1]))
        expected = [self.read_document(feed) for feed in feeds]
        last_seq = read_events(self.domains[domain_id], "")[-1]["seq"]

        nodes = self.cluster.list_nodes(domain_id)
        signal_nodes(nodes, SIGKILL)
        self.run_command("carrier", "restore", backup_file, "--replace-data", "--domain", domain_id)
        start_processes(nodes)
        self.run_command("carrier", "resume", "--domain", domain_id)

        self.assertEqual([self.wait_for_state(item, item["state"]) for item in expected], expected)
        self.assertEqual(
            [[name for name in self.list_event_types(feed) if name != "restored"][-1] for feed in feeds],
            ["terminated"] * 6 + ["replaced", "confirmed"],
        )
        later = self.assert_confirmed(offset_s=2 * HOUR_S, path=B_PATH)
        last_event = read_events(self.domains[domain_id], "", last_seq)[-1]
        self.assertEqual(last_event["reservation_id"], later["reservation_id"])
        self.run_command("reconcile")

    def test_restored_origin(self):
        self.check_restore("a")

    def test_restored_transit(self):
        self.check_restore("b")


class WriteOffTest(DisruptionTestCase):
    def test_written_off_neighbour_returns(self):
        b, z = self.domains["b"], self.domains["z"]
        feed = self.assert_confirmed(path=B_PATH, mbps=12_000)
        write_off = {"neighbour": "a", "reason": "insolvent"}
        self.assert_problem(call_operator(b, "POST", "write-offs", write_off), 409)
        request_id, body = create_request_id(), self.create_body(offset_s=HOUR_S, path=B_PATH, mbps=12_000)
        with pause_nodes(self.cluster.list_nodes("z")):
            self.origin.call_once("PUT", request_id, body, timeout_s=0.5)
            signal_nodes(self.cluster.list_nodes("a"), SIGKILL)
        wait_until("z holds the request", lambda: z.read_listing("holds"))
        reverse = {"source": "site-z", "destination": "site-b", "path": ["z-b"], "mbps": 12_000}
        self.assert_refused("timeout", "b", "z-b", offset_s=HOUR_S, **reverse)
        for path in ("links/a-b", "descriptors/a"):
            self.assert_problem(call_operator(b, "DELETE", path), 409)

        self.cluster.record.write_offs.append(WriteOff("a", time.monotonic()))
        answer = self.assert_status(call_operator(b, "POST", "write-offs", write_off), 200)
        self.assertEqual((answer["hold_count"], answer["allocation_count"]), (1, 1))
        wait_until("z is free", lambda: not z.read_listing("holds") + z.read_listing("allocations"))
        self.assert_confirmed(duration_s=2 * HOUR_S, **reverse)

        start_processes(self.cluster.list_nodes("a"))
        self.assert_problem(self.origin.call_until_final("PUT", request_id, body), 410)
        for domain_id in self.domains:
            self.assertEqual(self.list_records(domain_id, "charges", {"reservation_id": f"a/jelvane/{request_id}"}), [])
        self.wait_for_state(feed, "released")
        self.assertEqual({link["id"]: link["peak_total_mbps"] for link in b.read_listing("links")}["z-b"], 12_000)
        self.run_command("audit")
        self.run_command("reconcile")


class RemovalTest(DisruptionTestCase):
    def test_removed_link_and_site_are_not_sold(self):
        b, c = self.domains["b"], self.domains["c"]
        feed = self.assert_confirmed(path=C_PATH)
        self.assert_problem(call_operator(c, "DELETE", "links/z-c"), 409)
        self.assert_call(200, "DELETE", feed["request_id"])
        deadline_s = time.monotonic() + 90
        self.assert_status(call_operator(c, "DELETE", "links/z-c"), 200)
        self.assert_status(call_operator(b, "DELETE", "sites/spare"), 200)
        for fields in ({"path": C_PATH}, {"destination": "spare"}):
            # The owner refuses it until the origin has the new descriptor.
            while (status := self.send_setup(**fields).status) == 409:
                self.assertLess(time.monotonic(), deadline_s)
            self.assertEqual(status, 400)
        for _ in range(8):
            reservation = self.assert_confirmed()
            self.assertNotEqual(reservation["path"], C_PATH)
            self.assert_call(200, "DELETE", reservation["request_id"])
        self.assert_status(call_operator(c, "DELETE", "descriptors/z"), 200)
        self.assertEqual(self.read_document(feed)["state"], "released")
