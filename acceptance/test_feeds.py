"""Feeds through the API: revisions, reroutes, and the calls about single reservations that belong to a feed."""

import time
from collections.abc import Callable
from contextlib import ExitStack
from typing import Any

from acceptance.case import ClusterTestCase, create_request_id
from acceptance.operator_calls import call_operator, declare_outage, read_events, withdraw_outage, terminate_reservation
from acceptance.times import DAY_S, HOUR_S, format_time, parse_time, wait_until
from acceptance.topologies import create_topology
from acceptance.topology import Json, create_domain, create_link, create_site

# From a to z through b, c or d. A second of 1 Gbps costs 1 micro in each domain.
FEE_MICROS = 100
TRANSIT_IDS = "bcd"
TOPOLOGY = create_topology(
    [create_domain(name, 3 if name == "a" else 1, FEE_MICROS, HOUR_S) for name in "abcdz"],
    [create_link(f"{end}-{name}", end, name, name, 20_000) for name in TRANSIT_IDS for end in "az"],
    create_site("other-z", "z"),
)
HOUR_MICROS = 3 * (HOUR_S + FEE_MICROS)


def create_path(transit_id: str) -> list[str]:
    return [f"a-{transit_id}", f"z-{transit_id}"]


def list_parts(feed: Json, role: str) -> list[Json]:
    return [part for part in feed["reservations"] if part["role"] == role]


def get_transit_ids(feed: Json, role: str) -> set[str]:
    return {part["hops"][1]["domain"] for part in list_parts(feed, role)}


class FeedTestCase(ClusterTestCase):
    topology = TOPOLOGY
    default_sites = ("site-a", "site-z")

    def setUp(self) -> None:
        super().setUp()
        self.feed_id = create_request_id()

    def tearDown(self) -> None:
        """The feed's net amount must equal the ledgers, and its release must leave nothing booked."""
        feed = self.call_feed(200, "DELETE")
        self.assertEqual((feed["state"], feed["reservations"]), ("released", []))
        documents = [item for page in self.origin.read_pages("limit=1000") for item in page]
        ids = {item["reservation_id"] for item in documents if item["feed_id"] == self.feed_id}

        def list_lines(name: str) -> list[Json]:
            lines = [line for domain in self.domains.values() for line in domain.read_listing(name)]
            return [line for line in lines if line["reservation_id"] in ids]

        charged, credited = (sum(line["amount_micros"] for line in list_lines(name)) for name in ("charges", "credits"))
        self.assertEqual((feed["net_micros"], list_lines("allocations")), (charged - credited, []))

    def call_api(self, expected_status: int, method: str, path: str, body: Json | None = None) -> Json:
        return self.assert_status(self.origin.send_request(method, f"/v1/{path}", self.token, body), expected_status)

    def call_feed(self, expected_status: int, method: str, suffix: str = "", body: Json | None = None) -> Json:
        return self.call_api(expected_status, method, f"feeds/{self.feed_id}{suffix}", body)

    def get_feed(self) -> Json:
        return self.call_feed(200, "GET")

    def book_feed(self, **fields: Any) -> Json:
        return self.assert_call(201, "PUT", self.feed_id, self.create_body(**({"path": create_path("b")} | fields)))

    def book_backup(self, **fields: Any) -> Json:
        return self.assert_confirmed(diverse_from=self.feed_id, path=create_path("c"), **fields)

    def put_change(self, **body: Any) -> Json:
        return self.assert_call(201, "PUT", create_request_id(), body)

    def revise_feed(self, **body: Any) -> Json:
        feed: Json = self.call_feed(201, "PUT", f"/revisions/{create_request_id()}", body)["feed"]
        return feed

    def cut_route(self, transit_id: str) -> Callable[[], None]:
        """Returns a function that ends the outage, which otherwise lasts until the end of the test."""
        outage_id = create_request_id()
        outage, _ = declare_outage(self.cluster, outage_id, f"a-{transit_id}", time.time(), self.start_s + DAY_S)
        cleanup = ExitStack()
        cleanup.callback(withdraw_outage, self.cluster, outage_id, outage)
        self.addCleanup(cleanup.close)
        return cleanup.close

    def set_terms(self, domain_ids: str, rate_factor: int = 1, **terms: Any) -> None:
        pricing = {"setup_fee_micros": FEE_MICROS, "micros_per_gbps_hour": rate_factor * HOUR_S}
        for domain in (self.domains[domain_id] for domain_id in domain_ids):
            self.addCleanup(call_operator, domain, "PUT", "terms", call_operator(domain, "GET", "terms").body)
            self.assert_status(call_operator(domain, "PUT", "terms", {"pricing": pricing} | terms), 200)

    def list_events(self, event_type: str) -> list[Json]:
        events = read_events(self.origin, "jelvane")
        return [event for event in events if (event["feed_id"], event["type"]) == (self.feed_id, event_type)]

    def wait_for_event(self, event_type: str) -> Json:
        event: Json = wait_until(f"an event of type {event_type}", lambda: self.list_events(event_type))[-1]
        return event

    def wait_for_route(self, role: str, transit_id: str) -> Json:
        wait_until(f"the {role} crosses {transit_id}", lambda: get_transit_ids(self.get_feed(), role) == {transit_id})
        return self.get_feed()

    def assert_covered(self, feed: Json, role: str, start_offset_s: int, end_offset_s: int, **fields: Any) -> None:
        expected_start = format_time(self.start_s + start_offset_s)
        for part in list_parts(feed, role):
            self.assertEqual(part, part | fields | {"start": expected_start})
            expected_start = part["end"]
        self.assertEqual(expected_start, format_time(self.start_s + end_offset_s))


