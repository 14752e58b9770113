"""What only one domain knows survives its restore, because its witnesses keep its deposits."""

from acceptance.api import Response
from acceptance.cluster import start_processes
from acceptance.operator_calls import call_operator, declare_outage, withdraw_outage
from acceptance.test_data_loss import DataLossTestCase
from acceptance.times import wait_until
from acceptance.topologies import create_topology
from acceptance.topology import Json, create_domain, create_link


class DepositTest(DataLossTestCase):
    def call_origin(self, method: str, path: str, body: Json | None = None) -> Response:
        return self.origin.send_request(method, f"/v1/{path}", self.token, body)

    def test_restore_changes_no_outcome_feed_or_outage(self) -> None:
        local = self.create_body(destination="small-a")
        members = [local | {"request_id": "local"}, self.create_body(request_id="remote")]
        releases = [{"feed_id": feed_id, "release": True} for feed_id in ("old", "late")]
        calls: list[tuple[str, Json, int]] = [
            ("groups/match", {"reservations": members}, 201),
            ("feeds/remote/revisions/uhd", {"mbps": 90_000}, 409),
            ("feeds/remote/revisions/first", {"labels": {"camera": "1"}}, 201),
            ("feeds/remote/revisions/second", {"labels": {"camera": "2"}, "extend_s": 600}, 201),
            ("groups/cancel", {"revisions": releases}, 201),
        ]
        self.assertEqual(self.put_until_final("old").status, 201)
        self.assertEqual(self.put_until_final("late", destination="site-d").status, 201)
        works, _ = declare_outage(self.cluster, "works", "small-a", self.start_s, self.start_s + 60)

        with self.restore_afterwards("a"):
            withdraw_outage(self.cluster, "works", works)
            _, cut = declare_outage(self.cluster, "cut", "small-a", self.start_s - 600, self.start_s)
            (absent,) = self.cluster.list_nodes("d")
            absent.kill_process()
            for path, body, expected_status in calls:
                self.assertEqual(self.call_origin("PUT", path, body).status, expected_status, path)
            expected_feeds = [self.call_origin("GET", f"feeds/{feed_id}").body for feed_id in ("local", "remote")]
        start_processes([absent])
        self.wait_for_state("a", "awaiting_resume")
        self.run_carrier_command("a", "resume")

        self.assertEqual(self.call_origin("PUT", "reservations/other", local).status, 409)
        wait_until("d has released the feed", lambda: not self.cluster.domains["d"].read_listing("allocations"))
        for path, body, expected_status in reversed(calls):
            self.assertEqual(self.call_origin("PUT", path, body).status, expected_status, path)
        for feed in expected_feeds:
            self.assertEqual(self.call_origin("GET", f"feeds/{feed['feed_id']}").body, feed)
        self.assertEqual(call_operator(self.origin, "GET", "outages/cut").body, cut)
        self.assertEqual(call_operator(self.origin, "GET", "outages/works").status, 404)

    def test_restore_keeps_release_by_write_off(self) -> None:
        self.assertEqual(self.put_until_final("match", destination="site-d").status, 201)
        with self.restore_afterwards("a"):
            self.assertEqual(self.put_until_final("final", source="small-a", destination="site-d").status, 201)
            self.cluster.list_nodes("d")[0].kill_process()
            write_off = {"neighbour": "d", "reason": "insolvent"}
            wait_until(
                "the write-off ends",
                lambda: call_operator(self.origin, "POST", "write-offs", write_off).status == 200,
                30,
            )
            expected = self.origin.call_until_final("DELETE", "match").body
            expected_final = self.origin.call_until_final("DELETE", "final").body
            # small-a has capacity for only one of the two.
            self.assertEqual(self.put_until_final("rebooked", source="small-a").status, 201)
        start_processes(self.cluster.list_nodes("d"))
        self.wait_for_state("a", "serving")

        wait_until("d has released the feed", lambda: not self.cluster.domains["d"].read_listing("allocations"))
        wait_until("the release is as before", lambda: self.origin.call_until_final("GET", "match").body == expected)
        self.assertEqual(self.origin.call_until_final("GET", "final").body, expected_final)
        self.assertEqual(self.put_until_final("rebooked", source="small-a").status, 201)
        self.assertEqual(self.get_recovery("a")["conflicts"], [])

    def test_restore_keeps_write_off_in_last_domain(self) -> None:
        last = self.cluster.domains["b"]
        self.assertEqual(self.put_until_final("match", destination="site-b").status, 201)
        with self.restore_afterwards("b"):
            self.cluster.list_nodes("a")[0].kill_process()
            write_off = {"neighbour": "a", "reason": "insolvent"}
            wait_until("the write-off ends", lambda: call_operator(last, "POST", "write-offs", write_off).status == 200)
            (expected,) = last.read_listing("credits")
        start_processes(self.cluster.list_nodes("a"))
        self.wait_for_state("b", "serving")

        self.assertEqual(last.read_listing("allocations"), [])
        self.assertEqual([row | {"time": expected["time"]} for row in last.read_listing("credits")], [expected])
        wait_until("a has released the feed", lambda: len(self.origin.read_listing("credits")) == 1, 30)

    def test_forced_resume_keeps_outcomes_that_only_dead_neighbour_has(self) -> None:
        group = {"reservations": [self.create_body(request_id="member", destination="site-d")]}
        with self.restore_afterwards("a"):
            confirmed_group = self.call_origin("PUT", "groups/match", group)
            confirmed = self.put_until_final("plain", destination="site-d")
            self.assertEqual((confirmed_group.status, confirmed.status), (201, 201))
            self.cluster.list_nodes("d")[0].kill_process()
            self.wait_for_witnesses("b")
        wait_until(
            "a has scanned b",
            lambda: {"b": "recovered", "d": "unheard"}
            == {row["domain"]: row["state"] for row in self.get_recovery("a")["neighbours"]},
            30,
        )
        self.assertEqual(call_operator(self.origin, "POST", "resume", {"force": True}).status, 200)

        # b has returned the deposit of the group, but a plain reservation has none.
        self.assertEqual(self.origin.send_once("PUT", "/v1/groups/match", self.token, group).status, 503)
        plain = self.create_body(destination="site-d")
        self.assertEqual(self.origin.send_once("PUT", "/v1/reservations/plain", self.token, plain).status, 503)
        self.assertEqual(self.origin.send_once("DELETE", "/v1/reservations/unknown", self.token).status, 503)
        self.assertEqual(self.put_until_final("large", mbps=200_000).status, 409)
        start_processes(self.cluster.list_nodes("d"))
        self.assertEqual(self.call_origin("PUT", "groups/match", group).body, confirmed_group.body)
        self.assertEqual(self.put_until_final("plain", destination="site-d").body, confirmed.body)


