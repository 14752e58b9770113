"""Reads the operator listings into a cluster's record."""

import time

from acceptance.api import RETRYABLE_STATUSES, DomainClient
from acceptance.cluster import Cluster
from acceptance.promises import HOLD_RELEASE_LIMIT_S
from acceptance.record import Record, Sample, is_in_progress, split_samples
from acceptance.times import wait_until
from acceptance.topology import CUSTOMERS

LISTING_NAMES = ("holds", "decisions", "charges", "credits", "links", "allocations")


def take_sample(record: Record, domain: DomainClient, timeout_s: float = 30) -> Sample | None:
    """Returns None if a random node does not answer in time. Calls for one domain must not overlap."""
    charges = [charge for sample in split_samples(record, domain.id)[-1] for charge in sample.new_charges]
    last_seq = charges[-1]["seq"] if charges else 0
    sent_s = time.monotonic()
    listings = []
    for name in (f"charges?after={last_seq}", "allocations", "holds", "allocations", "links"):
        response = domain.send_once("GET", f"/v1/domain/{name}", domain.operator_token, timeout_s=timeout_s)
        if response.status in RETRYABLE_STATUSES:
            return None
        assert response.status == 200, response
        listings.append(response.lines)
    sample = Sample(domain.id, sent_s, *listings)
    record.samples.append(sample)
    return sample


def wait_until_reachable(cluster: Cluster) -> None:
    """Starts the time limit for releasing holds, so that the start-up time of a JVM is not counted against it."""
    for domain in cluster.domains.values():
        domain.read_listing("links")
    cluster.record.reachable_since_s = time.monotonic()


def read_reservations(cluster: Cluster) -> None:
    cluster.record.reservations = {
        reservation["reservation_id"]: reservation
        for domain in cluster.domains.values()
        for customer in CUSTOMERS
        for page in domain.read_pages("limit=1000", customer)
        for reservation in page
    }


def complete_record(cluster: Cluster) -> None:
    """Waits, without sending any PUT or DELETE, until nothing is in progress, and then reads the final state."""
    record = cluster.record
    deadline_s = record.reachable_since_s + HOLD_RELEASE_LIMIT_S
    for domain in cluster.domains.values():

        def poll_holds() -> bool:
            sample = take_sample(record, domain)
            return sample is not None and (not sample.holds or sample.sent_s > deadline_s)

        wait_until(f"domain={domain.id} lists its holds", poll_holds)

    def poll_reservations() -> bool:
        read_reservations(cluster)
        return not any(is_in_progress(record, reservation) for reservation in record.reservations.values())

    wait_until("no reservation is pending or releasing", poll_reservations, timeout_s=30)
    for domain in cluster.domains.values():
        record.listings[domain.id] = {name: domain.read_listing(name) for name in LISTING_NAMES}
    if record.feed_calls:
        record.feeds = {
            f"{domain.id}/jelvane/{feed['feed_id']}": feed
            for domain in cluster.domains.values()
            for page in domain.read_pages("limit=1000", name="feeds")
            for feed in page
        }
    record.listing_epoch_s = time.time()
