"""The operator's view and choice of the witnesses, and what a restart or a restore needs of them."""

from signal import SIGKILL

from acceptance.cluster import signal_nodes, start_processes
from acceptance.operator_calls import call_operator
from acceptance.test_data_loss import DataLossTestCase


class WitnessTest(DataLossTestCase):
    def read_metrics(self) -> str:
        return self.origin.send_once("GET", "/metrics", None).text

    def test_forced_resume_needs_the_pinned_witness(self) -> None:
        self.wait_for_witnesses("b", "d")
        for body in ({}, {"pinned": ["c"]}, {"pinned": "b"}):
            self.assertEqual(call_operator(self.origin, "PUT", "witnesses", body).status, 400, body)
        self.assertEqual(call_operator(self.origin, "PUT", "last-backup", {"time": "2200-01-01T00:00:00Z"}).status, 400)
        self.assertIn("bwbroker_last_backup_timestamp_seconds 0", self.read_metrics())
        self.run_carrier_command("a", "witnesses", "--pin", "d")
        self.wait_for_witnesses("d")
        self.assertIn('bwbroker_witness_current{witness="d"} 1', self.read_metrics())

        with self.restore_afterwards("a"):
            self.assertIn("last_backup", call_operator(self.origin, "GET", "witnesses").body)
            self.assertEqual(self.put_until_final("local", destination="small-a").status, 201)
            signal_nodes(self.cluster.list_nodes("d"), SIGKILL)
        self.wait_for_state("a", "recovering")

        self.assertEqual(self.get_recovery("a")["awaited_witnesses"], ["d"])
        self.assertEqual(call_operator(self.origin, "POST", "resume", {"force": True}).status, 409)
        refused = self.cluster.run_command("carrier", "resume", "--force", "--wait", 0, "--domain", "a")
        self.assertEqual(refused.returncode, 2)
        self.assertIn("the witness d has not returned its deposits", refused.stdout)
        self.assertIn("Abandoned", self.run_carrier_command("a", "resume", "--force", "--abandon-deposits"))
        self.assertIn("bwbroker_witness_quorum 0", self.read_metrics())

        start_processes(self.cluster.list_nodes("d"))
        self.run_carrier_command("a", "witnesses", "--unpin")
        self.wait_for_witnesses("b", "d")
        self.assertEqual(self.origin.call_until_final("GET", "local").status, 404)

    def test_restart_waits_for_no_absent_neighbour(self) -> None:
        self.wait_for_witnesses("b", "d")
        signal_nodes(self.cluster.list_nodes("d"), SIGKILL)
        self.wait_for_witnesses("b")

        signal_nodes(self.cluster.list_nodes("a"), SIGKILL)
        start_processes(self.cluster.list_nodes("a"))

        self.assertEqual(self.put_until_final("match").status, 201)
        self.assertEqual(call_operator(self.origin, "GET", "witnesses").body["absent_neighbours"], ["d"])
