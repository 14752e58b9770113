"""Checks a record against the five promises. Each check yields one message per violation."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import accumulate, chain, pairwise

from acceptance.record import (
    PUT_STATUSES,
    Record,
    RecordedCall,
    find_write_off,
    is_recovering,
    overlaps_data_loss,
    split_samples,
)
from acceptance.times import parse_time
from acceptance.topology import Json, list_links

HOLD_RELEASE_LIMIT_S = 10
LIVE_STATES = ("scheduled", "active", "impaired")
FINAL_FIELDS = "outcome source destination mbps start end path hops total_micros refusal".split()


def compute_peak_mbps(loads: Iterable[Json], start: str = "", end: str = "~") -> int:
    """Returns the peak of `loads` within [start, end). Times in UTC sort as text."""
    changes: list[tuple[str, int]] = []
    for load in loads:
        if load["start"] < end and load["end"] > start:
            changes += [(max(load["start"], start), load["mbps"]), (load["end"], -load["mbps"])]
    return max(accumulate(change for _, change in sorted(changes)), default=0)


def group_by_link(loads: Iterable[Json]) -> dict[str, list[Json]]:
    """`loads` are holds, allocations or reservation documents."""
    groups = defaultdict(list)
    for load in loads:
        for link_id in load["links"] if "links" in load else list_links(load):
            groups[link_id].append(load)
    return groups


def list_by_outcome(record: Record, outcome: str) -> list[Json]:
    return [reservation for reservation in record.reservations.values() if reservation["outcome"] == outcome]


def list_written_off(record: Record) -> list[Json]:
    return [reservation for reservation in record.reservations.values() if reservation.get("written_off")]


def get_outcome(call: RecordedCall) -> str | None:
    return call.response.get("outcome") if call.response else None


def find_first_times(calls: Iterable[RecordedCall], get_time: Callable[[RecordedCall], float]) -> dict[str, float]:
    """Returns the earliest time for each reservation ID, with infinity as the default."""
    times: dict[str, float] = defaultdict(lambda: math.inf)
    for call in calls:
        times[call.reservation_id] = min(times[call.reservation_id], get_time(call))
    return times


def find_answer_times(record: Record, field: str, *values: str) -> dict[str, float]:
    calls = (call for call in record.calls if call.response and call.response.get(field) in values)
    return find_first_times(calls, lambda call: call.received_s)


def find_send_times(record: Record, method: str) -> dict[str, float]:
    return find_first_times((call for call in record.calls if call.method == method), lambda call: call.sent_s)


def get_related_id(reservation: Json, field: str) -> str | None:
    """Returns the full ID, with the origin and the customer, that `field` of `reservation` names."""
    return f"{reservation['reservation_id'].rpartition('/')[0]}/{reservation[field]}" if field in reservation else None


def is_reroute(reservation: Json) -> bool:
    return "replaces" in reservation and reservation["request_id"].startswith("reroute-")


def find_feed_call_times(record: Record) -> dict[str, float]:
    """Returns when a client first sent a revision or the DELETE of the feed, for each reservation of such a feed."""
    sent_s = {call.feed_id: call.sent_s for call in sorted(record.feed_calls, key=lambda call: -call.sent_s)}
    return {
        reservation_id: sent_s[feed_id]
        for reservation_id, reservation in record.reservations.items()
        if (feed_id := get_related_id(reservation, "feed_id") or "") in sent_s
    }


def find_request_times(record: Record) -> dict[str, float]:
    """Returns when a client first sent the PUT or a revision, or an operator the outage that caused a reroute."""
    times = find_send_times(record, "PUT")
    for reservation_id, sent_s in find_feed_call_times(record).items():
        times.setdefault(reservation_id, sent_s)
    backups = (reservation for reservation in list_by_outcome(record, "confirmed") if "diverse_from" in reservation)
    protected_ids = {get_related_id(backup, "feed_id") for backup in backups} & {
        call.feed_id for call in record.feed_calls
    }
    for reroute in filter(is_reroute, record.reservations.values()):
        old = record.reservations[get_related_id(reroute, "replaces") or ""]
        sent_times_s = (outage.sent_s for outage in record.outages if outage.affects(old))
        times[reroute["reservation_id"]] = min(sent_times_s, default=math.inf)
        # The origin also separates legs that share a link, without a further outage.
        if (feed_id := get_related_id(reroute, "feed_id") or "") in protected_ids:
            times[reroute["reservation_id"]] = times[feed_id]
    return times


def find_cancellation_times(record: Record) -> dict[str, float]:
    """Returns when a client first sent a DELETE or a revision, or an operator a termination or a write-off."""
    times = find_send_times(record, "DELETE")
    for reservation_id, sent_s in chain(
        record.termination_sent_s.items(),
        find_feed_call_times(record).items(),
        ((key, item.sent_s) for key, value in record.reservations.items() if (item := find_write_off(record, value))),
    ):
        times[reservation_id] = min(times[reservation_id], sent_s)
    return times


def find_release_send_times(record: Record) -> dict[str, float]:
    """Returns the time of the first cancellation, or of the request for the replacement that was confirmed."""
    times = find_cancellation_times(record)
    put_sent_s = find_request_times(record)
    for reservation in list_by_outcome(record, "confirmed"):
        if old_id := get_related_id(reservation, "replaces"):
            times[old_id] = min(times[old_id], put_sent_s[reservation["reservation_id"]])
    return times


def list_overlaps(members_by_id: dict[str, list[Json]], allocations: list[Json], holds: list[Json]) -> Iterator[Json]:
    """Yields negative loads, so that a link counts the larger of a change's holds and its replaced allocations.

    Changes of a common reservation count as one, so no allocation counts twice.
    """
    changes: list[tuple[set[str], list[Json]]] = []
    allocated_ids = {allocation["reservation_id"] for allocation in allocations}
    # A committed replacement shares its load until the old reservation is released.
    for hold in holds + allocations:
        old_ids, change_holds = collect_replaced_ids(members_by_id.get(hold["reservation_id"], [])), [hold]
        if old_ids.isdisjoint(allocated_ids):
            continue
        for other in [change for change in changes if change[0] & old_ids]:
            changes.remove(other)
            old_ids, change_holds = old_ids | other[0], change_holds + other[1]
        changes.append((old_ids, change_holds))
    for old_ids, change_holds in changes:
        holds_by_link = group_by_link(change_holds)
        for link_id, old_allocations in group_by_link(
            old for old in allocations if old["reservation_id"] in old_ids
        ).items():
            times = {load[field] for load in old_allocations + holds_by_link[link_id] for field in ("start", "end")}
            for start, end in pairwise(sorted(times)):
                mbps = min(compute_peak_mbps(loads, start, end) for loads in (old_allocations, holds_by_link[link_id]))
                yield {"links": [link_id], "mbps": -mbps, "start": start, "end": end}


def collect_replaced_ids(members: list[Json]) -> set[str]:
    return {old_id for member in members if (old_id := get_related_id(member, "replaces"))}


def extract_final_fields(document: Json) -> Json:
    return {name: document.get(name) for name in FINAL_FIELDS}


def list_confirmations(record: Record) -> list[Json]:
    """Returns the confirmed documents of the origins, and those that only clients have because an origin lost them."""
    answers = [call.response for call in record.calls if call.response and get_outcome(call) == "confirmed"]
    documents = answers + list_by_outcome(record, "confirmed")
    return list({document["reservation_id"]: document for document in documents}.values())


def collect_final_loads(record: Record) -> dict[frozenset[str], dict[str, Json]]:
    """Returns what any origin or domain lists as confirmed, by a set of links of which it uses one, and by its ID."""
    groups: dict[frozenset[str], dict[str, Json]] = defaultdict(dict)
    for domain_id, listings in record.listings.items():
        payers = {charge["reservation_id"]: charge["payer"] for charge in listings["charges"]}
        for allocation in listings["allocations"]:
            reservation_id = allocation["reservation_id"]
            border = frozenset(
                link["id"]
                for link in record.topology.links
                if {link["a"], link["b"]} == {domain_id, payers.get(reservation_id)}
            )
            for link_ids in filter(None, [border, *(frozenset([link_id]) for link_id in allocation["links"])]):
                groups[link_ids][reservation_id] = allocation
    for reservation in list_by_outcome(record, "confirmed"):
        if reservation["state"] in LIVE_STATES:
            for link_id in list_links(reservation):
                groups[frozenset([link_id])][reservation["reservation_id"]] = reservation
    return {
        link_ids: {key: load for subset, loads in groups.items() if subset <= link_ids for key, load in loads.items()}
        for link_ids in groups
    }


def list_confirmed_loads(record: Record) -> Iterator[Json]:
    """Yields the loads that certainly existed from `from_s` until `until_s`.

    While a replacement is in progress, that is what it has in common with the old reservation.
    """
    confirmed_s = find_answer_times(record, "outcome", "confirmed")
    cancelled_s = find_cancellation_times(record)
    release_sent_s = find_release_send_times(record)
    confirmations = {reservation["reservation_id"]: reservation for reservation in list_confirmations(record)}
    for new_id, new in confirmations.items():
        yield new | {"from_s": confirmed_s[new_id], "until_s": release_sent_s[new_id]}
        if old := confirmations.get(old_id := get_related_id(new, "replaces") or ""):
            yield {
                "reservation_id": new_id,
                "links": sorted(set(list_links(old)) & set(list_links(new))),
                "mbps": min(old["mbps"], new["mbps"]) * (old["start"] < new["end"] and new["start"] < old["end"]),
                "start": max(old["start"], new["start"]),
                "end": min(old["end"], new["end"]),
                "from_s": max(confirmed_s[old_id], release_sent_s[old_id]),
                "until_s": min(confirmed_s[new_id], release_sent_s[new_id], cancelled_s[old_id]),
            }


def may_be_lost(record: Record, hold: Json, sampled_s: float) -> bool:
    """Returns whether a restore may have removed the request of `hold`, so that no document shows what it replaces."""
    return any(
        hold["reservation_id"].startswith(f"{restore.domain_id}/")
        and restore.backup_s <= sampled_s <= restore.resumed_s + hold["age_ms"] / 1000
        for restore in record.restores
    )


def check_capacity(record: Record) -> Iterator[str]:
    """Promise 1, from the clients' confirmations, the final and the sampled listings, and the reported peaks."""
    capacities = record.topology.capacities
    for link_id, reservations in group_by_link(list_confirmed_loads(record)).items():
        for reservation in reservations:
            concurrent = (
                other for other in reservations if other["from_s"] <= reservation["from_s"] < other["until_s"]
            )
            peak_mbps = compute_peak_mbps(concurrent, reservation["start"], reservation["end"])
            if peak_mbps > capacities[link_id]:
                yield f"link={link_id} has confirmed peak_mbps={peak_mbps} with {reservation['reservation_id']}"
    for link_ids, loads_by_id in collect_final_loads(record).items():
        if (peak_mbps := compute_peak_mbps(loads_by_id.values())) > sum(capacities[link_id] for link_id in link_ids):
            yield f"links={sorted(link_ids)} have peak_mbps={peak_mbps} according to all domains and origins"
    members_by_id = collect_changes(record)
    for sample in record.samples:
        # An allocation in both listings existed when the holds were listed.
        later_ids = {allocation["reservation_id"] for allocation in sample.allocations_after}
        allocations = [line for line in sample.allocations_before if line["reservation_id"] in later_ids]
        holds = [hold for hold in sample.holds if not may_be_lost(record, hold, sample.sent_s)]
        overlaps = list(list_overlaps(members_by_id, allocations, holds))
        for link_id, loads in group_by_link(allocations + holds + overlaps).items():
            if (peak_mbps := compute_peak_mbps(loads)) > capacities[link_id]:
                yield f"link={link_id} has allocations and holds with peak_mbps={peak_mbps}"
        for link in sample.links:
            if not 0 <= link["peak_committed_mbps"] <= link["peak_total_mbps"] <= capacities[link["id"]]:
                yield f"the reported peaks are out of range: {link}"


