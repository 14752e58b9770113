"""A real Prometheus that scrapes one domain, configured as the manual says."""

import http.client
import json
import re
import subprocess
from typing import Any
from urllib.parse import urlencode

from acceptance.cluster import LAUNCHER, Cluster
from acceptance.times import wait_until
from acceptance.topology import Json

SHARE_DIRECTORY = LAUNCHER.parent / "lab/target/dist/share"


def replace_once(text: str, pattern: str, replacement: object) -> str:
    result, match_count = re.subn(pattern, str(replacement), text)
    assert match_count == 1, f"pattern={pattern} has match_count={match_count} in the manual's configuration"
    return result


class Prometheus:
    """Runs until `cluster` is closed, on the last port of its block."""

    def __init__(self, cluster: Cluster, domain_id: str, token: str) -> None:
        domain = cluster.domains[domain_id]
        directory = cluster.work_directory / "prometheus"
        directory.mkdir()
        (directory / "token").write_text(f"{token}\n")
        manual = (LAUNCHER.parent / "docs/carrier/operations.md").read_text()
        (config,) = re.findall(r"(?s)```yaml\n(rule_files:.*?)```", manual)
        for pattern, replacement in (
            ("/opt/bwbroker/share", SHARE_DIRECTORY),
            ("/etc/prometheus/north-ca.pem", domain.ca_file),
            ("/etc/prometheus/north-token", directory / "token"),
            (r"targets: .*", f"targets: {json.dumps([url.removeprefix('https://') for url in domain.urls])}"),
            ("domain: north", f"domain: {domain_id}"),
        ):
            config = replace_once(config, pattern, replacement)
        (directory / "prometheus.yml").write_text(config + "global: {scrape_interval: 2s, evaluation_interval: 1s}\n")

        self._address = f"127.0.0.1:{cluster.ports[-1]}"
        command = ["prometheus", f"--web.listen-address={self._address}", f"--storage.tsdb.path={directory}/data"]
        with (directory / "log").open("w") as log:
            process = subprocess.Popen([*command, f"--config.file={directory}/prometheus.yml"], stdout=log, stderr=log)
        cluster.resources.callback(process.wait)
        cluster.resources.callback(process.kill)
        wait_until("Prometheus is ready", self._is_ready)

    def _send_request(self, path: str) -> tuple[int, bytes]:
        connection = http.client.HTTPConnection(self._address, timeout=60)
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()

    def _is_ready(self) -> bool:
        try:
            return self._send_request("/-/ready")[0] == 200
        except OSError:
            return False

    def get_data(self, path: str, parameters: dict[str, str]) -> Any:
        status, body = self._send_request(f"/api/v1/{path}?{urlencode(parameters)}")
        assert status == 200, (path, parameters, body)
        return json.loads(body)["data"]

    def evaluate_query(self, query: str) -> list[tuple[dict[str, str], float]]:
        """Returns the labels and the value of each series."""
        result = self.get_data("query", {"query": query})["result"]
        return [(series["metric"], float(series["value"][1])) for series in result]

    def list_rules(self) -> list[Json]:
        return [rule for group in self.get_data("rules", {})["groups"] for rule in group["rules"]]
