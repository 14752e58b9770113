"""What was observed in one cluster. Fields that end in `_s` come from time.monotonic() unless stated otherwise."""

import math
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from itertools import pairwise
from typing import Any

from acceptance.topology import Json, Topology, list_links

PUT_STATUSES = {"confirmed": 201, "refused": 409, "pending": 202}


@dataclass
class RecordedCall:
    reservation_id: str
    method: str
    request: Any
    sent_s: float
    received_s: float
    status: int
    response: Json | None
    group_status: int | None = None
    """Set if this is one member's part of a call about a group. `status` then follows from the member's outcome."""


@dataclass
class FeedCall:
    feed_id: str
    """The reservation ID of the feed's first reservation."""
    revision_id: str | None
    """None for the DELETE of the feed."""
    request: Json | None
    sent_s: float
    received_s: float
    status: int
    response: Json | None


@dataclass
class Sample:
    """One domain's listings, read in the order of the fields, starting at `sent_s`."""

    domain_id: str
    sent_s: float
    new_charges: list[Json]
    """The charges after those of the domain's previous sample, or all in the first sample after a restore."""
    allocations_before: list[Json]
    holds: list[Json]
    allocations_after: list[Json]
    links: list[Json]


@dataclass
class Outage:
    link_id: str
    start: str
    end: str
    sent_s: float
    accepted_s: float = math.inf
    withdrawal_sent_s: float = math.inf
    withdrawal_accepted_s: float = math.inf

    def affects(self, reservation: Json) -> bool:
        overlaps: bool = reservation["start"] < self.end and reservation["end"] > self.start
        return overlaps and self.link_id in list_links(reservation)


@dataclass
class Fault:
    """A partition, or the delivery of a signal to a node. Its domains may stay unreachable after `end_s`."""

    domain_ids: set[str]
    start_s: float
    end_s: float = math.inf


@dataclass
class Restore:
    """The domain has lost what it stored from `backup_s` until `stopped_s`, and has recovered at `resumed_s`."""

    domain_id: str
    backup_s: float
    stopped_s: float
    resumed_s: float = math.inf


@dataclass
class WriteOff:
    """The neighbours of `domain_id` write it off from `sent_s` on. It has been down since `stopped_s`."""

    domain_id: str
    sent_s: float
    stopped_s: float = -math.inf


@dataclass
class Record:
    topology: Topology
    calls: list[RecordedCall] = field(default_factory=list)
    feed_calls: list[FeedCall] = field(default_factory=list)
    samples: list[Sample] = field(default_factory=list)
    outages: list[Outage] = field(default_factory=list)
    termination_sent_s: dict[str, float] = field(default_factory=dict)
    """By reservation ID."""
    faults: list[Fault] = field(default_factory=list)
    expected_feed_events: dict[str, list[str]] = field(default_factory=dict)
    """For each feed of feed_workload.py, by the ID of its first reservation: the types of its events."""
    restores: list[Restore] = field(default_factory=list)
    write_offs: list[WriteOff] = field(default_factory=list)
    reachable_since_s: float = 0
    """When every domain had answered again after the last fault."""
    reservations: dict[str, Json] = field(default_factory=dict)
    """The origins' final documents, by reservation ID."""
    feeds: dict[str, Json] = field(default_factory=dict)
    """The origins' final documents of the feeds, by the reservation ID of their first reservation."""
    listings: dict[str, dict[str, list[Json]]] = field(default_factory=dict)
    """The final operator listings, by domain ID and listing name."""
    listing_epoch_s: float = 0
    """The wall clock after the final listings were read."""


@contextmanager
def record_fault(faults: list[Fault], domain_ids: set[str]) -> Iterator[None]:
    fault = Fault(domain_ids, time.monotonic())
    faults.append(fault)
    yield
    fault.end_s = time.monotonic()


def is_in_progress(record: Record, reservation: Json) -> bool:
    is_pending = reservation["outcome"] == "pending" and not (record.write_offs and reservation.get("written_off"))
    return is_pending or reservation.get("state") == "releasing"


def split_samples(record: Record, domain_id: str) -> list[list[Sample]]:
    """Returns the domain's samples before its first restore, and those after each restore."""
    stopped_times_s = [restore.stopped_s for restore in record.restores if restore.domain_id == domain_id]
    samples = [sample for sample in record.samples if sample.domain_id == domain_id]
    return [
        [sample for sample in samples if from_s <= sample.sent_s < until_s]
        for from_s, until_s in pairwise([-math.inf, *stopped_times_s, math.inf])
    ]


def is_recovering(record: Record, domain_id: str, time_s: float) -> bool:
    return any(item.domain_id == domain_id and item.stopped_s <= time_s < item.resumed_s for item in record.restores)


def overlaps_data_loss(record: Record, domain_id: str, from_s: float, until_s: float) -> bool:
    """Returns whether a restore may have removed what the domain stored between `from_s` and `until_s`."""
    return any(
        item.domain_id == domain_id and item.backup_s <= until_s and from_s <= item.stopped_s
        for item in record.restores
    )


def find_write_off(record: Record, reservation: Json) -> WriteOff | None:
    """Returns the write-off of a domain on the reservation's path."""
    domain_ids = {hop["domain"] for hop in reservation["hops"]}
    return next((write_off for write_off in record.write_offs if write_off.domain_id in domain_ids), None)