class LostRetryTest(DataLossTestCase):
    topology = create_topology(
        [create_domain(domain_id, 1, 1000, 1000) for domain_id in "abcd"],
        [create_link(f"{a}-{b}", a, b, b, 100_000) for a, b in ("ab", "bc", "ad", "dc")],
    )

    def test_forced_resume_books_no_retry_on_another_path(self) -> None:
        with self.restore_afterwards("a"):
            expected = self.put_until_final("match").body
            (transit,) = self.cluster.list_nodes(expected["hops"][1]["domain"])
            transit.kill_process()
            self.wait_for_witnesses(*{"b", "d"} - {expected["hops"][1]["domain"]})
        wait_until(
            "a has scanned the other neighbour",
            lambda: "recovered" in [row["state"] for row in self.get_recovery("a")["neighbours"]],
            30,
        )
        self.run_carrier_command("a", "resume", "--force", "--wait", 0)

        self.assertEqual(self.put_until_final("other").status, 201)
        self.assertEqual(
            self.origin.send_once("PUT", "/v1/reservations/match", self.token, self.create_body()).status, 503
        )
        start_processes([transit])
        self.assertEqual(self.put_until_final("match").body, expected)
        self.assertEqual(len(self.cluster.domains["c"].read_listing("charges")), 2)
