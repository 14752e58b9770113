"""A restore from the disk of a leader whose last entries never became durable."""

import time
from concurrent.futures import ThreadPoolExecutor
from signal import SIGKILL

from acceptance import test_data_loss
from acceptance.cluster import pause_nodes, signal_nodes, start_processes
from acceptance.times import wait_until


class SurvivingDiskTest(test_data_loss.DataLossTestCase):
    topology = test_data_loss.SkewedSnapshotTest.topology

    def test_decision_that_was_never_durable_is_not_restored(self) -> None:
        members = {request_id: self.create_body() for request_id in ("camera-1", "camera-2")}
        self.assertEqual(self.origin.put_group_until_final("first", {"first": self.create_body()}).status, 201)
        leader, followers = self.cluster.find_leader("a"), self.cluster.list_followers("a")
        with ThreadPoolExecutor() as executor:
            with pause_nodes(self.cluster.list_nodes("c")):
                executor.submit(self.origin.put_group_once, "match", members, url=leader.url)
                wait_until("the origin has both holds", lambda: len(self.origin.read_listing("holds")) == 2)
                signal_nodes(followers, SIGKILL)
            # The leader logs its decision on the votes, before it resigns for lack of a majority.
            time.sleep(0.5)
            leader.kill_process()
        start_processes(followers)
        confirmed = self.origin.put_group_until_final("match", members)
        self.assertEqual(confirmed.status, 201)

        backup_file = self.cluster.work_directory / "backup"
        signal_nodes(followers, SIGKILL)
        self.run_carrier_command("a", "backup", backup_file, "--from-data", leader.data_directory)
        self.run_carrier_command("a", "restore", backup_file, "--replace-data", "--keep-admitting")
        start_processes(self.cluster.list_nodes("a"))
        self.wait_for_state("a", "serving")

        self.assertEqual([len(domain.read_listing("charges")) for domain in self.cluster.domains.values()], [3, 3])
        self.assertEqual(self.origin.put_group_until_final("match", members).body, confirmed.body)
