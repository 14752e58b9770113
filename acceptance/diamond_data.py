"""A federation with diverse paths and a written-off carrier, whose data the release 4c695a28 has stored.

create_diamond_data.py writes it, and test_diamond_upgrade.py opens it. a is the origin, and z the destination.
"""

import json
from collections import Counter

from acceptance.api import Response
from acceptance.release_data import ReleaseCluster, get_archive_file
from acceptance.times import parse_time
from acceptance.topologies import create_topology
from acceptance.topology import Json, create_domain, create_link, create_site

ARCHIVE_FILE = get_archive_file("4c695a28")
DEAD_DOMAIN_ID = "dead"
SLOT_S = 900


class DiamondCluster(ReleaseCluster):
    topology = create_topology(
        [
            create_domain("a", 3, 5_000_000, 1_200_000),
            create_domain("m", 1, 3_000_000, 700_001),
            create_domain("y", 1, 4_000_000, 800_003),
            create_domain(DEAD_DOMAIN_ID, 1, 9_000_000, 2_000_007),
            create_domain("z", 1, 1_000_000, 900_000),
        ],
        [
            create_link(f"{a}-{b}", a, b, a, 20_000)
            for a, b in (("a", "m"), ("m", "z"), ("a", "y"), ("y", "z"), ("a", "dead"), ("m", "dead"), ("z", "dead"))
        ],
        create_site("hall", "a", 5000),
    )
    fixed_ports = range(24910, 24930)
    lock_name = "diamond-data"

    def start_live_domains(self) -> None:
        """`cluster up` starts every node of the manifest, so the dead carrier is hidden from it meanwhile."""
        manifest_file = self.directory / "cluster.json"
        manifest = json.loads(manifest_file.read_text())
        dead_domains = [domain for domain in manifest["domains"] if domain["id"] == DEAD_DOMAIN_ID]
        manifest["domains"] = [domain for domain in manifest["domains"] if domain not in dead_domains]
        manifest_file.write_text(json.dumps(manifest))
        try:
            self.start_nodes()
        finally:
            manifest = json.loads(manifest_file.read_text())
            manifest_file.write_text(json.dumps(manifest | {"domains": manifest["domains"] + dead_domains}))

    def send_call(self, domain_id: str, method: str, path: str, body: Json | None = None) -> Response:
        """Calls as the operator if `path` is below /v1/domain, and otherwise as the customer jelvane."""
        domain = self.domains[domain_id]
        token = domain.operator_token if path.startswith("domain/") else domain.customer_tokens["jelvane"]
        return domain.send_request(method, f"/v1/{path}", token, body)

    def read_document(self, domain_id: str, path: str) -> Json:
        """Returns the status, and the body as a list of lines. A problem's text may change, so it is omitted."""
        response = self.send_call(domain_id, "GET", path)
        return {"status": response.status, "lines": response.lines if response.status < 400 else []}

    def change_feed(self, feed_id: str, method: str, path: str, body: Json | None) -> Json:
        """Returns the status of the call, and the feed's health and booked Mbps in each quarter of an hour."""
        status = self.send_call("a", method, path, body).status
        feed = self.send_call("a", "GET", f"feeds/{feed_id}").body
        mbps_by_time: Counter[str] = Counter()
        for part in feed["reservations"]:
            if part["state"] != "releasing":
                for time_s in range(parse_time(part["start"]), parse_time(part["end"]), SLOT_S):
                    mbps_by_time[str(time_s)] += part["mbps"]
        return {"status": status, "health": feed["health"], "mbps_by_time": dict(mbps_by_time)}
