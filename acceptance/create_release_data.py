"""Writes the archive of an earlier release with its checkout. It needs OpenSSL, and takes 11 minutes for 92ab653.

    python3 -m acceptance.create_release_data RELEASE CHECKOUT/bwbroker
"""

import itertools
import json
import subprocess
import sys
import tarfile
import time
from pathlib import Path
from signal import SIGKILL, SIGSTOP

from acceptance.cluster import signal_nodes
from acceptance.release_data import (
    CREATION_TIME_S,
    FIRST_RELEASE,
    HOSTS,
    ReleaseCluster,
    create_body,
    get_archive_file,
)
from acceptance.times import DAY_S, format_time, wait_until
from acceptance.topology import Json

HORIZON_INTERVAL_S = 600
CA_CONFIG = """
[ca]
default_ca = authority
[authority]
database = index.txt
new_certs_dir = .
rand_serial = yes
default_md = sha256
policy = policy
x509_extensions = extensions
[policy]
commonName = supplied
[extensions]
basicConstraints = critical, CA:true, pathlen:0
keyUsage = critical, keyCertSign, cRLSign
subjectKeyIdentifier = hash
"""
MIDDLE_TERMS = {
    "pricing": {
        "setup_fee_micros": 3_000_000,
        "micros_per_gbps_hour": 700_000,
        "time_zone": "Europe/Madrid",
        "rates": [{"neighbour": "north", "from": "14:00", "to": "23:00", "micros_per_gbps_hour": 1_400_001}],
    },
    "admission": {"max_request_mbps": 9000, "rules": [{"name": "no-4242", "expression": "mbps != 4242"}]},
    "refund_tiers": [{"min_notice_s": 3 * DAY_S, "refund_percent": 100}, {"min_notice_s": 0, "refund_percent": 50}],
}
# Later releases reject both the missing prices and the rule, which exhausts the heap of 92ab653.
SOUTH_TERMS = {
    "admission": {"rules": [{"name": "doubling", "expression": "size([customer]" + ".map(s, s + s)" * 40 + ") > 0"}]}
}


def replace_authority(cluster: ReleaseCluster, domain_id: str) -> None:
    """Gives a domain that has never run a CA that is valid from 2020 to 9999."""
    directory = cluster.directory / "domains" / domain_id
    old_pem = (directory / "ca.pem").read_text()
    (cluster.work_directory / "ca.conf").write_text(CA_CONFIG)
    (cluster.work_directory / "index.txt").write_text("")
    for arguments in (
        f"req -new -key {directory}/ca.key -subj /CN={domain_id} -out ca.csr",
        f"ca -batch -notext -selfsign -config ca.conf -keyfile {directory}/ca.key -in ca.csr -out {directory}/ca.pem"
        " -startdate 20200101000000Z -enddate 99991231235959Z",
    ):
        subprocess.run(["openssl", *arguments.split()], cwd=cluster.work_directory, check=True, capture_output=True)
    new_pem = (directory / "ca.pem").read_text()
    for file in directory.glob("nodes/*/ca.pem"):
        file.write_text(new_pem)
    for file in cluster.directory.glob("domains/*/nodes/*/bootstrap.json"):
        file.write_text(file.read_text().replace(json.dumps(old_pem), json.dumps(new_pem)))


def initialize_cluster(cluster: ReleaseCluster) -> None:
    """Creates and starts the federation."""
    options = ("--topology", cluster.topology_file, "--hosts", HOSTS, "--base-port", cluster.ports[0])
    cluster.check_command("cluster", "init", *options)
    for domain_id in cluster.topology.domains_by_id:
        replace_authority(cluster, domain_id)
    cluster.renew_certificates()
    cluster.start_nodes()


