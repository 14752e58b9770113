"""No caller, with or without a token, causes an election or makes another customer's setups fail."""

import resource
import socket
import struct
from contextlib import ExitStack
from functools import partial
from itertools import repeat
from pathlib import Path
from signal import SIGTERM

from acceptance.case import ClusterTestCase
from acceptance.flood import (
    PING,
    PREFACE,
    SETTINGS,
    encode_frame,
    generate_open_streams,
    generate_random_token_streams,
    generate_repetitions,
    generate_streams,
    get_api_address,
    get_peer_address,
    run_flood,
)
from acceptance.second_customer import run_second_customer
from acceptance.topologies import PAIR


class FloodTest(ClusterTestCase):
    topology = PAIR
    default_sites = ("site-a", "site-b")

    def flood_leader(self, script, connection_count=32, protocol="h2", get_address=get_api_address, duration_s=2):
        leader = self.cluster.find_leader("a")
        with run_second_customer(self.cluster, *self.default_sites):
            sent_bytes = run_flood(get_address(leader), protocol, script, connection_count, duration_s)
        self.assertGreater(sent_bytes, 0)
        self.assertEqual(leader.get_status().get("role"), "leader")

    def test_resets(self):
        for token in ("", self.token):
            with self.subTest(has_token=bool(token)):
                self.flood_leader(
                    partial(generate_streams, "GET", "/v1/reservations/unknown", token, reset=True), duration_s=5
                )

    def test_open_streams(self):
        for token in ("", self.token):
            with self.subTest(has_token=bool(token)):
                self.flood_leader(partial(generate_open_streams, token, encode_frame(0xFF, 0, 0)), 128)

    def test_settings_with_open_streams(self):
        # Each change of the initial window size applies to every open stream.
        frames = b"".join(encode_frame(SETTINGS, 0, 0, struct.pack("!HI", 4, size)) for size in (1, 2))
        self.flood_leader(partial(generate_open_streams, self.token, frames), 4)

    def test_pings(self):
        self.flood_leader(partial(generate_repetitions, PREFACE, encode_frame(PING, 0, 0, bytes(8))), 128)

    def test_public_routes(self):
        for path in ("/metrics", "/v1/status"):
            with self.subTest(path=path):
                self.flood_leader(partial(generate_streams, "GET", path))

    def test_unknown_tokens(self):
        self.flood_leader(generate_random_token_streams)

    def test_pipelining(self):
        for header in ("", f"Authorization: Bearer {self.token}\r\n"):
            with self.subTest(has_token=bool(header)):
                request = f"GET /unknown HTTP/1.1\r\n{header}\r\n".encode()
                self.flood_leader(partial(repeat, request), 128, "http/1.1")

    def test_handshakes(self):
        for get_address in (get_api_address, get_peer_address):
            with self.subTest(port=get_address.__name__):
                self.flood_leader(partial(iter, [PREFACE]), 128, get_address=get_address)


class DescriptorLimitTest(ClusterTestCase):
    topology = PAIR
    default_sites = ("site-a", "site-b")

    def test_idle_connections(self):
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        for node in self.cluster.list_nodes("a"):
            node.send_signal(SIGTERM)
            node.start_process(["sh", "-c", 'ulimit -n 1024 && exec "$@"', "sh", *node.command])
            self.cluster.wait_until_ready()
        leader = self.cluster.find_leader("a")

        with ExitStack() as sockets, run_second_customer(self.cluster, *self.default_sites):
            for address in (get_api_address(leader), get_peer_address(leader)):
                for _ in range(1_200):
                    sockets.enter_context(socket.create_connection(address, timeout=10))
            self.origin.close()
            self.assertEqual(leader.get_status().get("role"), "leader")
            self.assertLess(len(list(Path(f"/proc/{leader.find_pid()}/fd").iterdir())), 900)