def check_refusals(record: Record) -> Iterator[str]:
    """A `capacity` refusal needs confirmed reservations that leave no capacity, and a refusal's hops need decisions."""
    put_sent_s = find_request_times(record)
    refused_s = find_answer_times(record, "outcome", "refused")
    released_s = find_answer_times(record, "state", "released")
    reservations_by_link = group_by_link(list_by_outcome(record, "confirmed"))
    # A request with 410 may have been committed until the write-off, and its document has no path.
    for reservation in list_written_off(record):
        for link_id in record.topology.capacities:
            reservations_by_link[link_id] += [reservation] * may_use_link(record, reservation, link_id)
    decisions = collect_decisions(record)
    members_by_id = collect_changes(record)
    for reservation in list_by_outcome(record, "refused"):
        reservation_id, refusal = reservation["reservation_id"], reservation["refusal"]
        for hop in reservation["hops"]:
            # No neighbour stores a decision without a charge, and a written-off domain lists nothing.
            is_decision_required = hop["domain"] in record.listings and not overlaps_data_loss(
                record, hop["domain"], put_sent_s[reservation_id], refused_s[reservation_id]
            )
            is_listed = (hop["domain"], reservation_id, hop["decision"]) in decisions
            if (is_decision_required and not is_listed) or "charge_micros" in hop:
                yield f"the refused {reservation_id} has hop={hop} with a charge or without a listed decision"
        if refusal["reason"] == "capacity" and not any(
            outage.affects(reservation | {"path": [refusal["link"]]})
            and outage.link_id == refusal["link"]
            and outage.sent_s <= refused_s[reservation_id]
            and put_sent_s[reservation_id] <= outage.withdrawal_accepted_s
            for outage in record.outages
        ):
            members = members_by_id[reservation_id]
            replaced_ids = collect_replaced_ids(members if "group_id" in reservation else [reservation])
            possibly_concurrent = [
                other
                for other in reservations_by_link[refusal["link"]]
                if put_sent_s[other["reservation_id"]] <= refused_s[reservation_id]
                and released_s[other["reservation_id"]] >= put_sent_s[reservation_id]
                and other["reservation_id"] not in replaced_ids
            ]
            members = [member for member in members if may_use_link(record, member, refusal["link"])]
            peak_mbps = compute_peak_mbps(possibly_concurrent + members, reservation["start"], reservation["end"])
            if peak_mbps <= record.topology.capacities[refusal["link"]]:
                yield f"{reservation_id} was refused for capacity, but link={refusal['link']} had only {peak_mbps=}"


