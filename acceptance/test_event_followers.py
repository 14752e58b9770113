"""Polls of one customer's events share their reads, get the answers that they would get alone, and harm nobody."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

from acceptance.case import ClusterTestCase, create_request_id
from acceptance.event_followers import follow_events
from acceptance.flood import get_api_address
from acceptance.second_customer import run_second_customer
from acceptance.topologies import PAIR

BOOKING_COUNT = 3_000
GROUP_SIZE = 100


class EventFollowerTest(ClusterTestCase):
    topology = PAIR
    default_sites = ("site-a", "site-b")

    def test_5000_followers_catch_up(self):
        nodes = self.cluster.list_nodes("a")
        addresses = [get_api_address(nodes[index % len(nodes)]) for index in range(10)]
        with (
            ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process,
            ThreadPoolExecutor(32) as threads,
            run_second_customer(self.cluster, *self.default_sites),
        ):
            followers = process.submit(follow_events, addresses, self.origin.ca_file, self.token, 500, BOOKING_COUNT)
            for _ in range(BOOKING_COUNT // GROUP_SIZE):
                members = {create_request_id(): self.create_body(mbps=1) for _ in range(GROUP_SIZE)}
                self.assert_status(self.origin.put_group_until_final(create_request_id(), members), 201)
            self.assertIn(200, followers.result())

            positions = [*range(0, BOOKING_COUNT + 100, 37), 1, 999, 1000, 1999, 2000, 2999, 3000]
            for after_seq, actual_seqs in zip(positions, threads.map(self.list_event_seqs, positions)):
                self.assertEqual(actual_seqs, list(range(after_seq + 1, min(after_seq + 1000, BOOKING_COUNT) + 1)))

    def list_event_seqs(self, after_seq):
        response = self.origin.send_request("GET", f"/v1/events?after={after_seq}", self.token)
        return [event["seq"] for event in self.assert_status(response, 200)["events"]]
