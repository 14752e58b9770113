"""Checks a record against the promises about replacements, groups and labels, which add to those of promises.py."""

import json
from collections import defaultdict
from collections.abc import Iterator

from acceptance.promises import (
    collect_groups,
    find_answer_times,
    find_cancellation_times,
    get_related_id,
    list_by_outcome,
)
from acceptance.record import Record
from acceptance.times import parse_time
from acceptance.topology import Json

INHERITED_FIELDS = ("source", "destination", "mbps", "labels")
BOOK_LABEL = "book.schedule"


def compute_duration_s(reservation: Json) -> int:
    return parse_time(reservation["end"]) - parse_time(reservation["start"])


def check_winners(record: Record) -> Iterator[str]:
    """A reservation has at most one confirmed replacement, and is released and names it from the moment of that 201.

    It may be releasing instead if one of its carriers was unreachable.
    """
    winners = defaultdict(list)
    for reservation in list_by_outcome(record, "confirmed"):
        winners[get_related_id(reservation, "replaces")].append(reservation["reservation_id"])
    for old_id, old in record.reservations.items():
        named_id = get_related_id(old, "replaced_by")
        if winners[old_id] != ([named_id] if named_id else []) or (named_id and old["state"] != "released"):
            yield f"{old_id} has replaced_by={named_id} and state={old.get('state')}, but winners={winners[old_id]}"
    confirmed_s = find_answer_times(record, "outcome", "confirmed")
    for call in record.calls:
        for winner_id in winners[call.reservation_id]:
            document = call.response or {}
            if "outcome" in document and call.sent_s > confirmed_s[winner_id]:
                has_stopped = any(hop["domain"] in record.stopped_domain_ids for hop in document["hops"])
                states = ("released", "releasing") if has_stopped else ("released",)
                if document["state"] not in states or get_related_id(document, "replaced_by") != winner_id:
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
        for name in INHERITED_FIELDS:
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
