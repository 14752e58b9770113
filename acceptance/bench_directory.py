"""Adds sites to a federation with one node per domain, and books each from every origin without any import."""

import argparse
import json
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import repeat
from pathlib import Path
from typing import Any

from acceptance.api import DomainClient
from acceptance.cluster import run_command
from acceptance.operator_calls import call_operator
from acceptance.times import wait_until


def check_command(*arguments: object) -> str:
    result = run_command(*arguments)
    assert result.returncode == 0, result.stdout
    return result.stdout


def create_topology(domain_count: int) -> dict[str, Any]:
    """Gives every domain a site, so that each is an origin."""
    # The first command may build the product, and print that.
    check_command("--help")
    topology: dict[str, Any] = json.loads(check_command("topology", "generate", "--domains", domain_count))
    for domain in topology["domains"]:
        domain["nodes"] = 1
        domain.pop("admission", None)
        topology["sites"].append({"id": f"source-{domain['id']}", "domain": domain["id"], "capacity_mbps": 1000})
    return topology


def book_site(origin: DomainClient, site_id: str) -> float:
    """Returns the monotonic time of the confirmation. An unknown site gets 400, and records nothing."""
    body = {"source": f"source-{origin.id}", "destination": site_id, "mbps": 1, "duration_s": 60}

    def poll_confirmation() -> bool:
        response = origin.call_until_final("PUT", site_id, body)
        assert response.status == 201 or "unknown site" in response.text, response.text
        return bool(response.status == 201)

    wait_until(f"{origin.id} books {site_id}", poll_confirmation, interval_s=0.25)
    return time.monotonic()


def measure_sites(domains: list[DomainClient], site_count: int) -> list[str]:
    lines = []
    with ThreadPoolExecutor(len(domains)) as executor:
        # Opens the connections, so that no handshake is measured.
        list(executor.map(DomainClient.read_listing, domains, repeat("neighbours")))
        for index in range(site_count):
            owner, site_id = domains[-1 - index * len(domains) // site_count], f"new-site-{index}"
            start_s = time.monotonic()
            assert call_operator(owner, "PUT", f"sites/{site_id}", {"capacity_mbps": 100_000}).status == 200
            delays_s = [end_s - start_s for end_s in executor.map(book_site, domains, repeat(site_id))]
            lines.append(
                f"{site_id} at {owner.id}: confirmed from {len(delays_s)} origins, "
                f"median {statistics.median(delays_s):.2f} s, last {max(delays_s):.2f} s"
            )
    return lines


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--domains", type=int, default=600)
    parser.add_argument("--sites", type=int, default=3)
    parser.add_argument("--base-port", type=int, default=20_000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="bwbroker-directory-") as work_directory:
        topology_file, directory = Path(work_directory, "topology.json"), Path(work_directory, "cluster")
        topology_file.write_text(json.dumps(create_topology(options.domains)))
        try:
            output = check_command(
                "cluster", "up", "--dir", directory, "--topology", topology_file, "--base-port", options.base_port
            )
            assert "has not imported" not in output, output
            manifest = json.loads((directory / "cluster.json").read_text())
            lines = measure_sites([DomainClient(domain, []) for domain in manifest["domains"]], options.sites)
        finally:
            run_command("cluster", "down", "--dir", directory)
    print("\n".join(lines))


if __name__ == "__main__":
    main()
