"""Declares outages and terminates reservations, with a record of it, and reads the event feeds."""

import time

from acceptance.api import DomainClient, Response
from acceptance.cluster import Cluster
from acceptance.record import Outage
from acceptance.times import format_time, wait_until
from acceptance.topology import Json


def call_operator(domain: DomainClient, method: str, path: str, body: Json | None = None) -> Response:
    return domain.send_request(method, f"/v1/domain/{path}", domain.operator_token, body)


def declare_outage(cluster: Cluster, outage_id: str, link_id: str, start_s: float, end_s: float) -> tuple[Outage, Json]:
    outage = Outage(link_id, format_time(start_s), format_time(end_s), time.monotonic())
    cluster.record.outages.append(outage)
    owner = cluster.domains[cluster.record.topology.owners[link_id]]
    body = {"link": link_id, "start": outage.start, "end": outage.end}
    response = call_operator(owner, "PUT", f"outages/{outage_id}", body)
    assert response.status == 200, response
    outage.accepted_s = time.monotonic()
    return outage, response.body


def withdraw_outage(cluster: Cluster, outage_id: str, outage: Outage) -> None:
    outage.withdrawal_sent_s = time.monotonic()
    owner = cluster.domains[cluster.record.topology.owners[outage.link_id]]
    response = call_operator(owner, "DELETE", f"outages/{outage_id}")
    # The repetition of a call whose answer was lost gets 404.
    assert response.status in (200, 404), response
    outage.withdrawal_accepted_s = time.monotonic()


def terminate_reservation(cluster: Cluster, domain_id: str, reservation_id: str) -> Response:
    cluster.record.termination_sent_s.setdefault(reservation_id, time.monotonic())
    body = {"reservation_id": reservation_id, "reason": "unpaid"}
    return call_operator(cluster.domains[domain_id], "POST", "terminations", body)


def write_off_neighbour(domain: DomainClient, neighbour_id: str) -> Json:
    """Repeats the call until the write-off is complete."""

    def poll_result() -> Json | None:
        response = call_operator(domain, "POST", "write-offs", {"neighbour": neighbour_id, "reason": "insolvent"})
        return response.body if response.status == 200 else None

    return wait_until(f"domain={domain.id} has written off neighbour={neighbour_id}", poll_result)


def read_event_page(domain: DomainClient, customer: str, after_seq: int, wait_s: int = 0, url: str = "") -> list[Json]:
    """An empty `customer` selects the operator's feed."""
    path, token = ("events", domain.customer_tokens[customer]) if customer else ("domain/events", domain.operator_token)
    response = domain.send_request("GET", f"/v1/{path}?after={after_seq}&wait_s={wait_s}", token, url=url)
    assert response.status == 200, response
    events: list[Json] = response.body["events"]
    assert response.body["next"] == (events[-1]["seq"] if events else after_seq), response
    return events


def read_events(domain: DomainClient, customer: str, after_seq: int = 0) -> list[Json]:
    events: list[Json] = []
    while page := read_event_page(domain, customer, events[-1]["seq"] if events else after_seq):
        events += page
    return events
