"""What a domain must not guess or forget after a restore, a rollback or a restart of all its nodes."""

import os
import shutil
import time
import unittest
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from signal import SIGKILL
from threading import Event
from unittest.mock import patch

from acceptance.api import Response
from acceptance.case import create_request_id
from acceptance.cluster import Cluster, pause_nodes, signal_nodes, start_processes
from acceptance.operator_calls import call_operator, declare_outage, read_events
from acceptance.times import DAY_S, format_time, wait_until
from acceptance.topologies import create_topology
from acceptance.topology import Json, create_domain, create_link, create_site

# The origin a has the neighbours b and d.
TOPOLOGY = create_topology(
    [create_domain(domain_id, 1, 1000, 1000) for domain_id in "abcd"],
    [create_link(f"{a}-{b}", a, b, b, 100_000) for a, b in (("a", "b"), ("b", "c"), ("a", "d"))],
    create_site("small-a", "a", 20_000),
)


class DataLossTestCase(unittest.TestCase):
    topology = TOPOLOGY

    def setUp(self) -> None:
        self.cluster = Cluster(self.topology)
        self.addCleanup(self.cluster.close)
        self.cluster.start_nodes()
        self.origin = self.cluster.domains["a"]
        self.token = self.origin.customer_tokens["jelvane"]
        self.start_s = int(time.time()) + DAY_S

    def create_body(self, **fields: object) -> Json:
        body = {"source": "site-a", "destination": "site-c", "mbps": 16_000, "duration_s": 3600}
        return body | {"start": format_time(self.start_s)} | fields

    def put_once(self, request_id: str, **fields: object) -> Response:
        return self.origin.call_once("PUT", request_id, self.create_body(**fields))

    def put_until_final(self, request_id: str, **fields: object) -> Response:
        return self.origin.call_until_final("PUT", request_id, self.create_body(**fields))

    def run_carrier_command(self, domain_id: str, *arguments: object) -> str:
        result = self.cluster.run_command("carrier", *arguments, "--domain", domain_id)
        self.assertEqual(result.returncode, 0, result.stdout)
        return result.stdout

    def get_recovery(self, domain_id: str) -> Json:
        return call_operator(self.cluster.domains[domain_id], "GET", "recovery").body

    def wait_for_state(self, domain_id: str, state: str) -> None:
        wait_until(f"domain={domain_id} is {state}", lambda: bool(self.get_recovery(domain_id)["state"] == state), 30)

    def wait_for_witnesses(self, *witness_ids: str) -> None:
        def list_witnesses() -> list[tuple[str, str, str]]:
            report = call_operator(self.origin, "GET", "witnesses").body
            return [(row["domain"], row["role"], row["state"]) for row in report["witnesses"]]

        expected = [(witness_id, "member", "current") for witness_id in witness_ids]
        wait_until(f"the witnesses of a are {witness_ids}", lambda: list_witnesses() == expected, 30)

    def count_events(self, event_type: str) -> int:
        return sum(event["type"] == event_type for event in read_events(self.origin, "jelvane"))

    @contextmanager
    def stop_domains(self, *domain_ids: str) -> Iterator[None]:
        signal_nodes(self.cluster.list_nodes(*domain_ids), SIGKILL)
        yield
        start_processes(self.cluster.list_nodes(*domain_ids))

    @contextmanager
    def restore_afterwards(self, domain_id: str) -> Iterator[None]:
        backup_file = self.cluster.work_directory / create_request_id()
        self.run_carrier_command(domain_id, "backup", backup_file)
        yield
        with self.stop_domains(domain_id):
            self.run_carrier_command(domain_id, "restore", backup_file, "--replace-data", "--keep-admitting")

    def copy_origin_disk(self) -> None:
        with self.stop_domains("a"):
            shutil.copytree(self.cluster.list_nodes("a")[0].data_directory, self.cluster.work_directory / "old")
        wait_until(
            "a has its sessions", lambda: all(row["connected"] for row in self.origin.read_listing("neighbours"))
        )

    def roll_origin_back(self) -> None:
        with self.stop_domains("a"):
            self.cluster.list_nodes("a")[0].replace_data(self.cluster.work_directory / "old")