def may_use_link(record: Record, refused: Json, link_id: str) -> bool:
    """The `path` of a refused reservation is only the last that was tried."""
    is_access_link = all(link["id"] != link_id for link in record.topology.links)
    return not is_access_link or link_id in (refused["source"], refused["destination"])


def collect_groups(record: Record) -> dict[str, list[Json]]:
    members_by_group = defaultdict(list)
    for reservation in record.reservations.values():
        if group_id := get_related_id(reservation, "group_id"):
            members_by_group[group_id].append(reservation)
    return members_by_group


def collect_changes(record: Record) -> dict[str, list[Json]]:
    """Returns for each reservation ID the members of its group or revision, or else only that reservation.

    No document names its revision, so the revisions of one feed within one second count as one.
    """
    revised_ids = find_feed_call_times(record).keys() - find_send_times(record, "PUT").keys()
    members_by_key: dict[object, list[Json]] = defaultdict(list)
    for reservation_id, reservation in record.reservations.items():
        if reservation_id in revised_ids and not is_reroute(reservation):
            members_by_key[get_related_id(reservation, "feed_id"), reservation["created_at"]].append(reservation)
        elif "group_id" in reservation:
            members_by_key["group", get_related_id(reservation, "group_id")].append(reservation)
        else:
            members_by_key[reservation_id].append(reservation)
    return {member["reservation_id"]: members for members in members_by_key.values() for member in members}


