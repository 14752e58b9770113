"""A gateway process, and a receiver of its webhooks."""

import base64
import json
import os
import subprocess
import threading
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from acceptance.api import DomainClient, Response
from acceptance.cluster import LAUNCHER, Cluster
from acceptance.times import wait_until
from acceptance.topology import Json


class Gateway:
    """Gateways with the same `state_name` share their directory. Each keeps one of the cluster's last ports."""

    def __init__(self, cluster: Cluster, port_index: int = 0, state_name: str = "gateway", warm_up_s: int = 0) -> None:
        self._warm_up_s = warm_up_s
        self._cluster = cluster
        self._port = cluster.ports[-1 - port_index]
        self.state_directory = cluster.work_directory / state_name
        self.log_file = cluster.work_directory / f"gateway-{self._port}.log"
        cluster.resources.callback(self.kill_process)
        self.start_process()

    def start_process(self) -> None:
        options = ("--dir", self._cluster.directory, "--port", self._port, "--state-dir", self.state_directory)
        with open(self.log_file, "a") as log:
            command = [
                str(LAUNCHER),
                "gateway",
                "--customer",
                "jelvane",
                f"--warm-up={self._warm_up_s}",
                *map(str, options),
            ]
            self._process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True)
        assert self._process.stdout
        with self._process.stdout as output:
            self.url, self.ca_file, token_file = (output.readline().strip().partition(": ")[2] for _ in range(3))
        assert token_file, f"the gateway has ended; its log is {log.name}"
        self.token_file = Path(token_file)
        self.token = self.token_file.read_text().split()[0]
        self.client = self.create_client("gateway")

    def kill_process(self) -> None:
        self._process.kill()
        self._process.wait()

    def create_client(self, origin_id: str, *other_urls: str) -> DomainClient:
        """The client records its calls as calls to `origin_id`."""
        nodes = [{"url": url} for url in (self.url, *other_urls)]
        tokens = {"jelvane": self.token}
        manifest = dict(id=origin_id, ca_file=self.ca_file, operator_token="", customer_tokens=tokens, nodes=nodes)
        client = DomainClient(manifest, self._cluster.record.calls, self._cluster.record.feed_calls)
        self._cluster.resources.callback(client.close)
        return client

    def send_request(self, method: str, path: str, body: Any = None) -> Response:
        return self.client.send_request(method, f"/v1/{path}", self.token, body)

    def wait_for_origins(self, *silent_ids: str) -> None:
        def poll_origins() -> bool:
            return tuple(self.send_request("GET", "feeds?limit=1").body["missing_origins"]) == silent_ids

        wait_until(f"all origins but {silent_ids} answer the gateway", poll_origins)

    def read_events(self, cursor: str = "0") -> tuple[list[Json], str]:
        """Returns the events after `cursor`, and the cursor after them."""
        events: list[Json] = []
        while True:
            page = self.send_request("GET", f"events?after={cursor}").body
            events, cursor = events + page["events"], page["next"]
            if not page["events"] and not page["missing_origins"]:
                return events, cursor


@dataclass
class Delivery:
    headers: dict[str, str]
    text: str
    status: int

    @property
    def event(self) -> Json:
        document: Json = json.loads(self.text)
        return document


class Receiver:
    """Records webhooks. It answers with `status`, or closes the connection if that is 0, once `resumed` is set."""

    def __init__(self, cluster: Cluster) -> None:
        self.deliveries: list[Delivery] = []
        self.status = 204
        self.resumed = threading.Event()
        self.resumed.set()
        self.secret = "whsec_" + base64.b64encode(os.urandom(32)).decode()
        receiver = self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                text = self.rfile.read(int(self.headers["Content-Length"])).decode()
                delivery = Delivery(
                    {name.lower(): value for name, value in self.headers.items()}, text, receiver.status
                )
                receiver.deliveries.append(delivery)
                receiver.resumed.wait()
                if delivery.status:
                    self.send_response(delivery.status)
                    self.end_headers()

            def log_message(self, *_: Any) -> None:
                pass

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        for close in (server.server_close, server.shutdown, self.resumed.set):
            cluster.resources.callback(close)
        self.subscription = {"url": f"http://127.0.0.1:{server.server_port}/hook", "secret": self.secret}

    def list_accepted_events(self) -> list[Json]:
        """Drops the repetitions of a `webhook-id`, as a receiver must."""
        accepted = [delivery for delivery in list(self.deliveries) if delivery.status == 204]
        return list({delivery.headers["webhook-id"]: delivery.event for delivery in accepted}.values())
