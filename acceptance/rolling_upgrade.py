"""Upgrades a federation from the previous release under load. scripts/check-upgrade builds that release and runs it.

    OLD_LAUNCHER=CHECKOUT/bwbroker scripts/check-acceptance acceptance.rolling_upgrade
"""

import json
import os
import time
from signal import SIGKILL, SIGTERM, Signals
from unittest import mock

from acceptance import cluster, test_change_faults, test_data_loss
from acceptance.case import FaultTestCase
from acceptance.cluster import Node, run_command, signal_nodes
from acceptance.disruption_promises import find_disruption_violations
from acceptance.disruption_workload import DisruptionWorkload
from acceptance.feed_workload import EXPENSIVE_ROUTE
from acceptance.record import Restore
from acceptance.times import wait_until
from acceptance.topologies import create_topology
from acceptance.topology import Json, create_domain, create_link


class RollingUpgradeTest(FaultTestCase):
    topology = test_change_faults.TOPOLOGY
    workload_class = DisruptionWorkload
    workload: DisruptionWorkload

    def setUp(self) -> None:
        # The launcher may have to build first, which must not happen while nodes are down.
        self.assertEqual(run_command("--version").returncode, 0)
        with mock.patch("acceptance.cluster.LAUNCHER", os.environ["OLD_LAUNCHER"]):
            super().setUp()

    def upgrade_nodes(self, nodes: list[Node], stop_signal: Signals = SIGTERM) -> None:
        signal_nodes(nodes, stop_signal)
        self.cluster.start_nodes()
        self.cluster.wait_until_ready()
        self.workload.wait_for_confirmations(40)

    def check_command(self, *arguments: object) -> None:
        result = self.cluster.run_command(*arguments)
        self.assertEqual(result.returncode, 0, result.stdout)

    def assert_consistent_records(self) -> None:
        self.cluster.keep_directory = True
        self.assertEqual(find_disruption_violations(self.cluster.record, self.workload.complete_feeds())[:5], [])
        for command in ("audit", "reconcile"):
            self.check_command(command)
        self.cluster.keep_directory = False

    def test_leaders_last_and_carriers_in_turn(self) -> None:
        with self.run_workload():
            # After the first round, every border of the ring joins the two releases.
            for domain_ids in ("ac", "bd"):
                orders = [[*self.cluster.list_followers(name), self.cluster.find_leader(name)] for name in domain_ids]
                for nodes in zip(*orders):
                    self.upgrade_nodes(list(nodes))
                self.workload.wait_for_confirmations(400)
                self.workload.wait_for_reroute(EXPENSIVE_ROUTE)
        self.assert_consistent_records()

    def test_all_nodes_killed_with_changes_in_flight(self) -> None:
        with self.run_workload():
            self.workload.wait_for_confirmations(200)
            self.upgrade_nodes(self.cluster.nodes, SIGKILL)
        self.assert_consistent_records()

    def truncate_log(self, domain_id: str) -> None:
        """After a restore the log begins after the store, so a node with an empty disk must copy a peer's store."""
        backup_file = self.cluster.work_directory / "domain.backup"
        with mock.patch("acceptance.cluster.LAUNCHER", os.environ["OLD_LAUNCHER"]):
            self.check_command("carrier", "backup", backup_file, "--domain", domain_id)
            signal_nodes(self.cluster.list_nodes(domain_id), SIGTERM)
            self.check_command("carrier", "restore", backup_file, "--replace-data", "--domain", domain_id)
            self.cluster.start_nodes()
            self.check_command("carrier", "resume", "--domain", domain_id)
        now_s = time.monotonic()
        self.cluster.record.restores.append(Restore(domain_id, now_s, now_s, now_s))

    def test_followers_with_empty_disks_copy_a_store_across_releases(self) -> None:
        self.truncate_log("a")
        with self.run_workload():
            nodes = self.cluster.list_nodes("a")
            leader_index = nodes.index(self.cluster.find_leader("a"))
            # An importer first asks the member after the leader.
            leader, upgraded, outdated = nodes[leader_index:] + nodes[:leader_index]
            for node in (upgraded, outdated):
                signal_nodes([node], SIGKILL)
                node.replace_data(None)
                if node is upgraded:
                    self.cluster.start_nodes()
                else:
                    node.start_process()
                self.cluster.wait_until_ready()
                self.workload.wait_for_confirmations(40)
            self.assertEqual(["version" in node.get_status() for node in (upgraded, outdated)], [True, False])
            log_text = (self.cluster.work_directory / f"{outdated.id}.log").read_text()
            self.assertIn(f"Imported the store of member {leader_index}", log_text)
            self.upgrade_nodes([outdated])
            self.upgrade_nodes([leader])
        self.assert_consistent_records()

    def test_previous_release_refuses_upgraded_data(self) -> None:
        (node, *_) = self.cluster.list_followers("a")
        signal_nodes(self.cluster.list_nodes("a"), SIGTERM)
        self.cluster.start_nodes()
        backup_file = self.cluster.work_directory / "upgraded.backup"
        self.check_command("carrier", "backup", backup_file, "--domain", "a")
        signal_nodes(self.cluster.list_nodes("a"), SIGTERM)

        with mock.patch("acceptance.cluster.LAUNCHER", os.environ["OLD_LAUNCHER"]):
            for result in (
                run_command("node", "--config", node.command[-1]),
                self.cluster.run_command("carrier", "restore", backup_file, "--replace-data", "--domain", "a"),
            ):
                self.assertNotEqual(result.returncode, 0, result.stdout)
                self.assertIn("formatVersion=5", result.stdout)
        self.cluster.start_nodes()
        self.cluster.wait_until_ready()

    def test_old_follower_of_a_new_leader_stops_until_it_is_upgraded(self) -> None:
        with self.run_workload():
            upgraded, outdated = self.cluster.list_followers("a")
            leader = self.cluster.find_leader("a")
            self.upgrade_nodes([upgraded])
            domain = self.cluster.domains["a"]
            response = domain.send_request(
                "POST", "/v1/domain/leader-transfer", domain.operator_token, {"target": upgraded.id}
            )
            self.assertLess(response.status, 500, response)
            wait_until("both old nodes stop", lambda: not leader.find_pid() and not outdated.find_pid())
            self.upgrade_nodes([])
        self.assert_consistent_records()