def book_reservations(cluster: ReleaseCluster, prefix: str, day: int) -> list[Json]:
    """Fills middle-south on `day`, and releases a reservation on the next. Returns the requests with their statuses."""
    requests: list[Json] = []

    def book(name: str, expected_status: int, body: Json, origin: str = "north", customer: str = "jelvane") -> None:
        request_id = f"{prefix}-{name}"
        response = cluster.domains[origin].call_until_final("PUT", request_id, body, customer=customer)
        assert response.status == expected_status, response
        requests.append(
            {"origin": origin, "customer": customer, "request_id": request_id, "body": body, "status": expected_status}
        )

    book("first", 201, create_body(day, 8000))
    book("second", 201, create_body(day, 8000, path=["north-middle", "middle-south"]), customer="rival")
    book("reverse", 201, create_body(day, 3000, source="studio", destination="stadium"), origin="south")
    book("extension", 201, {"extends": f"{prefix}-first", "duration_s": 1800})
    book("full", 409, create_body(day, 1001))
    book("large", 409, create_body(day, 9001))
    book("rule", 409, create_body(day + 1, 4242))
    book("price", 409, create_body(day + 1, 1000, max_price_micros=1))
    book("backup", 409, create_body(day + 1, 1000, diverse_from=f"{prefix}-first"))
    book("released", 201, create_body(day + 1, 5000))
    book("active", 201, create_body(0, 200, duration_s=DAY_S))
    assert cluster.domains["north"].call_until_final("DELETE", f"{prefix}-released").status == 200
    return requests


def change_configuration(cluster: ReleaseCluster, prefix: str, day: int) -> Json:
    """Adds a window on `day`, a site and tokens. Returns the status that each new token gets."""
    window = {
        "start": format_time(CREATION_TIME_S + day * DAY_S),
        "end": format_time(CREATION_TIME_S + (day + 1) * DAY_S),
    }
    cluster.call_operator(
        "north", "PUT", f"maintenance/{prefix}", window | {"link": "north-middle", "capacity_mbps": 500}
    )
    cluster.call_operator("north", "PATCH", "links/stadium", {"capacity_mbps": 50_000 + day})
    cluster.call_operator("south", "PUT", f"sites/{prefix}-studio", {"capacity_mbps": 10_000})
    cluster.call_operator("north", "PUT", "descriptors/south", cluster.call_operator("south", "GET", "descriptor"))
    valid, revoked = (
        cluster.call_operator("north", "POST", "tokens", {"id": f"{prefix}-{name}", "customer": "jelvane"})
        for name in ("valid", "revoked")
    )
    cluster.call_operator("north", "DELETE", f"tokens/{revoked['id']}")
    return {valid["token"]: 200, revoked["token"]: 401}


def change_reservations(cluster: ReleaseCluster, prefix: str, day: int) -> None:
    """Adds what FIRST_RELEASE lacks: a replacement, a group with a backup, a termination and an outage."""
    north = cluster.domains["north"]

    def book(name: str, body: Json) -> None:
        response = north.call_until_final("PUT", f"{prefix}-{name}", body)
        assert response.status == 201, response

    book("original", create_body(day, 100, labels={"match": prefix}))
    book("replacement", {"replaces": f"{prefix}-original", "mbps": 200})
    book("overtime", {"extends": f"{prefix}-replacement", "duration_s": 600})
    members = {
        f"{prefix}-primary": create_body(day, 100, destination="hub"),
        f"{prefix}-protection": create_body(day, 100, destination="hub", diverse_from=f"{prefix}-primary"),
    }
    response = north.put_group_until_final(f"{prefix}-group", members)
    assert response.status == 201, response
    book("terminated", create_body(day, 100))
    cluster.call_operator(
        "middle", "POST", "terminations", {"reservation_id": f"north/jelvane/{prefix}-terminated", "reason": "unpaid"}
    )
    book("impaired", create_body(day + 1, 100))
    period = {
        name: format_time(CREATION_TIME_S + (day + offset) * DAY_S) for name, offset in (("start", 1), ("end", 2))
    }
    cluster.call_operator("middle", "PUT", f"outages/{prefix}", period | {"link": "middle-south"})
    wait_until(
        "the outage reaches the origin",
        lambda: bool(north.call_until_final("GET", f"{prefix}-impaired").body["state"] == "impaired"),
    )


