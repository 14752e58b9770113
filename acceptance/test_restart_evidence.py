"""When a restarted, rolled-back or restored domain may trust its data."""

import shutil
from pathlib import Path
from signal import SIGKILL

from acceptance import test_data_loss
from acceptance.cluster import pause_nodes, signal_nodes, start_processes
from acceptance.operator_calls import call_operator
from acceptance.times import wait_until
from acceptance.topologies import create_topology
from acceptance.topology import create_domain, create_link


class RestartEvidenceTest(test_data_loss.DataLossTestCase):
    def assert_origin_waits(self, expected_states: dict[str, str]) -> None:
        self.wait_for_state("a", "awaiting_neighbour")
        wait_until(
            f"the neighbours of a are {expected_states}",
            lambda: {row["domain"]: row["state"] for row in self.get_recovery("a")["neighbours"]} == expected_states,
        )
        self.assertEqual(self.put_once("other", source="small-a", destination="site-d").status, 503)

    def test_rolled_back_origin_waits_for_every_complete_neighbour(self) -> None:
        backup_file = self.cluster.work_directory / "backup"
        self.run_carrier_command("b", "backup", backup_file)
        (node,) = self.cluster.list_nodes("a")
        with self.stop_domains("d"):
            with pause_nodes([node]):
                shutil.copytree(node.data_directory, self.cluster.work_directory / "old")
            confirmed = self.put_until_final("final", source="small-a")
            self.assertEqual(confirmed.status, 201)
            signal_nodes(self.cluster.list_nodes("b", "c"), SIGKILL)
            self.roll_origin_back()
        self.assert_origin_waits({"b": "unheard", "d": "recovered"})

        self.run_carrier_command("b", "restore", backup_file, "--replace-data", "--keep-admitting")
        start_processes(self.cluster.list_nodes("b"))
        self.assert_origin_waits({"b": "awaiting_neighbour", "d": "recovered"})

        start_processes(self.cluster.list_nodes("c"))
        self.assertEqual(self.put_until_final("final", source="small-a").body, confirmed.body)
        self.assertEqual(self.put_until_final("other", source="small-a", destination="site-d").status, 409)


class LostConfigurationTest(test_data_loss.DataLossTestCase):
    topology = create_topology(
        [create_domain(domain_id, 1, 1000, 1000) for domain_id in "ac"], [create_link("a-c", "a", "c", "c", 100_000)]
    )

    def save_backup(self, name: str) -> Path:
        backup_file = self.cluster.work_directory / name
        backup_file.write_text(call_operator(self.origin, "GET", "backup").text)
        return backup_file

    def restore_origin(self, backup_file: Path) -> None:
        with self.stop_domains("a"):
            self.run_carrier_command("a", "restore", backup_file, "--replace-data", "--keep-admitting")

    def assert_token_unusable(self, token: str) -> None:
        self.wait_for_state("a", "awaiting_resume")
        self.assertTrue(self.get_recovery("a")["configuration_lost"])
        self.assertEqual(self.origin.send_once("GET", "/v1/reservations", token).status, 503)

    def test_revocation_is_missed_neither_by_second_restore_nor_by_other_history(self) -> None:
        token = call_operator(self.origin, "POST", "tokens", {"id": "stolen", "customer": "jelvane"}).body["token"]
        backup_file = self.save_backup("backup")
        for index in range(10):
            call_operator(self.origin, "POST", "tokens", {"id": f"desk-{index}", "customer": "jelvane"})
        self.copy_origin_disk()
        for _ in range(2):
            self.restore_origin(backup_file)
            self.assert_token_unusable(token)
        self.assertEqual(call_operator(self.origin, "POST", "resume", {}).status, 200)
        self.assertEqual(call_operator(self.origin, "DELETE", "tokens/stolen").status, 200)
        self.assertEqual(self.get_recovery("a")["state"], "serving")

        self.roll_origin_back()
        self.assert_token_unusable(token)

    def test_backup_without_neighbours_waits_for_operator(self) -> None:
        self.run_carrier_command("a", "remove-carrier", "c")
        self.restore_origin(self.save_backup("backup"))

        self.assert_token_unusable(self.token)
