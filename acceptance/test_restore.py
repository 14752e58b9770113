"""Domains that lose committed data, by a restore or a silent rollback, and recover it from their neighbours."""

import shutil
from signal import SIGKILL

from acceptance.case import ClusterTestCase, create_request_id
from acceptance.cluster import signal_nodes, start_processes
from acceptance.topologies import create_topology
from acceptance.topology import Json, create_domain, create_link

TOPOLOGY = create_topology(
    [create_domain("a", 1, 1_000_003, 700_001), create_domain("b", 3, 2_000_003, 900_007), create_domain("c", 1, 5, 7)],
    [create_link("a-b", "a", "b", "b", 20_000), create_link("b-c", "b", "c", "b", 20_000)],
)


class RestoreTest(ClusterTestCase):
    topology = TOPOLOGY
    default_sites = ("site-a", "site-c")

    def run_carrier_command(self, domain_id: str, *arguments: object, expected_code: int = 0) -> str:
        result = self.cluster.run_command("carrier", *arguments, "--domain", domain_id)
        self.assertEqual(result.returncode, expected_code, result.stdout)
        return result.stdout

    def restore_domain(self, domain_id: str) -> None:
        signal_nodes(self.cluster.list_nodes(domain_id), SIGKILL)
        self.run_carrier_command(domain_id, "restore", self.cluster.work_directory / domain_id, "--replace-data")
        start_processes(self.cluster.list_nodes(domain_id))

    def book_two_feeds(self) -> dict[str, Json]:
        """Also releases a third, so that the ledgers have a credit."""
        self.assert_call(200, "DELETE", self.assert_confirmed(mbps=20_000)["request_id"])
        request_ids = [create_request_id(), create_request_id()]
        return {name: self.assert_call(201, "PUT", name, self.create_body(mbps=8000)) for name in request_ids}

    def assert_recovered(self, reservations: dict[str, Json]) -> None:
        for request_id, expected in reservations.items():
            self.assertEqual(self.assert_call(201, "PUT", request_id, self.create_body(mbps=8000)), expected)
            self.assert_call(422, "PUT", request_id, self.create_body(mbps=1))
            for domain_id in self.domains:
                self.assertEqual(len(self.list_records(domain_id, "charges", expected)), 1, domain_id)
        self.assert_refused("capacity", "b", "a-b", mbps=8000)
        self.assert_confirmed(mbps=4000)
        for command in ("audit", "reconcile"):
            result = self.cluster.run_command(command)
            self.assertEqual(result.returncode, 0, result.stdout)

    def test_restored_transit_resumes_only_after_every_neighbour(self):
        self.run_carrier_command("b", "backup", self.cluster.work_directory / "b")
        reservations = self.book_two_feeds()
        signal_nodes(self.cluster.list_nodes("c"), SIGKILL)
        try:
            self.restore_domain("b")
            output = self.run_carrier_command("b", "resume", "--wait", 1, expected_code=2)
        finally:
            start_processes(self.cluster.list_nodes("c"))
        self.assertIn("neighbour c is unheard", output)
        self.run_carrier_command("b", "resume")
        self.assert_recovered(reservations)

    def test_restore_rejects_clock_before_last_restore(self):
        backup_file = self.cluster.work_directory / "c"
        self.run_carrier_command("c", "backup", backup_file)
        self.restore_domain("c")
        self.run_carrier_command("c", "resume")
        (term_file,) = self.cluster.work_directory.glob("**/c/restore-term")
        term_file.write_text(f"{int(term_file.read_text()) + 86_400}\n")
        signal_nodes(self.cluster.list_nodes("c"), SIGKILL)
        try:
            output = self.run_carrier_command("c", "restore", backup_file, "--replace-data", expected_code=2)
        finally:
            term_file.unlink()
            start_processes(self.cluster.list_nodes("c"))
        self.assertIn("precedes the last restore", output)
        self.assert_confirmed(mbps=1)

    def test_restored_origin_repeats_its_outcomes(self):
        self.run_carrier_command("a", "backup", self.cluster.work_directory / "a")
        reservations = self.book_two_feeds()
        self.restore_domain("a")
        self.run_carrier_command("a", "resume")
        self.assert_recovered(reservations)

    def test_rolled_back_origin_recovers_by_itself(self):
        (node,) = self.cluster.list_nodes("a")
        node.kill_process()
        old_directory = shutil.copytree(node.data_directory, self.cluster.work_directory / "old")
        start_processes([node])
        reservations = self.book_two_feeds()
        node.kill_process()
        node.replace_data(old_directory)
        start_processes([node])
        self.assert_recovered(reservations)