def add_spare_link(cluster: ReleaseCluster) -> None:
    """Joins north and middle a second time, with capacity for only the backups."""
    cluster.call_operator("north", "PUT", "links/spare", {"a": "north", "b": "middle", "capacity_mbps": 100})
    for source, target in itertools.permutations(cluster.domains, 2):
        cluster.call_operator(
            target, "PUT", f"descriptors/{source}", cluster.call_operator(source, "GET", "descriptor")
        )


def store_data(cluster: ReleaseCluster, release: str) -> Json:
    """Returns the release's answers. A clean stop puts the first part into the store; the rest is only in the log."""
    initialize_cluster(cluster)
    cluster.call_operator("middle", "PUT", "terms", MIDDLE_TERMS)
    if release == FIRST_RELEASE:
        ended = cluster.domains["north"].call_until_final(
            "PUT", "ended", create_body(0, 100, duration_s=HORIZON_INTERVAL_S)
        )
        assert ended.status == 201, ended
    requests = book_reservations(cluster, "stored", 1)
    token_statuses = change_configuration(cluster, "stored", 3)
    if release == FIRST_RELEASE:
        # Each leader logs a pruning horizon meanwhile.
        time.sleep(HORIZON_INTERVAL_S + 5)
    else:
        add_spare_link(cluster)
        change_reservations(cluster, "stored", 12)
    cluster.check_command("reconcile")
    cluster.check_command("cluster", "down")

    cluster.start_nodes()
    requests += book_reservations(cluster, "logged", 4)
    token_statuses |= change_configuration(cluster, "logged", 6)
    if release == FIRST_RELEASE:
        cluster.call_operator("south", "PUT", "terms", SOUTH_TERMS)
    else:
        change_reservations(cluster, "logged", 15)
    domains = {domain_id: cluster.read_answers(domain_id, release) for domain_id in cluster.domains}

    north = cluster.domains["north"]
    if release != FIRST_RELEASE:
        for request_id in ("undecided-original", "undecided-release"):
            assert north.call_until_final("PUT", request_id, create_body(20, 1)).status == 201
    signal_nodes(cluster.list_nodes("south"), SIGSTOP)
    north.call_once("PUT", "undecided", create_body(20, 1), timeout_s=0.3)
    if release != FIRST_RELEASE:
        north.call_once("PUT", "undecided-replacement", {"replaces": "undecided-original", "mbps": 2}, timeout_s=0.3)
        north.call_once("DELETE", "undecided-release", timeout_s=0.3)
    for domain in (north, cluster.domains["middle"]):
        assert len(domain.read_listing("holds")) == (1 if release == FIRST_RELEASE else 2)
    backup = north.send_request("GET", "/v1/domain/backup", north.operator_token)
    signal_nodes(cluster.nodes, SIGKILL)
    (cluster.directory / "north.backup").write_text(backup.text)
    return {"requests": requests, "token_statuses": token_statuses, "domains": domains}


def write_archive(cluster: ReleaseCluster, archive_file: Path) -> None:
    """Omits the paths of this machine, which `cluster up` derives anew."""
    manifest_file = cluster.directory / "cluster.json"
    manifest = json.loads(manifest_file.read_text().replace(str(cluster.directory), ""))
    for domain in manifest["domains"]:
        for node in domain["nodes"]:
            node["command"] = ["java"]
    manifest_file.write_text(json.dumps(manifest))
    with tarfile.open(archive_file, "w:xz") as archive:
        omitted_names = ("node.log", "node.pid")
        archive.add(
            cluster.directory, "cluster", filter=lambda entry: None if entry.name.endswith(omitted_names) else entry
        )


def create_archive(release: str, launcher: Path) -> None:
    cluster = ReleaseCluster(CREATION_TIME_S, launcher)
    try:
        (cluster.directory / "answers.json").write_text(json.dumps(store_data(cluster, release), indent=1))
        write_archive(cluster, get_archive_file(release))
    finally:
        cluster.close()


if __name__ == "__main__":
    create_archive(sys.argv[1], Path(sys.argv[2]).resolve())