class RollbackTest(DataLossTestCase):
    def test_unrelated_neighbour_reveals_lost_refusals_and_revocation(self) -> None:
        token = call_operator(self.origin, "POST", "tokens", {"id": "stolen", "customer": "jelvane"}).body["token"]
        self.copy_origin_disk()
        for index in range(3):
            self.assertEqual(self.put_until_final(f"refused-{index}", mbps=200_000).status, 409)
        last_seq = read_events(self.origin, "jelvane")[-1]["seq"]
        self.assertEqual(call_operator(self.origin, "DELETE", "tokens/stolen").status, 200)
        self.assertEqual(self.get_recovery("a")["state"], "serving")
        with self.stop_domains("b"):
            self.roll_origin_back()
            self.wait_for_state("a", "recovering")
            self.assertEqual(self.put_once("early", destination="site-d").status, 503)
        self.wait_for_state("a", "awaiting_resume")

        self.assertEqual(self.origin.send_once("GET", "/v1/reservations", token).status, 503)
        status = self.cluster.run_command("cluster", "status")
        self.assertEqual(status.returncode, 1, status.stdout)
        self.assertIn("Domain a is suspended", status.stdout)
        self.assertIn("configuration were lost", self.run_carrier_command("a", "resume"))
        self.assertEqual(self.put_until_final("later").status, 201)
        # The deposits return the refusals, whose events are repeated like those of any recovered record.
        self.assertEqual(
            [event["request_id"] for event in read_events(self.origin, "jelvane", last_seq)],
            ["refused-0", "refused-1", "refused-2", "later"],
        )

    def test_restart_waits_for_operator_and_conflict_blocks_one_link(self) -> None:
        self.copy_origin_disk()
        lost = self.put_until_final("lost", source="small-a").body
        with self.stop_domains("b", "d"):
            self.roll_origin_back()
            self.wait_for_state("a", "awaiting_neighbour")
            self.run_carrier_command("a", "resume", "--wait", 0)
            self.assertEqual(self.put_until_final("oversold", source="small-a", destination="site-a").status, 201)
        wait_until("the conflict is reported", lambda: bool(self.get_recovery("a")["conflicts"]))
        self.wait_for_state("a", "serving")

        self.assertEqual(self.get_recovery("a")["blocked_links"], ["small-a"])
        self.assertEqual(self.put_once("lost", source="small-a").status, 503)
        self.assertEqual(self.put_until_final("blocked", source="small-a", mbps=1).status, 409)
        self.assertEqual(self.put_until_final("elsewhere").status, 201)
        self.assertEqual(self.origin.call_until_final("DELETE", "oversold").status, 200)
        self.assertEqual(self.put_until_final("lost", source="small-a").body, lost)


class SkewedSnapshotTest(DataLossTestCase):
    topology = create_topology(
        [create_domain("a", 3, 1000, 1000), create_domain("c", 1, 1000, 1000)],
        [create_link("a-c", "a", "c", "c", 100_000)],
    )

    def test_domain_recovers_from_copies_taken_in_turn_under_load(self) -> None:
        responses: dict[str, Response] = {}
        load_stopped = Event()

        def generate_load() -> None:
            while not load_stopped.is_set():
                request_id = create_request_id()
                responses[request_id] = self.put_until_final(request_id, mbps=1)

        with ThreadPoolExecutor() as executor, ExitStack() as cleanup:
            cleanup.callback(load_stopped.set)
            load = executor.submit(generate_load)
            for node in self.cluster.list_nodes("a"):
                with pause_nodes([node]):
                    shutil.copytree(node.data_directory, self.cluster.work_directory / node.id)
                # Longer than progressWriteIntervalMs, so that the next copy shows that this one is old.
                time.sleep(1.5)
        load.result()
        with self.stop_domains("a"):
            for node in self.cluster.list_nodes("a"):
                node.replace_data(self.cluster.work_directory / node.id)
        self.cluster.wait_until_ready()
        self.wait_for_state("a", "serving")

        confirmed = {request_id: response for request_id, response in responses.items() if response.status == 201}
        self.assertTrue(confirmed)
        self.assertEqual(len(self.origin.read_listing("charges")), len(confirmed))
        for request_id, response in confirmed.items():
            self.assertEqual(self.put_until_final(request_id, mbps=1).body, response.body)
        self.assertEqual(len(self.cluster.domains["c"].read_listing("charges")), len(confirmed))


class ExpiredFormerSessionTest(DataLossTestCase):
    def setUp(self) -> None:
        # The removal of a link is dated by the domain's time, and the session ends 25 hours later by the system clock.
        options = f"{os.environ.get('BWBROKER_NODE_OPTS', '')} -Dbwbroker.test.clockOffsetMs={-2 * DAY_S * 1000}"
        self.enterContext(patch.dict(os.environ, BWBROKER_NODE_OPTS=options))
        super().setUp()

    def test_records_beyond_closed_border_return_only_through_temporary_link(self) -> None:
        former = self.cluster.domains["d"]
        with self.restore_afterwards("a"):
            self.assertEqual(self.put_until_final("late", destination="site-d").status, 201)
            released = self.origin.call_until_final("DELETE", "late")
            self.assertEqual(call_operator(former, "DELETE", "links/a-d").status, 200)
            wait_until(
                "the session of a with d ends",
                lambda: [row["domain"] for row in self.origin.read_listing("neighbours") if row["connected"]] == ["b"],
            )
        self.wait_for_state("a", "recovering")
        # Several intervals of reconnection.
        time.sleep(3)
        states = {row["domain"]: row["state"] for row in self.get_recovery("a")["neighbours"]}
        self.assertEqual(states["d"], "unheard")

        link = {"a": "a", "b": "d", "capacity_mbps": 1}
        self.assertLess(call_operator(former, "PUT", "links/temporary", link).status, 300)
        self.wait_for_state("a", "serving")
        self.assertEqual(call_operator(former, "DELETE", "links/temporary").status, 200)
        descriptor = call_operator(former, "GET", "descriptor").body
        self.assertEqual(call_operator(self.origin, "PUT", "descriptors/d", descriptor).status, 200)
        self.assertEqual(self.put_until_final("late", destination="site-d").body, released.body)