def collect_decisions(record: Record) -> set[tuple[str, str, str]]:
    return {
        (domain_id, line["reservation_id"], line["decision"])
        for domain_id, listings in record.listings.items()
        for line in listings["decisions"]
    }


def check_durability(record: Record) -> Iterator[str]:
    """Promise 2: a confirmation is visible in every domain from the moment of its 201, and is never lost."""
    confirmations = {call.reservation_id: call.response for call in record.calls if get_outcome(call) == "confirmed"}
    confirmed_s = find_answer_times(record, "outcome", "confirmed")
    for reservation_id in confirmations.keys() - record.reservations.keys():
        yield f"the origin has lost the confirmed {reservation_id}"
    decisions = collect_decisions(record)
    for domain_id, listings in record.listings.items():
        reservations = {
            reservation["reservation_id"]: reservation
            for reservation in list_by_outcome(record, "confirmed")
            if domain_id in (record.topology.resolve_domains(reservation) or [])
        }
        for samples in split_samples(record, domain_id):
            charged_s: dict[str, float] = {}
            last_sample_s = -math.inf
            for sample in samples:
                charged_s |= {charge["reservation_id"]: last_sample_s for charge in sample.new_charges}
                if not is_recovering(record, domain_id, sample.sent_s):
                    last_sample_s = sample.sent_s
            for reservation_id in reservations:
                # charged_s is the start of the last sample that did not list the charge.
                if charged_s.get(reservation_id, last_sample_s) > confirmed_s[reservation_id]:
                    yield f"domain={domain_id} listed no charge for {reservation_id} after its confirmation"
        allocations = {line["reservation_id"]: line for line in listings["allocations"]}
        for reservation_id, reservation in reservations.items():
            if (domain_id, reservation_id, "admit") not in decisions:
                yield f"domain={domain_id} has no admit decision for {reservation_id}"
            if reservation["state"] != "released" and parse_time(reservation["end"]) > record.listing_epoch_s:
                allocation = allocations.get(reservation_id)
                own_links = sorted(
                    link for link in list_links(reservation) if record.topology.owners[link] == domain_id
                )
                if (
                    not allocation
                    or sorted(allocation["links"]) != own_links
                    or any(allocation[name] != reservation[name] for name in ("mbps", "start", "end"))
                ):
                    yield f"domain={domain_id} has allocation={allocation} for {reservation_id} with links={own_links}"