class RevisionTest(FeedTestCase):
    def test_extra_time_follows_the_studio_and_the_day(self) -> None:
        self.book_feed()
        self.revise_feed(backup=True, extend_s=1800)
        self.revise_feed(destination="other-z")
        self.revise_feed(start=format_time(self.start_s - DAY_S))
        feed = self.revise_feed(extend_s=1800)
        for role in ("primary", "backup"):
            self.assert_covered(feed, role, -DAY_S, 7200 - DAY_S, destination="other-z")
        self.assertEqual(feed["health"], "ok")

    def test_extension_follows_a_replacement_and_the_feed_shows_what_did_not(self) -> None:
        self.book_feed()
        first = self.put_change(extends=self.feed_id, duration_s=1800)
        moved = self.put_change(replaces=self.feed_id, destination="other-z", start=format_time(self.start_s - DAY_S))
        second = self.put_change(extends=self.feed_id, duration_s=1800)
        self.assertEqual((second["destination"], second["start"]), ("other-z", moved["end"]))
        self.assertEqual(self.get_feed()["left_behind"], [first["request_id"]])
        self.assert_covered(self.revise_feed(), "primary", -DAY_S, 5400 - DAY_S)

    def test_move_keeps_the_site_and_bandwidth_of_the_backup(self) -> None:
        self.book_feed(mbps=6000)
        self.book_backup(mbps=2000, destination="other-z")
        feed = self.revise_feed(start=format_time(self.start_s + 7200))
        self.assert_covered(feed, "primary", 7200, 10_800, mbps=6000, destination="site-z")
        self.assert_covered(feed, "backup", 7200, 10_800, mbps=2000, destination="other-z")

    def test_feed_that_was_resized_on_air_moves_with_its_whole_duration(self) -> None:
        booked = self.book_feed(start=format_time(time.time() - 780))
        self.put_change(replaces=self.feed_id, mbps=2000)
        self.assertEqual(self.revise_feed(mbps=3000)["start"], booked["start"])
        self.assert_covered(self.revise_feed(start=format_time(self.start_s)), "primary", 0, HOUR_S, mbps=3000)

    def test_labels_are_free_and_kept_time_keeps_its_price(self) -> None:
        self.book_feed()
        self.set_terms("abz", rate_factor=2)
        feed = self.revise_feed(labels={"notes": self.feed_id})
        self.assertEqual(feed["net_micros"], HOUR_MICROS)
        self.assertEqual(self.call_api(200, "GET", f"feeds?label=notes:{self.feed_id}")["feeds"], [feed])
        self.assertEqual(self.origin.read_pages(f"label=notes:{self.feed_id}"), [feed["reservations"]])
        self.assertEqual(self.revise_feed(duration_s=5400)["net_micros"], HOUR_MICROS + 3 * 2 * 1800)

    def test_backups_of_a_released_primary_move_and_stay_diverse(self) -> None:
        primary = self.book_feed()
        first = self.book_backup()
        self.assert_call(200, "DELETE", primary["request_id"])
        second = self.assert_confirmed(diverse_from=first["request_id"])
        self.assert_status(terminate_reservation(self.cluster, self.origin.id, first["reservation_id"]), 200)
        self.assert_confirmed(diverse_from=second["request_id"])
        self.revise_feed(start=format_time(self.start_s + 18_000))
        links = [link for reservation in self.get_feed()["reservations"] for link in reservation["path"]]
        self.assertEqual(sorted(links), sorted(set(links)))

    def test_feed_shows_the_fixed_path_of_its_terminated_primary(self) -> None:
        primary = self.book_feed()
        self.book_backup()
        self.assert_status(terminate_reservation(self.cluster, self.origin.id, primary["reservation_id"]), 200)
        wait_until("the primary is released", lambda: not list_parts(self.get_feed(), "primary"))
        self.assertEqual(self.get_feed().get("path"), create_path("b"))

    def test_delay_pays_no_time_twice(self) -> None:
        self.set_terms("abz", refund_tiers=[{"refund_percent": 0}])
        self.book_feed()
        net_micros = self.revise_feed(extend_s=1800)["net_micros"]
        body = {"start": format_time(self.start_s + 1800)}
        quote = self.call_feed(200, "POST", "/quotes", body)
        revision = self.call_feed(201, "PUT", "/revisions/delay", body)
        self.assert_covered(revision["feed"], "primary", 1800, 7200)
        self.assertEqual(revision["feed"]["net_micros"] - net_micros, 3 * 1800)
        self.assertEqual(revision["cost_micros"], 3 * 1800)
        self.assertEqual(quote["total_micros"] - quote["replaced_credit_micros"], 3 * 1800)

    def test_backup_covers_the_rest_of_a_running_extended_feed(self) -> None:
        self.book_feed(start=format_time(time.time() - 890))
        self.put_change(extends=self.feed_id, duration_s=1800)
        feed = self.revise_feed(backup=True)
        (backup,) = list_parts(feed, "backup")
        self.assertEqual((backup["state"], backup["end"], feed["health"]), ("active", feed["end"], "ok"))

    def test_revision_is_idempotent_and_validated(self) -> None:
        self.book_feed()
        first = self.call_feed(201, "PUT", "/revisions/extra", {"extend_s": 60})
        self.assertEqual(self.call_feed(201, "PUT", "/revisions/extra", {"extend_s": 60}), first)
        self.assertEqual(self.call_feed(200, "GET", "/revisions/extra"), first)
        self.call_feed(422, "PUT", "/revisions/extra", {"extend_s": 61})
        invalid_bodies: list[Json] = [
            {"mbps": 0},
            {"destination": "unknown"},
            {"end": format_time(self.start_s)},
            {"duration_s": 1, "extend_s": 1},
            {"reroute_percent": -1},
            {"backup_mbps": 1},
            {"clear": ["mbps"]},
            {"path": ["a-b"]},
            {"release": True, "mbps": 1},
        ]
        for body in invalid_bodies:
            self.call_feed(400, "PUT", "/revisions/invalid", body)
        self.call_feed(404, "GET", "/revisions/invalid")
        self.call_api(404, "PUT", "feeds/unknown/revisions/extra", {"extend_s": 60})
        for limit in ("max_price_micros", "max_total_micros"):
            refused = self.call_feed(409, "PUT", f"/revisions/{limit}", {"mbps": 2000, limit: HOUR_MICROS})
            self.assertEqual(refused["refusal"]["reason"], "price")
        self.assertEqual(self.get_feed(), first["feed"])

    def test_group_revises_releases_and_books_all_or_none(self) -> None:
        self.book_feed()
        other_id = self.assert_confirmed()["request_id"]
        for mbps, status, expected in ((20_001, 409, (1000, "scheduled")), (2000, 201, (2000, "released"))):
            body = {
                "reservations": [self.create_body(request_id=create_request_id())],
                "revisions": [{"feed_id": self.feed_id, "mbps": mbps}, {"feed_id": other_id, "release": True}],
            }
            path = f"groups/{create_request_id()}"
            self.assertEqual(self.call_api(status, "PUT", path, body), self.call_api(status, "PUT", path, body))
            other = self.call_api(200, "GET", f"feeds/{other_id}")
            self.assertEqual((self.get_feed()["mbps"], other["state"]), expected)


