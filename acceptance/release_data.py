"""The federation whose data an earlier release stored. create_release_data.py writes it, and test_upgrade.py opens it.

Its nodes' clocks always start at a fixed time in the past, and its CAs never expire, so the data does not age.
"""

import fcntl
import os
import subprocess
import tarfile
import time
from pathlib import Path

from acceptance.cluster import LAUNCHER, Cluster
from acceptance.operator_calls import read_events
from acceptance.times import DAY_S, format_time, parse_time
from acceptance.topology import Json, Topology, create_domain, create_link, create_site

FIRST_RELEASE = "92ab653"
CREATION_TIME_S = parse_time("2026-01-05T12:00:00Z")

# The stored directory names the addresses. No other test uses these hosts.
HOSTS = "127.92.0.1,127.92.0.2,127.92.0.3"

TOPOLOGY = Topology(
    [
        create_domain("north", 3, 5_000_000, 1_200_000),
        create_domain("middle", 1, 3_000_000, 700_000, max_request_mbps=9000),
        create_domain("south", 1, 1_000_000, 900_000),
    ],
    [
        create_link("north-middle", "north", "middle", "north", 100_000),
        create_link("middle-south", "middle", "south", "middle", 20_000),
    ],
    [create_site("stadium", "north"), create_site("hub", "middle"), create_site("studio", "south")],
)
LISTINGS = "links allocations decisions charges credits changes maintenance tokens reconciliations".split()


def get_archive_file(release: str) -> Path:
    return Path(__file__).resolve().parent / "data" / f"{release}.tar.xz"


def create_body(day: int, mbps: int, **fields: object) -> Json:
    """Returns a request for two hours, `day` days after CREATION_TIME_S."""
    start = format_time(CREATION_TIME_S + day * DAY_S)
    return {"source": "stadium", "destination": "studio", "mbps": mbps, "start": start, "duration_s": 7200} | fields


class ReleaseCluster(Cluster):
    """A cluster at fixed addresses, whose nodes' clocks show `time_s` now."""

    topology = TOPOLOGY
    fixed_ports = range(24900, 24910)
    lock_name = "release-data"

    def __init__(self, time_s: int, launcher: Path = LAUNCHER) -> None:
        super().__init__(self.topology)
        self.ports = self.fixed_ports
        self.clock_offset_s = time_s - int(time.time())
        self._launcher = launcher
        # The addresses belong to the whole machine, so the path does not follow TMPDIR.
        lock = self.resources.enter_context(Path(f"/tmp/bwbroker-{self.lock_name}.lock").open("a"))
        fcntl.flock(lock, fcntl.LOCK_EX)

    def run_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        command = [str(argument) for argument in (self._launcher, *arguments, "--dir", self.directory)]
        environment = os.environ | {"BWBROKER_NODE_OPTS": f"-Dbwbroker.test.clockOffsetMs={self.clock_offset_s * 1000}"}
        return subprocess.run(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=900, env=environment
        )

    def check_command(self, *arguments: object) -> None:
        result = self.run_command(*arguments)
        assert result.returncode == 0, result.stdout

    def renew_certificates(self) -> None:
        for domain_id in self.topology.domains_by_id:
            self.check_command("carrier", "certificate", "renew", "--domain", domain_id)

    def extract_archive(self, archive_file: Path) -> None:
        with tarfile.open(archive_file) as archive:
            archive.extractall(self.work_directory)
        self.renew_certificates()

    def call_operator(self, domain_id: str, method: str, name: str, body: Json | None = None) -> Json:
        domain = self.domains[domain_id]
        response = domain.send_request(method, f"/v1/domain/{name}", domain.operator_token, body)
        assert response.status in (200, 201), response
        return response.body

    def read_answers(self, domain_id: str, release: str) -> Json:
        """Returns every listing and document of one domain that `release` has."""
        domain = self.domains[domain_id]
        answers: Json = {name: domain.read_listing(name) for name in LISTINGS}
        answers |= {name: self.call_operator(domain_id, "GET", name) for name in ("terms", "descriptor")}
        answers["directory"] = domain.send_request("GET", "/v1/directory", domain.operator_token).body
        period = f"from={format_time(CREATION_TIME_S + DAY_S)}&to={format_time(CREATION_TIME_S + 9 * DAY_S)}&steps=16"
        for link in answers["links"]:
            answers[f"calendar of {link['id']}"] = domain.read_listing(f"links/{link['id']}/calendar?{period}")
        answers["reservations"] = [
            reservation
            for customer in sorted(domain.customer_tokens)
            for page in domain.read_pages("limit=10", customer)
            for reservation in page
        ]
        answers["allocations"].sort(key=lambda line: line["reservation_id"])
        if release != FIRST_RELEASE:
            answers["outages"] = domain.read_listing("outages")
            answers |= {
                f"events of {feed or 'operators'}": read_events(domain, feed) for feed in ("", *domain.customer_tokens)
            }
        return answers
