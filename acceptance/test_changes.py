"""Replacements, groups and alternatives on full links, and after a restore."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from signal import SIGKILL
from unittest import TestCase

from acceptance.case import ClusterTestCase, create_request_id
from acceptance.cluster import Cluster, signal_nodes, start_processes
from acceptance.promises import compute_peak_mbps, group_by_link
from acceptance.times import DAY_S, HOUR_S, format_time
from acceptance.topologies import create_topology
from acceptance.topology import create_domain, create_link

CAPACITY_MBPS = 12_000
# Two routes from a to c, and one from a to e.
TOPOLOGY = create_topology(
    [create_domain(name, 1, 1001 + index, 333_337 * (index + 1)) for index, name in enumerate("abcde")],
    [create_link(a + b, a, b, b, CAPACITY_MBPS) for a, b in ("ab", "bc", "ad", "dc", "ce")],
)
PATH = ["ab", "bc"]
ROUTES = (PATH, ["ad", "dc"])
SLOT_S = 900


class ChangeTestCase(ClusterTestCase):
    topology = TOPOLOGY
    default_sites = ("site-a", "site-c")

    def assert_group(self, expected_status, *bodies):
        response = self.origin.put_group_until_final(create_request_id(), {create_request_id(): b for b in bodies})
        return self.assert_status(response, expected_status)["reservations"]

    def create_change(self, old, **fields):
        return {"replaces": old["request_id"]} | fields


class ChangeTest(ChangeTestCase):
    def test_match_moves_on_a_full_link_at_no_cost(self):
        feeds = self.assert_group(201, *[self.create_body(path=PATH, duration_s=3 * HOUR_S)] * 12)
        start = format_time(self.start_s + 2 * HOUR_S)
        moved = self.assert_group(201, *(self.create_change(feed, start=start) for feed in feeds))
        for feed, replacement in zip(feeds, moved):
            old = self.assert_call(200, "GET", feed["request_id"])
            self.assertEqual(old["credit_micros"], replacement["total_micros"])

    def test_group_moves_consecutive_members(self):
        def format_start(offset_s):
            return format_time(self.start_s + offset_s)

        offsets_s = (0, HOUR_S)
        feeds = self.assert_group(
            201, *(self.create_body(path=PATH, mbps=8000, start=format_start(s), duration_s=HOUR_S) for s in offsets_s)
        )
        changes = [self.create_change(f, path=PATH, start=format_start(s + 1800)) for f, s in zip(feeds, offsets_s)]
        for feed, replacement in zip(feeds, self.assert_group(201, *changes)):
            old = self.assert_call(200, "GET", feed["request_id"])
            self.assertEqual(old["credit_micros"], replacement["total_micros"])

    def test_group_shifts_bandwidth_between_members(self):
        large, small = self.assert_group(201, *(self.create_body(path=PATH, mbps=mbps) for mbps in (8000, 4000)))
        self.assert_group(
            201,
            self.create_body(path=PATH, mbps=1000),
            self.create_change(small, path=PATH, mbps=8000),
            self.create_change(large, path=PATH, mbps=3000),
        )
        self.assert_group(409, self.create_body(path=PATH, mbps=1))

    def test_refused_group_leaves_every_old_reservation_untouched(self):
        feeds = self.assert_group(201, *[self.create_body(path=PATH, mbps=4000)] * 3)
        self.assert_group(409, *(self.create_change(feed, mbps=4000 + index) for index, feed in enumerate(feeds)))
        self.assertEqual([self.assert_call(200, "GET", feed["request_id"]) for feed in feeds], feeds)

    def test_one_of_many_racing_replacements_wins(self):
        old = self.assert_confirmed(path=PATH, mbps=CAPACITY_MBPS)

        def send_replacement(index):
            body = self.create_change(old, start=format_time(self.start_s + index))
            return self.origin.call_until_final("PUT", create_request_id(), body).status

        with ThreadPoolExecutor(16) as executor:
            self.assertEqual(sorted(executor.map(send_replacement, range(16))), [201] + [409] * 15)

    def test_racing_groups_fill_the_link(self):
        def send_group(index):
            sites = {"source": "site-c", "destination": "site-a", "path": PATH[::-1]} if index % 2 else {"path": PATH}
            body = self.create_body(**sites)
            members = {create_request_id(): body for _ in range(4)}
            return self.find_origin(body).put_group_until_final(create_request_id(), members).status

        with ThreadPoolExecutor(12) as executor:
            self.assertEqual(sorted(executor.map(send_group, range(12))), [201] * 3 + [409] * 9)

    def test_running_reservation_is_upgraded_without_a_gap(self):
        old = self.assert_confirmed(path=PATH, mbps=8000, start=format_time(time.time() - 600))
        new = self.assert_call(201, "PUT", create_request_id(), self.create_change(old, mbps=CAPACITY_MBPS))
        released_at = self.assert_call(200, "GET", old["request_id"])["released_at"]
        self.assertEqual((new["start"], new["end"]), (released_at, old["end"]))

    def test_alternatives_equal_those_of_an_exhaustive_search(self):
        generator = random.Random(1)

        def create_random_body(**fields):
            offset_s, duration_s = SLOT_S * generator.randrange(24, 56), SLOT_S * generator.randint(1, 8)
            return self.create_body(offset_s, duration_s=duration_s, **fields)

        bookings = []
        for link in generator.choices(TOPOLOGY.links[:4], k=50):
            sites = {"source": f"site-{link['a']}", "destination": f"site-{link['b']}"}
            body = create_random_body(mbps=generator.randint(1000, 8000), path=[link["id"]], **sites)
            bookings.append(self.find_origin(body).call_until_final("PUT", create_request_id(), body).body)
        bookings += [self.send_setup(**create_random_body(mbps=2000)).body for _ in range(10)]
        bookings = [booking for booking in bookings if booking["outcome"] == "confirmed"]
        replaceable = [item for item in bookings if (item["source"], item["destination"]) == self.default_sites]
        unavailable_count = 0
        for old in generator.choices([None] * len(replaceable) + replaceable, k=150):
            body = create_random_body(mbps=generator.randint(2000, CAPACITY_MBPS), alternatives=True)
            body |= self.create_change(old) if old else {}
            quote = self.assert_status(self.origin.send_request("POST", "/v1/quotes", self.token, body), 200)
            expected = self.search_alternatives([item for item in bookings if item is not old], body)
            self.assertEqual((quote["available"], quote.get("alternatives")), (not expected, expected), body)
            unavailable_count += not quote["available"]
        self.assertGreater(unavailable_count, 50)

    def search_alternatives(self, bookings, body):
        """Returns None if `body` fits. All times are multiples of SLOT_S, and so are the nearest starts."""
        loads = group_by_link(bookings)
        room_mbps = {
            format_time(start_s): max(
                CAPACITY_MBPS
                - max(
                    compute_peak_mbps(loads[link_id], format_time(start_s), format_time(start_s + body["duration_s"]))
                    for link_id in route
                )
                for route in ROUTES
            )
            for start_s in range(self.start_s, self.start_s + DAY_S, SLOT_S)
        }
        starts = [start for start, mbps in room_mbps.items() if mbps >= body["mbps"]]
        if body["start"] in starts:
            return None
        return {
            "max_mbps": room_mbps[body["start"]],
            "earlier_start": max(start for start in starts if start < body["start"]),
            "later_start": min(start for start in starts if start > body["start"]),
        }


class RestoredChangeTest(ChangeTestCase):
    def run_command(self, *arguments):
        result = self.cluster.run_command(*arguments)
        self.assertEqual(result.returncode, 0, result.stdout)

    def check_restore(self, domain_id):
        """The lost period has a chain of replacements, a reroute, a replaced group and a release."""
        backup_file = self.cluster.work_directory / create_request_id()
        labelled = self.create_body(path=PATH, mbps=4000, labels={"match": "m1"})
        feeds = self.assert_group(201, labelled, labelled, labelled)
        self.run_command("carrier", "backup", backup_file, "--domain", domain_id)
        group_id = create_request_id()
        members = {create_request_id(): self.create_change(feed, duration_s=2 * HOUR_S) for feed in feeds}
        feeds += self.assert_status(self.origin.put_group_until_final(group_id, members), 201)["reservations"]
        for old, fields in zip(feeds[3:], ({"path": ROUTES[1]}, {"mbps": 8000}, {"mbps": 1000})):
            feeds.append(self.assert_call(201, "PUT", create_request_id(), self.create_change(old, **fields)))
        self.assert_call(200, "DELETE", feeds[-1]["request_id"])
        expected = [self.assert_call(200, "GET", feed["request_id"]) for feed in feeds]

        nodes = self.cluster.list_nodes(domain_id)
        signal_nodes(nodes, SIGKILL)
        self.run_command("carrier", "restore", backup_file, "--replace-data", "--domain", domain_id)
        start_processes(nodes)
        self.run_command("carrier", "resume", "--domain", domain_id)

        self.assert_status(self.origin.put_group_until_final(group_id, members), 201)
        self.assertEqual([self.assert_call(200, "GET", feed["request_id"]) for feed in feeds], expected)
        self.assert_refused("capacity", "b", "ab", path=PATH, mbps=4001)
        self.assert_confirmed(path=PATH, mbps=4000)
        self.run_command("audit")
        self.run_command("reconcile")

    def test_restored_origin(self):
        self.check_restore("a")

    def test_restored_transit(self):
        self.check_restore("b")

    def test_restored_last_domain(self):
        self.check_restore("c")


class RefundTierTest(TestCase):
    """Both domains keep half of the usage price of a release with less than two days' notice."""

    @classmethod
    def setUpClass(cls):
        tiers = [{"min_notice_s": 2 * DAY_S, "refund_percent": 100}, {"min_notice_s": 0, "refund_percent": 50}]
        domains = [create_domain(name, 1, 1000, 1_000_000) | {"refund_tiers": tiers} for name in "ab"]
        topology = create_topology(domains, [create_link("ab", "a", "b", "b", 1_000_000)])
        cluster = cls.enterClassContext(closing(Cluster(topology)))
        cluster.start_nodes()
        cls.origin = cluster.domains["a"]
        cls.start_s = int(time.time()) + DAY_S

    def compute_net_micros(self, *changes):
        """Books 8 Gbps for an hour, applies `changes` in turn, and releases the result."""
        body = {"source": "site-a", "destination": "site-b", "mbps": 8000, "duration_s": HOUR_S}
        request_ids = [create_request_id()]
        self.origin.call_until_final("PUT", request_ids[0], body | {"start": format_time(self.start_s)})
        for change in changes:
            request_ids.append(create_request_id())
            self.origin.call_until_final("PUT", request_ids[-1], change | {"replaces": request_ids[-2]})
        documents = [self.origin.call_until_final("DELETE", request_id).body for request_id in reversed(request_ids)]
        return sum(document["total_micros"] - document["credit_micros"] for document in documents)

    def test_no_chain_of_changes_makes_a_release_cheaper(self):
        generator = random.Random(1)
        release_micros = self.compute_net_micros()
        self.assertEqual(release_micros, 2 * (1000 + 4_000_000))
        for _ in range(40):
            changes = [
                {
                    "start": format_time(self.start_s + generator.choice((-1800, 0, 1800, 3 * DAY_S))),
                    "duration_s": generator.choice((60, HOUR_S, 5 * DAY_S)),
                    "mbps": generator.choice((1, 8000, 20_000)),
                }
                for _ in range(generator.randint(1, 4))
            ]
            self.assertGreaterEqual(self.compute_net_micros(*changes), release_micros, changes)

    def test_change_of_labels_leaves_the_cost_of_a_release_unchanged(self):
        self.assertEqual(self.compute_net_micros(*[{"labels": {"match": "m2"}}] * 3), self.compute_net_micros())