def check_holds(record: Record) -> Iterator[str]:
    """Promise 3: no hold outlives the limit, and no capacity stays in use without a confirmed reservation."""
    for sample in record.samples:
        if sample.holds and sample.sent_s > record.reachable_since_s + HOLD_RELEASE_LIMIT_S:
            yield f"domain={sample.domain_id} kept holds={sample.holds} for more than {HOLD_RELEASE_LIMIT_S} s"
    for domain_id, listings in record.listings.items():
        if listings["holds"]:
            yield f"domain={domain_id} has holds={listings['holds']} although no request is pending"
        for reservation_id, count in Counter(line["reservation_id"] for line in listings["allocations"]).items():
            reservation = record.reservations.get(reservation_id, {})
            is_on_path = any(hop["domain"] == domain_id for hop in reservation.get("hops", []))
            if count > 1 or not is_on_path or reservation.get("state") not in LIVE_STATES:
                yield f"domain={domain_id} has a leaked allocation for {reservation_id}"
        loads = group_by_link(listings["allocations"])
        for link in listings["links"]:
            if not link["peak_total_mbps"] == link["peak_committed_mbps"] == compute_peak_mbps(loads[link["id"]]):
                yield f"the peaks of link={link} differ from its allocations"


def check_disruption_causes(record: Record) -> Iterator[str]:
    """A disruption raises the credits, so each must follow from an operator's call."""
    for reservation_id, reservation in record.reservations.items():
        # The document of a request with 410 has no path.
        is_written_off = record.write_offs and reservation.get("written_off")
        for item in reservation.get("disruptions", []):
            if item["type"] == "termination":
                has_cause = bool(
                    reservation_id in record.termination_sent_s or is_written_off or find_write_off(record, reservation)
                )
            else:
                routed = reservation | {"path": [item["link"]]} if is_written_off else reservation
                has_cause = any(outage.link_id == item["link"] and outage.affects(routed) for outage in record.outages)
            if not has_cause:
                yield f"{reservation_id} has disruption={item} that no operator has declared"


