"""Checks a record against the promises about outages, terminations and event feeds."""

import math
import re
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from acceptance.promises import LIVE_STATES, find_request_times, get_related_id, is_reroute, list_by_outcome
from acceptance.record import Outage, Record, is_in_progress, overlaps_data_loss
from acceptance.topology import Json, list_links

# By domain ID and customer, which is empty for the operator's feed.
Feeds = dict[tuple[str, str], list[Json]]
# The events about a whole feed.
FEED_TYPES = ("restored", "unprotected", "protected", "revised")


def check_reports(record: Record) -> Iterator[str]:
    """Whatever an outage affects is replaced, or is impaired with a final refusal of its reroute."""
    # A route through a written-off carrier stays unreachable.
    transient_reasons = ("timeout",) if record.write_offs else ("timeout", "unreachable")
    refused_ids = {
        get_related_id(reroute, "replaces")
        for reroute in filter(is_reroute, list_by_outcome(record, "refused"))
        if reroute["refusal"]["reason"] not in transient_reasons
    }
    for reservation_id, reservation in record.reservations.items():
        if is_in_progress(record, reservation):
            yield f"{reservation_id} is in progress"
        if reservation.get("state") in LIVE_STATES:
            outages = [outage for outage in record.outages if outage.affects(reservation)]
            link_ids = {outage.link_id for outage in outages if outage.withdrawal_sent_s == float("inf")}
            if bool(link_ids) != (reservation["state"] == "impaired"):
                yield f"{reservation_id} has state={reservation['state']} with outages on links={link_ids}"
            elif link_ids and link_ids <= set(reservation["path"]) and reservation_id not in refused_ids:
                yield f"{reservation_id} is impaired, but no reroute was refused"


def find_continued(record: Record, reservation: Json) -> Json | None:
    """Returns what `reservation` has replaced, or the reservation whose later part it keeps after a split."""
    if "replaces" in reservation:
        old = record.reservations.get(get_related_id(reservation, "replaces") or "")
        return old if old and get_related_id(old, "replaced_by") == reservation["reservation_id"] else None
    if reservation["request_id"].startswith("revision-"):
        for sibling in list_by_outcome(record, "confirmed"):
            if "replaces" in sibling and sibling["end"] < reservation["start"]:
                old = find_continued(record, sibling)
                if (
                    old
                    and all(sibling[field] == reservation[field] for field in ("feed_id", "created_at", "path", "mbps"))
                    and old["end"] == reservation["end"]
                ):
                    return old
    return None


def adds_load(record: Record, reservation: Json, outage: Outage, requested_s: float) -> bool:
    """Returns whether `reservation` needs more during `outage` than its predecessor still had booked on that link."""
    old = find_continued(record, reservation)
    return not (
        old
        and not any(
            call.reservation_id == old["reservation_id"]
            and call.received_s < requested_s < float("inf")
            and (call.response or {}).get("state") in ("releasing", "released")
            for call in record.calls
        )
        and outage.affects(old)
        and old["mbps"] >= reservation["mbps"]
        and old["start"] <= max(reservation["start"], outage.start)
        and old["end"] >= min(reservation["end"], outage.end)
    )


def check_outages(record: Record) -> Iterator[str]:
    """Nothing more is sold during an outage."""
    put_sent_s = find_request_times(record)
    answered_s = {call.reservation_id: call.received_s for call in reversed(record.calls) if call.status == 201}
    for reservation in list_by_outcome(record, "confirmed"):
        reservation_id = reservation["reservation_id"]
        for outage in record.outages:
            if outage.accepted_s < put_sent_s[reservation_id] and outage.affects(reservation):
                if answered_s.get(reservation_id, float("inf")) <= outage.withdrawal_sent_s:
                    if adds_load(record, reservation, outage, put_sent_s[reservation_id]):
                        yield f"{reservation_id} was sold during outage={outage}"


def check_reroute_costs(record: Record) -> Iterator[str]:
    """A chain of reroutes costs at most its booked total, and what it replaces before its start is credited in full.

    That holds under the default refund terms, for feeds without reroute_percent and max_price_micros.
    """
    for reroute in filter(is_reroute, list_by_outcome(record, "confirmed")):
        chain = [reroute]
        while is_reroute(chain[0]):
            chain.insert(0, record.reservations[get_related_id(chain[0], "replaces") or ""])
        cost_micros = sum(item["total_micros"] for item in chain) - sum(item["credit_micros"] for item in chain[:-1])
        if cost_micros > chain[0]["total_micros"]:
            yield f"cost_micros={cost_micros} exceeds the booked total of chain={chain}"
        old = chain[-2]
        if old["released_at"] < old["start"] and old["credit_micros"] != old["total_micros"]:
            yield f"{old['reservation_id']} is not credited in full in chain={chain}"


def list_expected_types(reservation: Json) -> list[str]:
    if reservation.get("written_off"):
        return ["terminated"]
    if reservation.get("state") != "released":
        return [reservation["outcome"]]
    is_terminated = any(item["type"] == "termination" for item in reservation.get("disruptions", []))
    return ["confirmed", "replaced" if "replaced_by" in reservation else "terminated" if is_terminated else "released"]