class RestoreEffectsTest(DataLossTestCase):
    def test_outages_survive_restores_of_owner_and_origin(self) -> None:
        self.assertEqual(self.put_until_final("feed").status, 201)
        with self.restore_afterwards("a"):
            with self.restore_afterwards("c"):
                declare_outage(self.cluster, "first", "site-c", self.start_s, self.start_s + 60)
                wait_until("the first outage is reported", lambda: self.count_events("impaired") == 1)
            self.wait_for_state("c", "awaiting_resume")
            self.run_carrier_command("c", "resume")
            declare_outage(self.cluster, "second", "b-c", self.start_s + 600, self.start_s + 1200)
            wait_until("the second outage is reported", lambda: self.count_events("impaired") == 2, 30)
        wait_until(
            "the restored origin learns of both outages of c again", lambda: self.count_events("impaired") == 2, 30
        )

    def test_records_beyond_closed_border_return_before_the_import(self) -> None:
        former = self.cluster.domains["d"]
        with ExitStack() as pause:
            with self.restore_afterwards("a"):
                self.assertEqual(self.put_until_final("late", destination="site-d").status, 201)
                released = self.origin.call_until_final("DELETE", "late")
                self.assertEqual(call_operator(former, "DELETE", "links/a-d").status, 200)
                descriptor = call_operator(former, "GET", "descriptor").body
                # Otherwise d can complete its scan before the import.
                pause.enter_context(pause_nodes(self.cluster.list_nodes("d")))
            self.wait_for_state("a", "recovering")
            response = self.origin.send_once("PUT", "/v1/domain/descriptors/d", self.origin.operator_token, descriptor)
            self.assertEqual(response.status, 503)
            self.assertIn("ask d to add a link", response.text)

        self.wait_for_state("a", "serving")
        self.assertEqual(call_operator(self.origin, "PUT", "descriptors/d", descriptor).status, 200)
        self.assertEqual(self.put_until_final("late", destination="site-d").body, released.body)

    def test_recovery_waits_for_lost_border_and_lost_owner_of_link(self) -> None:
        def publish_descriptor(domain_id: str, receiver_ids: str) -> None:
            descriptor = call_operator(self.cluster.domains[domain_id], "GET", "descriptor").body
            for receiver_id in receiver_ids:
                response = call_operator(
                    self.cluster.domains[receiver_id], "PUT", f"descriptors/{domain_id}", descriptor
                )
                self.assertEqual(response.status, 200, response.text)

        def add_links() -> None:
            publish_descriptor("d", "a")
            for other_id in "cd":
                link = {"a": "a", "b": other_id, "capacity_mbps": 20_000}
                self.assertLess(call_operator(self.origin, "PUT", f"links/a-{other_id}", link).status, 300)

        with self.restore_afterwards("a"):
            self.assertEqual(call_operator(self.cluster.domains["d"], "DELETE", "links/a-d").status, 200)
            publish_descriptor("d", "bc")
            add_links()
            publish_descriptor("a", "bcd")
            self.assertEqual(self.put_until_final("first", destination="site-d").status, 201)
        wait_until(
            "a waits for c, and has not applied the record of d",
            lambda: {"b": "recovered", "c": "unheard", "d": "applying"}
            == {row["domain"]: row["state"] for row in self.get_recovery("a")["neighbours"]},
            30,
        )
        add_links()
        self.wait_for_state("a", "awaiting_resume")
        self.run_carrier_command("a", "resume")

        self.assertEqual(self.put_until_final("second", destination="site-d").status, 409)

    def test_undecided_request_of_backup_stays_refused(self) -> None:
        backup_file = self.cluster.work_directory / "backup"
        with ThreadPoolExecutor() as executor, pause_nodes(self.cluster.list_nodes("c")):
            call = executor.submit(self.put_until_final, "undecided")
            wait_until("the origin has a hold", lambda: self.origin.read_listing("holds"))
            backup_file.write_text(call_operator(self.origin, "GET", "backup").text)
            self.assertEqual(call.result().status, 409)
        with self.stop_domains("a"):
            self.run_carrier_command("a", "restore", backup_file, "--replace-data", "--keep-admitting")

        self.assertEqual(self.put_until_final("undecided").status, 409)
        self.assertEqual(self.cluster.domains["c"].read_listing("charges"), [])

    def test_holds_of_lost_group_end_while_unrelated_neighbour_is_down(self) -> None:
        transit = self.cluster.domains["b"]
        signal_nodes(self.cluster.list_nodes("d"), SIGKILL)
        with ThreadPoolExecutor() as executor, ExitStack() as pause, self.restore_afterwards("a"):
            pause.enter_context(pause_nodes(self.cluster.list_nodes("c")))
            executor.submit(self.origin.put_group_once, "group", {"m1": self.create_body(), "m2": self.create_body()})
            wait_until("b has both holds", lambda: len(transit.read_listing("holds")) == 2)
        self.wait_for_state("a", "recovering")

        wait_until("b has no holds", lambda: not transit.read_listing("holds"), 10)