def compute_credit_micros(record: Record, reservation: Json, domain_id: str) -> int:
    """Assumes default refund terms, and that no outage precedes the release. MoneyModelTest covers both."""
    end_s = parse_time(reservation["end"])
    duration_s = end_s - parse_time(reservation["start"])
    unused_s = min(duration_s, max(0, end_s - parse_time(reservation["released_at"])))
    usage_micros = record.topology.compute_usage_micros(domain_id, reservation["mbps"], duration_s)
    fee_micros: int = record.topology.domains_by_id[domain_id]["pricing"]["setup_fee_micros"]
    disrupted_micros = fee_micros + usage_micros - usage_micros * (duration_s - unused_s) // duration_s
    if any(item["start"] < item.get("end", "~") for item in reservation.get("disruptions", [])):
        return disrupted_micros
    replacement = record.reservations.get(get_related_id(reservation, "replaced_by") or "", {})
    is_shared = any(hop["domain"] == domain_id for hop in replacement.get("hops", []))
    return usage_micros * unused_s // duration_s + (fee_micros if is_shared else 0)


def find_relayed_credit_micros(record: Record, reservation: Json, domain_id: str) -> int | None:
    """Returns the credit of an undisrupted release, if the domain has listed that amount.

    A carrier has relayed the release and died, so the origin presumes another credit until that carrier returns.
    """
    credit_micros = compute_credit_micros(record, reservation | {"disruptions": []}, domain_id)
    entries = ((line["reservation_id"], line["amount_micros"]) for line in record.listings[domain_id]["credits"])
    return credit_micros if (reservation["reservation_id"], credit_micros) in entries else None


def check_written_off_charges(record: Record) -> Iterator[str]:
    """A domain has no record of a request with 410, or one charge and its full credit."""
    for reservation in list_written_off(record):
        reservation_id = reservation["reservation_id"]
        for domain_id, listings in record.listings.items():
            charges, credits = (
                [
                    (line["amount_micros"], line["downstream_micros"])
                    for line in listings[name]
                    if line["reservation_id"] == reservation_id
                ]
                for name in ("charges", "credits")
            )
            if charges != credits or len(charges) > 1:
                yield f"domain={domain_id} has {charges=} and {credits=} for the written-off {reservation_id}"


def check_charges(record: Record) -> Iterator[str]:
    """Promise 4: the ledgers equal those that follow from the tariffs and the confirmed reservations."""
    yield from check_disruption_causes(record)
    topology = record.topology
    release_sent_s = find_release_send_times(record)
    expected: dict[str, Counter[tuple[object, ...]]] = {"charges": Counter(), "credits": Counter()}
    for reservation in list_by_outcome(record, "confirmed"):
        reservation_id, mbps = reservation["reservation_id"], reservation["mbps"]
        domain_ids = topology.resolve_domains(reservation) or []
        duration_s = parse_time(reservation["end"]) - parse_time(reservation["start"])
        prices = [topology.compute_price_micros(domain_id, mbps, duration_s) for domain_id in domain_ids]
        hops = [(hop["domain"], hop["decision"], hop["charge_micros"]) for hop in reservation["hops"]]
        if hops != [(domain_id, "admit", price) for domain_id, price in zip(domain_ids, prices)] or not hops:
            yield f"{reservation_id} has hops={hops}, expected domains={domain_ids} with prices={prices}"
        if reservation["total_micros"] != sum(prices):
            yield f"{reservation_id} has total_micros={reservation['total_micros']}, expected {sum(prices)}"
        payers = [reservation_id.split("/")[1], *domain_ids]
        for index, domain_id in enumerate(domain_ids):
            if domain_id not in record.listings:
                continue
            expected["charges"][domain_id, reservation_id, prices[index], payers[index], sum(prices[index + 1 :])] += 1
            if reservation["state"] == "released":
                credit_micros = compute_credit_micros(record, reservation, domain_id)
                if reservation["credit_micros_by_domain"][domain_id] != credit_micros:
                    yield f"{reservation_id} does not state credit_micros={credit_micros} for domain={domain_id}"
                write_off = find_write_off(record, reservation)
                if write_off and write_off.domain_id in domain_ids[:index]:
                    if release_sent_s[reservation_id] < write_off.stopped_s:
                        credit_micros = find_relayed_credit_micros(record, reservation, domain_id) or credit_micros
                expected["credits"][domain_id, reservation_id, credit_micros] += 1
    yield from check_written_off_charges(record)
    written_off_ids = {reservation["reservation_id"] for reservation in list_written_off(record)}
    for name, fields in (("charges", ("payer", "downstream_micros")), ("credits", ())):
        actual = Counter(
            (domain_id, *(line[field] for field in ("reservation_id", "amount_micros", *fields)))
            for domain_id, listings in record.listings.items()
            for line in listings[name]
            if line["reservation_id"] not in written_off_ids
        )
        yield from (f"missing from the {name}: {entry}" for entry in expected[name] - actual)
        yield from (f"unexpected among the {name}: {entry}" for entry in actual - expected[name])
    for domain_id, listings in record.listings.items():
        sampled = [line for sample in split_samples(record, domain_id)[-1] for line in sample.new_charges]
        if sampled != listings["charges"][: len(sampled)]:
            yield f"domain={domain_id} has changed or removed a charge that it had listed"
        for name in ("decisions", "charges", "credits"):
            sequence_numbers = [line["seq"] for line in listings[name]]
            if sequence_numbers != sorted(set(sequence_numbers)):
                yield f"seq does not increase in the {name} of domain={domain_id}"


