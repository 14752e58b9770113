"""Many listings and reads of a feed of the largest size."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain, islice, repeat

from acceptance.case import ClusterTestCase
from acceptance.flood import encode_frame, generate_streams, get_api_address, run_flood
from acceptance.second_customer import run_second_customer
from acceptance.times import wait_until
from acceptance.topologies import create_domain, create_link, create_topology

CALL_COUNT = 60
READ_COUNT = 3_000
LABELS = {f"{index:02}" + "n" * 60: "v" * 256 for index in range(16)}


def generate_reads(path, token):
    return chain(islice(generate_streams("GET", path, token), READ_COUNT), repeat(encode_frame(0xFF, 0, 0)))


class LargeFeedTestCase(ClusterTestCase):
    topology = create_topology(
        [create_domain(name, 1, 1001, 333_337) for name in "az"],
        [create_link(link_id, "a", "z", "a", 20_000) for link_id in ("first", "second")],
    )
    default_sites = ("site-a", "site-z")

    def book_largest_feed(self):
        feed_id = self.assert_confirmed(mbps=1, labels=LABELS)["request_id"]
        body = self.create_body(mbps=1, diverse_from=feed_id, labels=LABELS)
        for batch in range(30):
            backups = {f"b-{batch}-{index}": body for index in range(34)}
            self.assert_status(self.origin.put_group_until_final(f"backups-{batch}", backups), 201)
        return feed_id


class LargeReadTest(LargeFeedTestCase):
    def test_parallel_reads_harm_no_other_customer(self):
        feed_id = self.book_largest_feed()

        leader = self.cluster.find_leader("a")
        script = partial(generate_reads, f"/v1/feeds/{feed_id}", self.token)

        with run_second_customer(self.cluster, *self.default_sites):
            run_flood(get_api_address(leader), "h2", script, connection_count=1, duration_s=15)

        feed = self.origin.send_request("GET", f"/v1/feeds/{feed_id}", self.token)
        self.assertEqual(feed.status, 200)
        self.assertTrue(leader.find_pid())


class LargeListingTest(LargeFeedTestCase):
    def test_parallel_listings_are_answered(self):
        self.book_largest_feed()

        def read_listing(name):
            def poll_items():
                # A busy node may shed a listing, or end it at its timeout. A node that has exited answers none.
                response = self.origin.send_once("GET", f"/v1/{name}", self.token, timeout_s=120)
                return response.status == 200 and len(response.body[name])

            return wait_until(f"the {name} are listed", poll_items, timeout_s=300)

        with ThreadPoolExecutor(CALL_COUNT) as executor:
            for name, expected_count in (("reservations", 100), ("feeds", 1)):
                self.assertEqual(set(executor.map(read_listing, [name] * CALL_COUNT)), {expected_count})
