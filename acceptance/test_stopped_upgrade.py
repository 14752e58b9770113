"""A domain that adc90eb has stopped with an oversized log entry starts after the upgrade, without a restore."""

import unittest

from acceptance.create_stopped_data import ARCHIVE_FILE, BACKUP_COUNT, GROUP_BODY, GROUP_PATH
from acceptance.release_data import CREATION_TIME_S, ReleaseCluster
from acceptance.times import HOUR_S, wait_until


class StoppedUpgradeTest(unittest.TestCase):
    def test_decided_group_gets_its_outcome(self):
        cluster = ReleaseCluster(CREATION_TIME_S + HOUR_S)
        self.addCleanup(cluster.close)
        cluster.extract_archive(ARCHIVE_FILE)

        cluster.start_nodes()

        north = cluster.domains["north"]
        for domain in (north, cluster.domains["middle"]):
            wait_until("the feed is credited", lambda: len(domain.read_listing("credits")) == BACKUP_COUNT + 1)
            allocated_ids = [line["reservation_id"] for line in domain.read_listing("allocations")]
            self.assertEqual(allocated_ids, ["north/jelvane/new"])
        response = north.send_request("PUT", GROUP_PATH, north.customer_tokens["jelvane"], GROUP_BODY)
        self.assertEqual(response.status, 201, response.text)
        self.assertEqual([feed["state"] for feed in response.body["feeds"]], ["released"])
        self.assertEqual([node.id for node in cluster.nodes if not node.find_pid()], [])
        cluster.check_command("reconcile")
