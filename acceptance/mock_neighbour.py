"""Plays the leader of a stopped domain of a test cluster. docs/reference/security.md describes the frames."""

import json
import socket
import ssl
import struct
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from acceptance.cluster import Node
from acceptance.flood import get_peer_address
from acceptance.times import wait_until

HELLO, STATUS, HEARTBEAT, SIGNALS = 1, 3, 4, 5
HOLD, COMMIT, HELD, COMMITTED = 1, 2, 7, 9
VARINT, LENGTH_DELIMITED, START_GROUP, END_GROUP = 0, 2, 3, 4
# The field numbers of SignalBatch and Signal in signalling.proto.
SIGNALS_FIELD, TYPE_FIELD, ATTEMPT_FIELD, OFFERS_FIELD = 1, 1, 2, 3
BORDER_MESSAGE_FIELD = 31
# Those of BorderMessage and Evidence in recovery.proto.
EVIDENCE_FIELD, LAST_DEPOSIT_FIELD = 1, 120
PROTOCOL_VERSION = 1
LEADER_TERM = 1000


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


def decode_varint(data: bytes) -> tuple[int, bytes]:
    """Returns the value at the start of `data`, and the remaining bytes."""
    if data[0] < 0x80:
        return data[0], data[1:]
    high_bits, remainder = decode_varint(data[1:])
    return high_bits << 7 | data[0] & 0x7F, remainder


def encode_field(number: int, content: bytes) -> bytes:
    return encode_varint(number << 3 | LENGTH_DELIMITED) + encode_varint(len(content)) + content


def encode_nested_groups(number: int, depth: int) -> bytes:
    return encode_varint(number << 3 | START_GROUP) * depth + encode_varint(number << 3 | END_GROUP) * depth


def decode_fields(message: bytes) -> Iterator[tuple[int, bytes]]:
    """Yields the number and the content of each field. A varint stays encoded."""
    while message:
        tag, message = decode_varint(message)
        value, message = decode_varint(message)
        if tag & 7 == VARINT:
            yield tag >> 3, encode_varint(value)
        else:
            assert tag & 7 == LENGTH_DELIMITED, f"unsupported wire type in tag={tag}"
            yield tag >> 3, message[:value]
            message = message[value:]


def answer_signals(batch: bytes, offer: bytes) -> bytes:
    """Returns the batch of a last domain that votes for each HOLD with `offer`, and acknowledges each COMMIT."""
    answers = b""
    for number, signal in decode_fields(batch):
        fields = dict(decode_fields(signal)) if number == SIGNALS_FIELD else {}
        answer_type = {bytes([HOLD]): HELD, bytes([COMMIT]): COMMITTED}.get(fields.get(TYPE_FIELD, b""))
        if answer_type:
            answer = bytes([TYPE_FIELD << 3, answer_type]) + encode_field(ATTEMPT_FIELD, fields[ATTEMPT_FIELD])
            offers = encode_field(OFFERS_FIELD, offer) if answer_type == HELD else b""
            answers += encode_field(SIGNALS_FIELD, answer + offers)
    return answers


def send_frame(connection: ssl.SSLSocket, frame_type: int, payload: bytes) -> None:
    connection.sendall(struct.pack("!IB", len(payload), frame_type) + payload)


def serve_session(connection: ssl.SSLSocket, offer: bytes, session_event: threading.Event) -> None:
    send_frame(connection, HELLO, struct.pack("!I", PROTOCOL_VERSION))
    evidence = encode_field(BORDER_MESSAGE_FIELD, encode_field(EVIDENCE_FIELD, encode_field(LAST_DEPOSIT_FIELD, b"")))
    unsent_signals = encode_field(SIGNALS_FIELD, evidence)
    with connection.makefile("rb") as frames, suppress(OSError):
        while header := frames.read(5):
            length, frame_type = struct.unpack("!IB", header)
            payload = frames.read(length)
            if frame_type == STATUS:
                send_frame(connection, STATUS, struct.pack("!I", LEADER_TERM) + payload[:4] + b"\0")
            elif frame_type == HEARTBEAT:
                session_event.set()
                send_frame(connection, HEARTBEAT, b"")
            elif frame_type == SIGNALS and (answers := unsent_signals + answer_signals(payload, offer)):
                send_frame(connection, SIGNALS, answers)
                unsent_signals = b""


@contextmanager
def run_mock_neighbour(stopped_node: Node, leader: Node, offer: bytes) -> Iterator[None]:
    """Holds a session with `leader`, whose ID must sort first, under the certificate of `stopped_node`."""
    config_file = Path(stopped_node.command[-1])
    config = json.loads(config_file.read_text())
    context = ssl.create_default_context(cafile=leader.domain.ca_file)
    context.load_cert_chain(config_file.parent / config["certificate_file"], config_file.parent / config["key_file"])
    with (
        context.wrap_socket(socket.create_connection(get_peer_address(leader)), server_hostname=leader.host) as tls,
        ThreadPoolExecutor(1) as executor,
    ):
        session_event = threading.Event()
        session = executor.submit(serve_session, tls, offer, session_event)
        try:
            wait_until(f"node={leader.id} sends a heartbeat", session_event.is_set)
            yield
        finally:
            with suppress(OSError):
                # SSLSocket.shutdown would discard the TLS state that the other thread is using.
                socket.socket.shutdown(tls, socket.SHUT_RDWR)
        session.result()