def check_idempotence(record: Record) -> Iterator[str]:
    """Promise 5: every final answer equals the origin's document, and no call sees an earlier state than one before."""
    # No neighbour stores an undecided request, so a restore of its origin loses it.
    calls = [
        call
        for call in record.calls
        if get_outcome(call) != "pending"
        or not overlaps_data_loss(record, call.reservation_id.partition("/")[0], call.sent_s, call.received_s)
    ]
    known_s = find_first_times(filter(get_outcome, calls), lambda call: call.received_s)
    final_s = find_answer_times(record, "outcome", "confirmed", "refused")
    written_off_s = find_first_times((call for call in calls if call.status == 410), lambda call: call.received_s)
    written_off_ids = {reservation["reservation_id"] for reservation in list_written_off(record)}
    released_s = find_answer_times(record, "state", "released")
    release_sent_s = find_release_send_times(record)
    for call in calls:
        reservation_id, outcome = call.reservation_id, get_outcome(call)
        if call.status == 410 and reservation_id not in written_off_ids:
            yield f"the origin does not list {reservation_id} as written off: {call}"
        if call.sent_s > written_off_s[reservation_id] and (outcome or call.status == 404):
            yield f"{reservation_id} got another answer after 410: {call}"
        if call.sent_s > known_s[reservation_id] and call.status == 404:
            yield f"{reservation_id} became unknown: {call}"
        if not outcome or not call.response:
            continue
        reservation = record.reservations.get(reservation_id)
        if not reservation or call.response["reservation_id"] != reservation_id:
            yield f"the origin does not list the answered {reservation_id}"
        elif outcome != "pending" and extract_final_fields(call.response) != extract_final_fields(reservation):
            yield f"the outcome of {reservation_id} changed from {call.response} to {reservation}"
        if outcome == "pending" and call.sent_s > final_s[reservation_id]:
            yield f"{reservation_id} was pending after a final answer: {call}"
        if call.sent_s > released_s[reservation_id] and call.response.get("state") != "released":
            yield f"{reservation_id} was not released after its release: {call}"
        if call.response.get("state") in ("releasing", "released") and call.received_s < release_sent_s[reservation_id]:
            yield f"{reservation_id} was released without a DELETE: {call}"
        if call.method == "PUT":
            request = call.request if isinstance(call.request, dict) else {}
            names = request.keys() & {"source", "destination", "mbps"}
            if call.status != PUT_STATUSES[outcome] or any(call.response[name] != request[name] for name in names):
                yield f"the status or the document does not match the request: {call}"


CHECKS = (check_capacity, check_durability, check_holds, check_charges, check_idempotence, check_refusals)


def find_violations(record: Record) -> list[str]:
    return [f"{check.__name__}: {message}" for check in CHECKS for message in check(record)]