def may_have_lost_outage(record: Record, reservation: Json) -> bool:
    """A recovery does not report the outage of a released reservation again, nor one withdrawn before its start."""
    origin_id = reservation["reservation_id"].partition("/")[0]
    return any(
        overlaps_data_loss(record, origin_id, outage.sent_s, math.inf)
        and outage.affects(reservation)
        and (reservation.get("state") == "released" or outage.withdrawal_sent_s < math.inf)
        for outage in record.outages
    )


def check_events(record: Record, feeds: Feeds) -> Iterator[str]:
    """Each feed reports every change of its own reservations once, and in order."""
    for (domain_id, customer), events in feeds.items():
        steps = [later - earlier for earlier, later in pairwise([0, *(event["seq"] for event in events)])]
        is_restored = any(restore.domain_id == domain_id for restore in record.restores)
        if any(step < 1 or (step > 1 and not is_restored) for step in steps):
            yield f"seq has gaps in the feed of domain={domain_id} and customer={customer}"
        actual: dict[str, list[Json]] = defaultdict(list)
        repeatable_keys: set[tuple[str, str]] = set()
        for step, event in zip(steps, events):
            if step > 1:
                # A recovery makes seq jump, and may then report each earlier event once more.
                repeatable_keys = {(key, earlier["type"]) for key, values in actual.items() for earlier in values}
            reservation_id = event.get("reservation_id") or f"{domain_id}/{customer}/{event['request_id']}"
            if (reservation_id, event["type"]) in repeatable_keys:
                repeatable_keys.remove((reservation_id, event["type"]))
            else:
                actual[reservation_id].append(event)
        for reservation_id in actual.keys() | record.reservations.keys():
            reservation = record.reservations.get(reservation_id)
            if not reservation:
                yield f"domain={domain_id} has events of the unknown {reservation_id}"
            elif not customer:
                yield from check_allocation_events(domain_id, reservation, actual[reservation_id])
            else:
                types = [event["type"] for event in actual[reservation_id] if event["type"] not in FEED_TYPES]
                is_own = reservation_id.startswith(f"{domain_id}/{customer}/")
                is_impaired = is_own and any(item["type"] == "outage" for item in reservation.get("disruptions", []))
                if reservation.get("written_off"):
                    is_impaired = False
                elif is_own and may_have_lost_outage(record, reservation):
                    is_impaired = "impaired" in types
                expected = list_expected_types(reservation) if is_own else []
                if [name for name in types if name != "impaired"] != expected or is_impaired != ("impaired" in types):
                    yield f"{reservation_id} has types={types}, expected {expected} with is_impaired={is_impaired}"


def check_feed_events(record: Record, feeds: Feeds) -> Iterator[str]:
    """The events of a feed report each change of its health and each revision once, and in order."""
    types_by_feed = defaultdict(list)
    for (domain_id, customer), events in feeds.items():
        for event in events:
            if event["type"] in ("impaired", *FEED_TYPES):
                types_by_feed[f"{domain_id}/{customer}/{event['feed_id']}"].append(event["type"])
    live_states = {
        get_related_id(reservation, "feed_id"): reservation["state"]
        for reservation in record.reservations.values()
        if reservation.get("state") in LIVE_STATES
    }
    for feed_id in types_by_feed.keys() | record.expected_feed_events.keys():
        if feed_id in record.expected_feed_events:
            expected = "".join(f"{name} " for name in record.expected_feed_events[feed_id])
        else:
            # Any other feed has one reservation at a time, and no revision.
            ending = {None: "(impaired )*", "impaired": "(impaired )+"}.get(live_states.get(feed_id), "")
            expected = "((impaired )+restored )*" + ending
        if not re.fullmatch(expected, "".join(f"{name} " for name in types_by_feed[feed_id])):
            yield f"the feed {feed_id} has types={types_by_feed[feed_id]}, expected {expected}"


def check_allocation_events(domain_id: str, reservation: Json, events: list[Json]) -> Iterator[str]:
    domain_ids = [hop["domain"] for hop in reservation["hops"] if "charge_micros" in hop]
    expected = []
    if reservation.get("written_off"):
        if [event["type"] for event in events] == ["allocated", "freed"]:
            return
    elif domain_id in domain_ids:
        ingress, egress = list_links(reservation)[domain_ids.index(domain_id) :][:2]
        fields = {name: reservation[name] for name in ("mbps", "start", "end")} | {"ingress": ingress, "egress": egress}
        types = ("allocated", "freed") if reservation["state"] == "released" else ("allocated",)
        expected = [fields | {"type": name} for name in types]
    if [
        {name: event[name] for name in ("mbps", "start", "end", "ingress", "egress", "type")} for event in events
    ] != expected:
        yield f"domain={domain_id} has events={events} for {reservation['reservation_id']}, expected {expected}"


def find_disruption_violations(record: Record, feeds: Feeds) -> list[str]:
    return [*check_reports(record), *check_outages(record), *check_reroute_costs(record), *check_events(record, feeds)]