class RerouteTest(FeedTestCase):
    def test_extended_primary_and_backup_stay_diverse(self) -> None:
        for leg in (self.book_feed(), self.book_backup()):
            self.put_change(extends=leg["request_id"], duration_s=1800)
        self.cut_route("b")
        feed = self.wait_for_route("primary", "d")
        self.assertEqual((get_transit_ids(feed, "backup"), feed["health"]), ({"c"}, "ok"))
        self.assert_covered(feed, "primary", 0, 5400)
        for event_type, cause in (("impaired", "outage"), ("restored", "reroute")):
            event = self.wait_for_event(event_type)
            self.assertEqual((event["cause"], event["domain"], event["link"]), (cause, "b", "a-b"))

    def test_backup_that_is_booked_during_a_reroute_is_diverse(self) -> None:
        self.book_feed()
        self.cut_route("b")
        backup = self.assert_confirmed(diverse_from=self.feed_id)
        self.wait_for_route("primary", "d" if backup["path"] == create_path("c") else "c")

    def test_release_follows_any_number_of_reroutes(self) -> None:
        self.book_feed()
        self.cut_route("d")
        for index in range(258):
            end_outage = self.cut_route("bc"[index % 2])
            self.wait_for_route("primary", "cb"[index % 2])
            end_outage()
        self.assertEqual(len(self.list_events("restored")), 258)
        for collection in ("feeds", "reservations"):
            refund = self.call_api(200, "GET", f"{collection}/{self.feed_id}/refund")
            self.assertEqual(refund["credit_micros"], 3 * HOUR_S)
        self.assert_call(200, "DELETE", self.feed_id)
        feed = self.get_feed()
        self.assertEqual((feed["state"], feed["reservations"], feed["net_micros"]), ("released", [], 3 * FEE_MICROS))

    def test_impaired_feed_gets_extra_time_on_a_working_path(self) -> None:
        self.set_terms("d", rate_factor=2)
        self.book_feed()
        self.book_backup()
        self.cut_route("b")
        self.wait_for_event("refused")
        feed = self.revise_feed(duration_s=5400)
        self.assert_covered(feed, "backup", 0, 5400, path=create_path("c"))
        self.assertEqual(list_parts(feed, "primary")[1]["path"], create_path("d"))

    def test_extension_of_an_impaired_reservation_takes_a_working_path(self) -> None:
        self.set_terms("cd", rate_factor=2)
        self.book_feed()
        self.cut_route("b")
        self.wait_for_event("refused")
        self.assertNotEqual(self.put_change(extends=self.feed_id, duration_s=1800)["path"], create_path("b"))

    def test_extra_time_after_the_end_of_a_feed_that_had_an_outage(self) -> None:
        booked = self.book_feed(start=None, duration_s=4)
        end_s = parse_time(booked["end"])
        declare_outage(self.cluster, create_request_id(), "site-z", end_s - 1, end_s)
        self.wait_for_event("released")
        self.assertEqual(self.get_feed()["state"], "ended")
        (extra,) = self.revise_feed(extend_s=1800)["reservations"]
        self.assertEqual((extra["start"], extra["state"]), (booked["end"], "active"))

    def test_being_on_air_comes_before_diversity(self) -> None:
        self.book_feed()
        self.book_backup()
        end_outage = self.cut_route("d")
        self.cut_route("b")
        self.cut_route("c")
        wait_until("health=impaired", lambda: self.get_feed()["health"] == "impaired")
        end_outage()
        self.wait_for_event("restored")
        self.assertEqual((self.get_feed()["health"], len(self.list_events("unprotected"))), ("unprotected", 2))

    def test_released_primary_does_not_block_the_detour_of_its_backup(self) -> None:
        self.book_feed()
        self.book_backup()
        self.assert_call(200, "DELETE", self.feed_id)
        self.cut_route("d")
        self.cut_route("c")
        self.assertEqual(self.wait_for_route("backup", "b")["health"], "unprotected")

    def test_freed_capacity_and_the_end_of_an_outage_restore_the_feed(self) -> None:
        self.book_feed()
        blocker = self.assert_confirmed(path=create_path("c"), mbps=20_000)
        self.cut_route("d")
        self.cut_route("b")
        self.wait_for_event("refused")
        self.assert_call(200, "DELETE", blocker["request_id"])
        self.wait_for_route("primary", "c")
        end_outage = self.cut_route("c")
        wait_until("a second refusal", lambda: len(self.list_events("refused")) == 2)
        end_outage()
        wait_until("health=ok", lambda: self.get_feed()["health"] == "ok")
        self.assertEqual([event["cause"] for event in self.list_events("restored")], ["reroute", "outage_ended"])

    def test_higher_reroute_percent_retries(self) -> None:
        self.set_terms("c", rate_factor=2)
        self.set_terms("d", rate_factor=3)
        self.book_feed(reroute_percent=32)
        self.cut_route("b")
        refused = self.assert_call(200, "GET", self.wait_for_event("refused")["request_id"])
        self.assertEqual(refused["refusal"]["reason"], "price")
        self.revise_feed(reroute_percent=33)
        self.assertEqual(self.wait_for_route("primary", "c")["net_micros"], HOUR_MICROS + HOUR_S)