class MixedReleaseRestoreTest(test_data_loss.DataLossTestCase):
    """The origin a has deposits and a backup of the previous release, and only one side of its borders is upgraded."""

    def setUp(self) -> None:
        self.assertEqual(run_command("--version").returncode, 0)
        with mock.patch("acceptance.cluster.LAUNCHER", os.environ["OLD_LAUNCHER"]):
            super().setUp()

    def upgrade_domains(self, *domain_ids: str) -> None:
        signal_nodes(self.cluster.list_nodes(*domain_ids), SIGTERM)
        self.cluster.start_nodes()
        self.wait_for_state("a", "serving")

    def book_requests(self, prefix: str) -> list[str]:
        fields_by_id: dict[str, Json] = {
            f"{prefix}-local": {"destination": "small-a", "mbps": 1000},
            f"{prefix}-remote": {"mbps": 1000},
            f"{prefix}-refused": {"destination": "small-a", "mbps": 30_000},
        }
        statuses = [self.put_until_final(request_id, **fields).status for request_id, fields in fields_by_id.items()]
        self.assertEqual(statuses, [201, 201, 409])
        return list(fields_by_id)

    def assert_restore_is_whole(self, launcher: object, *upgraded_ids: str) -> None:
        backup_file = self.cluster.work_directory / "old.backup"
        with mock.patch("acceptance.cluster.LAUNCHER", os.environ["OLD_LAUNCHER"]):
            self.run_carrier_command("a", "backup", backup_file)
        request_ids = self.book_requests("old")
        self.upgrade_domains(*upgraded_ids)
        request_ids += self.book_requests("new")
        expected = [self.origin.call_until_final("GET", request_id).body for request_id in request_ids]

        signal_nodes(self.cluster.list_nodes("a"), SIGKILL)
        with mock.patch("acceptance.cluster.LAUNCHER", launcher):
            self.run_carrier_command("a", "restore", backup_file, "--replace-data")
            self.cluster.start_nodes()
            self.run_carrier_command("a", "resume")

        self.assertEqual([self.origin.call_until_final("GET", request_id).body for request_id in request_ids], expected)

    def test_upgraded_origin_restores_from_old_witnesses(self) -> None:
        self.assert_restore_is_whole(cluster.LAUNCHER, "a")
        self.wait_for_witnesses("b", "d")

    def test_rotated_origin_recovers_from_old_neighbours(self) -> None:
        self.upgrade_domains("a")
        self.wait_for_witnesses("b", "d")
        backup_file = self.cluster.work_directory / "earlier.backup"
        self.run_carrier_command("a", "backup", backup_file)
        request_ids = self.book_requests("before")
        self.run_carrier_command("a", "rotate-secret")
        request_ids += self.book_requests("after")
        expected = [self.origin.call_until_final("GET", request_id).body for request_id in request_ids]

        signal_nodes(self.cluster.list_nodes("a"), SIGKILL)
        # Without the file, the restored domain must learn from its neighbours that it lacks a secret.
        secrets_file = self.cluster.list_nodes("a")[0].data_directory.parents[2] / "secrets"
        moved_file = secrets_file.rename(self.cluster.work_directory / "moved")
        self.run_carrier_command("a", "restore", backup_file, "--replace-data")
        self.cluster.start_nodes()
        wait_until("a lacks a secret", lambda: bool(self.get_recovery("a")["missing_secret_ids"]), 60)
        moved_file.rename(secrets_file)
        self.run_carrier_command("a", "resume", "--wait", 60)

        self.assertEqual([self.origin.call_until_final("GET", request_id).body for request_id in request_ids], expected)

    def test_old_origin_restores_from_upgraded_neighbours(self) -> None:
        self.assert_restore_is_whole(os.environ["OLD_LAUNCHER"], "b", "d")


