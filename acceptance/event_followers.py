"""Thousands of clients that follow one customer's events, as HTTP/2 streams of a few connections."""

import json
import socket
import ssl
import struct
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import count

from acceptance.flood import END_HEADERS, END_STREAM, HEADERS, PREFACE, SETTINGS, encode_frame, encode_headers

DATA, WINDOW_UPDATE = 0, 8
INITIAL_WINDOW_SIZE = 4
WINDOW_BYTES = 1 << 30
TIMEOUT_S = 120


def follow_events(
    addresses: list[tuple[str, int]], ca_file: str, token: str, follower_count: int, last_seq: int
) -> Counter[int]:
    """Runs `follower_count` followers for each address until all have read `last_seq`. Returns the status counts."""
    with ThreadPoolExecutor(len(addresses)) as executor:
        counts = executor.map(partial(follow_on_connection, ca_file, token, follower_count, last_seq), addresses)
        return sum(counts, Counter())


def follow_on_connection(
    ca_file: str, token: str, follower_count: int, last_seq: int, address: tuple[str, int]
) -> Counter[int]:
    context = ssl.create_default_context(cafile=ca_file)
    context.set_alpn_protocols(["h2"])
    deadline_s = time.monotonic() + TIMEOUT_S
    stream_ids = count(1, 2)
    polls: dict[int, tuple[int, bytearray]] = {}
    status_counts: Counter[int] = Counter()

    def send_poll(after_seq: int) -> None:
        stream_id = next(stream_ids)
        polls[stream_id] = (after_seq, bytearray())
        block, _ = encode_headers("GET", f"/v1/events?after={after_seq}&wait_s=30", token)
        tls.sendall(encode_frame(HEADERS, END_HEADERS | END_STREAM, stream_id, block))

    connection = socket.create_connection(address, TIMEOUT_S)
    with context.wrap_socket(connection, server_hostname=address[0]) as tls, tls.makefile("rb") as reader:
        tls.sendall(
            PREFACE
            + encode_frame(SETTINGS, 0, 0, struct.pack("!HI", INITIAL_WINDOW_SIZE, WINDOW_BYTES))
            + encode_frame(WINDOW_UPDATE, 0, 0, struct.pack("!I", WINDOW_BYTES))
        )
        for _ in range(follower_count):
            send_poll(0)
        while polls:
            assert time.monotonic() < deadline_s, f"{len(polls)} followers are behind, statuses={status_counts}"
            header = reader.read(9)
            assert header, f"the node at {address} closed the connection, statuses={status_counts}"
            length_and_type, flags, stream_id = struct.unpack("!IBI", header)
            payload = reader.read(length_and_type >> 8)
            if length_and_type & 0xFF == DATA:
                polls[stream_id][1].extend(payload)
                if flags & END_STREAM:
                    status, next_seq = check_answer(*polls.pop(stream_id))
                    status_counts[status] += 1
                    if next_seq < last_seq:
                        send_poll(next_seq)
    return status_counts


def check_answer(after_seq: int, body: bytearray) -> tuple[int, int]:
    """Returns the status and the next position. Parsing every event would make this client the bottleneck."""
    if not body.startswith(b'{"events":'):
        return json.loads(body)["status"], after_seq
    next_seq = int(body[body.rindex(b":") + 1 : -1])
    assert body.count(b'"seq":') == next_seq - after_seq, f"after={after_seq} next={next_seq}: wrong number of events"
    assert next_seq == after_seq or body.startswith(b'{"events":[{"seq":%d,' % (after_seq + 1)), body[:100]
    return 200, next_seq
