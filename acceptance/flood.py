"""Misbehaving clients for a node of a test cluster. Every flood ends at a deadline."""

import json
import multiprocessing
import socket
import ssl
import struct
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress
from itertools import chain, count, islice, repeat
from pathlib import Path
from urllib.parse import urlsplit

from acceptance.cluster import Node

DATA, HEADERS, RST_STREAM, SETTINGS, PING = 0, 1, 3, 4, 6
ACK, END_STREAM, END_HEADERS = 1, 1, 4
SOCKET_TIMEOUT_S = 1
MESSAGES_PER_WRITE = 1_000

# Yields the messages of one connection. It must be picklable.
Script = Callable[[], Iterator[bytes]]


def get_api_address(node: Node) -> tuple[str, int]:
    return node.host, urlsplit(node.url).port or 443


def get_peer_address(node: Node) -> tuple[str, int]:
    config = json.loads(Path(node.command[-1]).read_text())
    return node.host, next(member["peer_port"] for member in config["members"] if member["id"] == node.id)


def encode_frame(frame_type: int, flags: int, stream_id: int, payload: bytes = b"") -> bytes:
    return struct.pack("!IBI", len(payload) << 8 | frame_type, flags, stream_id) + payload


PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + encode_frame(SETTINGS, 0, 0)


def encode_headers(method: str, path: str, token: str) -> tuple[bytes, bytes]:
    """Returns an HPACK block that indexes its fields, and the block of one byte per field that then repeats it."""
    fields = [(":method", method), (":scheme", "https"), (":path", path)]
    if token:
        fields.append(("authorization", f"Bearer {token}"))
    block = b"".join(bytes([0x40, len(name), *name.encode(), len(value), *value.encode()]) for name, value in fields)
    return block, bytes(0x80 | 62 + index for index in reversed(range(len(fields))))


def encode_put(stream_id: int, path: str, token: str, body: bytes) -> bytes:
    block, _ = encode_headers("PUT", path, token)
    return encode_frame(HEADERS, END_HEADERS, stream_id, block) + encode_frame(DATA, END_STREAM, stream_id, body)


def encode_cancellation(stream_id: int) -> bytes:
    return encode_frame(RST_STREAM, 0, stream_id, struct.pack("!I", 8))


def exchange_ping(connection: ssl.SSLSocket) -> None:
    """Returns once the node has read every earlier frame. Discards the frames that arrive meanwhile."""
    payload = uuid.uuid4().bytes[:8]
    connection.sendall(encode_frame(PING, 0, 0, payload))
    received = b""
    while encode_frame(PING, ACK, 0, payload) not in received:
        if not (data := connection.recv(1 << 16)):
            raise ConnectionError("the node closed the connection before it acknowledged the PING frame")
        received += data


def generate_streams(
    method: str, path: str, token: str = "", end_stream: bool = True, reset: bool = False
) -> Iterator[bytes]:
    first_block, repeated_block = encode_headers(method, path, token)
    yield PREFACE
    for stream_id in count(1, 2):
        block = first_block if stream_id == 1 else repeated_block
        frames = encode_frame(HEADERS, END_HEADERS | end_stream * END_STREAM, stream_id, block)
        yield frames + encode_cancellation(stream_id) if reset else frames


def generate_random_token_streams() -> Iterator[bytes]:
    yield PREFACE
    for stream_id in count(1, 2):
        block, _ = encode_headers("GET", "/v1/directory", uuid.uuid4().hex)
        yield encode_frame(HEADERS, END_HEADERS | END_STREAM, stream_id, block)


def generate_open_streams(token: str, trailing_frames: bytes) -> Iterator[bytes]:
    """Opens 16,000 streams whose bodies never arrive, and then repeats `trailing_frames`."""
    streams = generate_streams("PUT", "/v1/reservations/unknown", token, end_stream=False)
    return chain(islice(streams, 16_000), repeat(trailing_frames))


def generate_repetitions(first_message: bytes, repeated_message: bytes) -> Iterator[bytes]:
    return chain([first_message], repeat(repeated_message))


def run_flood(address: tuple[str, int], protocol: str, script: Script, connection_count: int, duration_s: float) -> int:
    """Returns the bytes sent. The clients run in a child process, so that they do not hold the caller's GIL."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        return executor.submit(run_clients, address, protocol, script, connection_count, duration_s).result()


def run_clients(
    address: tuple[str, int], protocol: str, script: Script, connection_count: int, duration_s: float
) -> int:
    """Runs `script` on each connection, reads nothing, and reconnects when it ends or fails."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    context.set_alpn_protocols([protocol])
    deadline_s = time.monotonic() + duration_s

    def run_client(_: int) -> int:
        sent_bytes = 0
        while time.monotonic() < deadline_s:
            with suppress(OSError), context.wrap_socket(socket.create_connection(address, SOCKET_TIMEOUT_S)) as tls:
                messages = script()
                while time.monotonic() < deadline_s and (data := b"".join(islice(messages, MESSAGES_PER_WRITE))):
                    tls.sendall(data)
                    sent_bytes += len(data)
        return sent_bytes

    with ThreadPoolExecutor(connection_count) as executor:
        return sum(executor.map(run_client, range(connection_count)))
