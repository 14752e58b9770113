"""Checks a record against the promises about the feeds that clients have revised or released.

It assumes that a feed's changes do not overlap in time, that they precede its start, and that a backup has the values
of its primary.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

from acceptance.promises import LIVE_STATES, get_related_id, list_by_outcome
from acceptance.record import FeedCall, Record
from acceptance.times import format_time, parse_time
from acceptance.topology import Json

FINAL_STATUSES = (200, 201, 400, 409, 410)
VALUE_NAMES = ("source", "destination", "mbps", "start", "end")


def collect_final_calls(record: Record) -> dict[str, list[FeedCall]]:
    """Returns the calls with a final answer by feed ID, in the order of the answers."""
    calls_by_feed = defaultdict(list)
    for call in sorted(record.feed_calls, key=lambda call: call.received_s):
        if call.status in FINAL_STATUSES:
            calls_by_feed[call.feed_id].append(call)
    return calls_by_feed


def collect_parts(record: Record) -> dict[str, list[Json]]:
    """Returns the confirmed reservations by feed ID, including the released ones."""
    parts_by_feed = defaultdict(list)
    for reservation in list_by_outcome(record, "confirmed"):
        parts_by_feed[get_related_id(reservation, "feed_id") or ""].append(reservation)
    return parts_by_feed


def has_termination(parts: list[Json]) -> bool:
    return any(item["type"] == "termination" for part in parts for item in part.get("disruptions", []))


def extract_outcome(call: FeedCall) -> tuple[object, ...]:
    return call.status, *((call.response or {}).get(name) for name in ("outcome", "cost_micros", "refusal"))


def check_feed_retries(record: Record) -> Iterator[str]:
    """A change keeps its first final answer. Only a released feed rejects a revision."""
    parts_by_feed = collect_parts(record)
    first_calls: dict[tuple[str, str | None], FeedCall] = {}
    for call in sorted(record.feed_calls, key=lambda call: call.received_s):
        key = (call.feed_id, call.revision_id)
        if call.status in FINAL_STATUSES:
            if extract_outcome(call) != extract_outcome(first_calls.setdefault(key, call)):
                yield f"the answer changed from {first_calls[key]} to {call}"
        elif call.status not in (0, 202, 429, 503):
            yield f"the status is not documented for a confirmed feed: {call}"
        elif call.status == 202 and key in first_calls and first_calls[key].received_s < call.sent_s:
            yield f"the change was pending after a final answer: {call}"
        is_deleted = (call.feed_id, None) in first_calls
        if call.status == 400 and not is_deleted and not has_termination(parts_by_feed[call.feed_id]):
            yield f"a revision of a booked feed was rejected: {call}"


def apply_revision(values: Json, revision: Json) -> Json:
    duration_s = revision.get("duration_s", parse_time(values["end"]) - parse_time(values["start"]))
    values = values | {name: value for name, value in revision.items() if name in values}
    return values | {"end": format_time(parse_time(values["start"]) + duration_s + revision.get("extend_s", 0))}


def check_feed_values(record: Record) -> Iterator[str]:
    """A feed has the values that follow from its first request and its confirmed revisions, each applied once."""
    parts_by_feed = collect_parts(record)
    for feed_id, calls in collect_final_calls(record).items():
        if feed_id not in record.feeds:
            yield f"the origin does not list the feed {feed_id}"
            continue
        parts, first = parts_by_feed[feed_id], record.reservations[feed_id]
        has_backup = any(part["request_id"] == f"{first['request_id']}-backup" for part in parts)
        values = {name: first[name] for name in VALUE_NAMES} | {"backup": has_backup, "labels": {}}
        revision_ids = set()
        observations = []
        for call in calls:
            if call.status == 201 and call.revision_id not in revision_ids:
                revision_ids.add(call.revision_id)
                values = apply_revision(values, call.request or {})
                observations.append((values, (call.response or {})["feed"]))
        for expected, feed in [*observations, (values, record.feeds[feed_id])]:
            if (actual := {name: feed[name] for name in expected}) != expected:
                yield f"the feed {feed_id} has values={actual}, expected {expected}"


def check_feed_legs(record: Record) -> Iterator[str]:
    """Each leg covers its feed exactly once, unless a carrier has terminated a part. Protected legs are diverse."""
    parts_by_feed = collect_parts(record)
    for feed_id, calls in collect_final_calls(record).items():
        feed, parts = record.feeds.get(feed_id), parts_by_feed[feed_id]
        live_parts = [part for part in parts if part["state"] in LIVE_STATES]
        if any(call.revision_id is None and call.status == 200 for call in calls):
            if live_parts:
                yield f"the released feed {feed_id} has live_parts={live_parts}"
            continue
        if not feed:
            continue
        legs = {role: [part for part in live_parts if part["role"] == role] for role in ("primary", "backup")}
        for role, leg in legs.items():
            intervals = sorted((part["start"], part["end"]) for part in leg)
            bounds = pairwise([(None, feed["start"]), *intervals, (feed["end"], None)])
            steps_s = [parse_time(later[0] or "") - parse_time(earlier[1] or "") for earlier, later in bounds]
            is_required = role == "primary" or feed["backup"]
            has_gap = is_required and max(steps_s) > 0 and not has_termination(parts)
            if has_gap or min(steps_s) < 0 or any(not is_required or part["mbps"] != feed["mbps"] for part in leg):
                yield f"the {role} does not cover the feed exactly once: {feed}"
        for primary in legs["primary"] * (feed["health"] == "ok"):
            for backup in legs["backup"]:
                overlaps = primary["start"] < backup["end"] and backup["start"] < primary["end"]
                if overlaps and list_shared_risks(primary) & list_shared_risks(backup):
                    yield f"the legs of a feed with health=ok are not diverse: {feed}"


def list_shared_risks(part: Json) -> set[str]:
    return {*part["path"], *(hop["domain"] for hop in part["hops"][1:-1])}


def check_feed_costs(record: Record) -> Iterator[str]:
    """A feed's net cost equals its origin's ledger. Without a release or disruption, its answers add up to that."""
    parts_by_feed = collect_parts(record)
    balances_micros: Counter[tuple[str, str]] = Counter()
    for domain_id, listings in record.listings.items():
        for name, sign in (("charges", 1), ("credits", -1)):
            for line in listings[name]:
                amount_micros = line["amount_micros"] + line["downstream_micros"]
                balances_micros[domain_id, line["reservation_id"]] += sign * amount_micros
    calls_by_feed = collect_final_calls(record)
    for feed_id, feed in record.feeds.items():
        parts, calls = parts_by_feed[feed_id], calls_by_feed.get(feed_id, [])
        ledger_micros = sum(balances_micros[feed["origin"], part["reservation_id"]] for part in parts)
        if feed["net_micros"] != ledger_micros:
            yield f"the feed {feed_id} has net_micros={feed['net_micros']}, but {ledger_micros=}"
        if calls and all(call.revision_id for call in calls) and not any(part.get("disruptions") for part in parts):
            costs_micros = {call.revision_id: (call.response or {}).get("cost_micros", 0) for call in calls}
            requested_parts = (part for part in parts if part["reservation_id"] in (feed_id, f"{feed_id}-backup"))
            answered_micros = sum(costs_micros.values()) + sum(part["total_micros"] for part in requested_parts)
            if answered_micros != ledger_micros:
                yield f"the feed {feed_id} has {answered_micros=}, but {ledger_micros=}"


CHECKS = (check_feed_retries, check_feed_values, check_feed_legs, check_feed_costs)


def find_feed_violations(record: Record) -> list[str]:
    return [f"{check.__name__}: {message}" for check in CHECKS for message in check(record)]