class MixedReleaseRouteTest(test_data_loss.DataLossTestCase):
    """Of the two routes from a to c, the cheaper one crosses b, which runs the previous release."""

    topology = create_topology(
        [create_domain(domain_id, 1, 9000 if domain_id == "d" else 1000, 1000) for domain_id in "abcd"],
        [create_link(f"{a}-{b}", a, b, b, 100_000) for a, b in (("a", "b"), ("b", "c"), ("a", "d"), ("d", "c"))],
    )

    def setUp(self) -> None:
        self.assertEqual(run_command("--version").returncode, 0)
        with mock.patch("acceptance.cluster.LAUNCHER", os.environ["OLD_LAUNCHER"]):
            super().setUp()
        signal_nodes(self.cluster.list_nodes("a", "c", "d"), SIGTERM)
        self.cluster.start_nodes()
        for domain_id in "acd":
            self.wait_for_state(domain_id, "serving")
        for link_id in ("a-d", "d-c", "b-c"):
            self.run_carrier_command(link_id[-1], "set-link", link_id, "--delay", "2ms", "--risk-group", link_id)

    def wait_for_delays(self, domain_id: str) -> None:
        domain = self.cluster.domains[domain_id]

        def count_delays() -> int:
            directory = domain.send_request("GET", "/v1/directory", domain.operator_token).body
            return sum("delay_us" in link for link in directory.get("links", []))

        wait_until(f"domain={domain_id} knows all delays", lambda: count_delays() == 3, 60)

    def wait_for_cheapest_path(self, expected_path: list[str]) -> None:
        """A survey of prices has a deadline, so the first quotes after a restart may know only some."""

        def has_expected_path() -> bool:
            quote = self.origin.send_request("POST", "/v1/quotes", self.token, self.create_body(optimize="price"))
            return bool(quote.body.get("path") == expected_path)

        wait_until(f"a quote has path={expected_path}", has_expected_path, 60)

    def import_into_old_carrier(self, *export_options: str) -> int:
        descriptor_file = self.cluster.work_directory / "c.json"
        descriptor_file.write_text(self.run_carrier_command("c", "descriptor", *export_options))
        with mock.patch("acceptance.cluster.LAUNCHER", os.environ["OLD_LAUNCHER"]):
            return self.cluster.run_command("carrier", "import", descriptor_file, "--domain", "b").returncode

    def test_old_carrier_is_on_a_path_but_meets_no_delay_limit(self) -> None:
        self.assertNotEqual(self.import_into_old_carrier(), 0)
        self.assertEqual(self.import_into_old_carrier("--previous-release"), 0)
        self.wait_for_delays("a")

        fast = self.put_until_final("fast", max_delay_us=4000).body
        self.wait_for_cheapest_path(["a-b", "b-c"])
        cheap = self.put_until_final("cheap", optimize="price").body
        self.put_until_final("primary", path=["a-d", "d-c"])
        backup = self.put_until_final("backup", diverse_from="primary").body
        limited_backup = self.put_until_final("limited-backup", diverse_from="fast").body

        self.assertEqual((fast["path"], fast["delay_us"]), (["a-d", "d-c"], 4000))
        self.assertEqual((cheap["outcome"], cheap["path"], cheap.get("delay_us")), ("confirmed", ["a-b", "b-c"], None))
        self.assertEqual((backup["outcome"], backup["path"]), ("confirmed", ["a-b", "b-c"]))
        self.assertNotIn("delay_us", backup)
        self.assertEqual(limited_backup["refusal"]["reason"], "no_route")

        trace = json.loads(
            self.cluster.run_command("get", "a/jelvane/backup", "--customer", "jelvane", "--trace", "--json").stdout
        )["trace"]
        hops = trace["attempts"][-1]["hops"]
        self.assertEqual([hop["domain"] for hop in hops if "duration_ms" not in hop], ["b", "c"])

        # The imported file has the serial of the complete descriptor.
        signal_nodes(self.cluster.list_nodes("b"), SIGTERM)
        self.cluster.start_nodes()
        self.wait_for_delays("b")
