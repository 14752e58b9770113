"""Checks a record against the promises about replacements, groups and labels, which add to those of promises.py."""

import json
import math
from collections import defaultdict
from collections.abc import Iterator

from acceptance.promises import (
    collect_groups,
    find_answer_times,
    find_cancellation_times,
    find_request_times,
    find_send_times,
    get_related_id,
    list_by_outcome,
)
from acceptance.record import Record
from acceptance.times import parse_time
from acceptance.topology import Json

INHERITED_FIELDS = ("source", "destination", "mbps", "labels")
BOOK_LABEL = "book.schedule"
# A broker reports a neighbour as unreachable after this long without a session.
FAILOVER_GRACE_S = 0.3


def compute_duration_s(reservation: Json) -> int:
    return parse_time(reservation["end"]) - parse_time(reservation["start"])


def list_domain_ids(reservation: Json) -> list[str]:
    return [hop["domain"] for hop in reservation["hops"]]


def may_be_unreachable(record: Record, domain_ids: list[str], from_s: float, until_s: float) -> bool:
    """A path is unreachable from a fault of one of its domains until it has confirmed a later request.

    An overloaded machine can make it unreachable again, so from then on a slow request on any path counts as a fault.
    """
    ends_s = [fault.end_s for fault in record.faults if fault.start_s < until_s and fault.domain_ids & {*domain_ids}]
    if not ends_s:
        return False
    ends_s += [
        call.received_s
        for call in record.calls
        if call.sent_s < until_s
        and (
            call.received_s - call.sent_s >= FAILOVER_GRACE_S
            or (call.response or {}).get("refusal", {}).get("reason") == "unreachable"
        )
    ]
    last_end_s = max(ends_s)
    put_sent_s, confirmed_s = find_send_times(record, "PUT"), find_answer_times(record, "outcome", "confirmed")
    return not any(
        last_end_s < put_sent_s[other_id] and confirmed_s[other_id] < from_s and list_domain_ids(other) == domain_ids
        for other_id, other in record.reservations.items()
    )


def check_winners(record: Record) -> Iterator[str]:
    """A reservation has at most one confirmed replacement, and is released and names it from the moment of that 201.

    It may be releasing instead while one of its carriers is unreachable.
    """
    winners = defaultdict(list)
    for reservation in list_by_outcome(record, "confirmed"):
        winners[get_related_id(reservation, "replaces")].append(reservation["reservation_id"])
    for old_id, old in record.reservations.items():
        named_id = get_related_id(old, "replaced_by")
        if winners[old_id] != ([named_id] if named_id else []) or (named_id and old["state"] != "released"):
            yield f"{old_id} has replaced_by={named_id} and state={old.get('state')}, but winners={winners[old_id]}"
    confirmed_s = find_answer_times(record, "outcome", "confirmed")
    requested_s = find_request_times(record)
    for call in record.calls:
        for winner_id in winners[call.reservation_id]:
            document = call.response or {}
            if "outcome" in document and call.sent_s > confirmed_s[winner_id]:
                is_released = document["state"] == "released" or (
                    document["state"] == "releasing"
                    and may_be_unreachable(record, list_domain_ids(document), requested_s[winner_id], call.received_s)
                )
                if not is_released or get_related_id(document, "replaced_by") != winner_id:
                    yield f"{call.reservation_id} was not released after the confirmation of {winner_id}: {call}"


def check_losers(record: Record) -> Iterator[str]:
    """A replacement loses only to a confirmed one, a DELETE or a termination."""
    cancelled_s = find_cancellation_times(record)
    for reservation in list_by_outcome(record, "refused"):
        old_id = get_related_id(reservation, "replaces")
        if old_id and reservation["refusal"].get("rule") == "already_replaced":
            if record.reservations[old_id]["state"] != "released":
                yield f"{reservation['reservation_id']} lost a race that has no winner"
    for call in record.calls:
        if call.status == 400 and call.group_status is None and isinstance(call.request, dict):
            old_id = get_related_id(call.request | {"reservation_id": call.reservation_id}, "replaces")
            if old_id and call.received_s < cancelled_s[old_id]:
                yield f"the replacement of {old_id} was rejected before any cancellation: {call}"


def check_inheritance(record: Record) -> Iterator[str]:
    """A document has the labels of its request, and a replacement has the omitted fields of the old reservation."""
    relabelled_s: dict[str, float] = {}
    for feed_call in record.feed_calls:
        if "labels" in (feed_call.request or {}):
            relabelled_s.setdefault(feed_call.feed_id, feed_call.sent_s)
    for call in record.calls:
        document = call.response
        if call.method != "PUT" or not document or "outcome" not in document:
            continue
        request = json.loads(call.request) if isinstance(call.request, str) else call.request
        if "extends" in request:
            continue
        old = record.reservations.get(get_related_id(document, "replaces") or "", {})
        inherited = old
        if not old and BOOK_LABEL in document.get("labels", {}):
            # The call repeats a request of `bwbroker book`, and a retry without labels inherits them.
            inherited = {"labels": record.reservations[call.reservation_id].get("labels")}
        is_relabelled = relabelled_s.get(get_related_id(document, "feed_id") or "", math.inf) < call.received_s
        for name in INHERITED_FIELDS:
            if name == "labels" and is_relabelled:
                continue
            if document.get(name) != request.get(name, inherited.get(name)):
                yield f"{name} is neither requested nor inherited: {call}"
        if old.get("start", "") > document["created_at"] and not request.keys() & {"duration_s", "end"}:
            expected = (request.get("start", old["start"]), compute_duration_s(old))
            if (document["start"], compute_duration_s(document)) != expected:
                yield f"the start and the duration differ from expected={expected}: {call}"


def check_groups(record: Record) -> Iterator[str]:
    """All members have one outcome, which a final status of the group reports."""
    for group_id, members in collect_groups(record).items():
        if len(outcomes := {member["outcome"] for member in members}) > 1:
            yield f"group={group_id} has outcomes={sorted(outcomes)}"
    for call in record.calls:
        if call.group_status in (201, 409) and call.status != call.group_status:
            yield f"the member's outcome differs from that of its group: {call}"


CHECKS = (check_winners, check_losers, check_inheritance, check_groups)


def find_change_violations(record: Record) -> list[str]:
    return [f"{check.__name__}: {message}" for check in CHECKS for message in check(record)]
