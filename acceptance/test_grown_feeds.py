"""The answer about a group stays bounded, however its feeds grow."""

from acceptance.api import RETRYABLE_STATUSES, Response
from acceptance.case import ClusterTestCase
from acceptance.times import wait_until
from acceptance.topology import LARGE_CAPACITY_MBPS, Json, Topology, create_domain, create_link, create_site

FEED_IDS = [f"feed-{index}" for index in range(6)]
LABELS = {f"{index:064d}": "v" * 256 for index in range(16)}


class GrownFeedsTest(ClusterTestCase):
    topology = Topology(
        [create_domain(name, 1, 1000, 700_001) for name in "az"],
        [create_link(name, "a", "z", "z", LARGE_CAPACITY_MBPS) for name in ("first", "second")],
        [create_site("stadium", "a"), create_site("studio", "z")],
    )
    default_sites = ("stadium", "studio")

    def tearDown(self) -> None:
        """The record has no revisions, so the product's audit takes its place."""
        result = self.cluster.run_command("audit")
        self.assertEqual(result.returncode, 0, result.stdout)

    def put_group(self, group_id: str, body: Json) -> Json:
        def poll_response() -> Response | None:
            response = self.origin.send_once("PUT", f"/v1/groups/{group_id}", self.token, body)
            return None if response.status in (202, *RETRYABLE_STATUSES) else response

        response = wait_until(f"group_id={group_id} has a final status", poll_response)
        self.assertEqual(response.status, 201, response.text[:1000])
        return response.body

    def test_retry_omits_the_feeds_that_have_outgrown_its_answer(self) -> None:
        primaries = [self.create_body(request_id=feed_id, labels=LABELS) for feed_id in FEED_IDS]
        self.put_group("primaries", {"reservations": primaries})
        group = {"revisions": [{"feed_id": feed_id, "reroute_percent": 50} for feed_id in FEED_IDS]}
        self.assertNotIn("omitted_feed_ids", self.put_group("terms", group))
        for feed_id in FEED_IDS:
            for group_id in (f"{feed_id}-{batch}" for batch in range(4)):
                backup = self.create_body(diverse_from=feed_id, mbps=1)
                backups = [backup | {"request_id": f"{group_id}-{index}"} for index in range(64)]
                self.put_group(group_id, {"reservations": backups})

        retry = self.put_group("terms", group)

        self.assertEqual([feed["feed_id"] for feed in retry["feeds"]], FEED_IDS[:5])
        self.assertEqual(retry["omitted_feed_ids"], FEED_IDS[5:])
