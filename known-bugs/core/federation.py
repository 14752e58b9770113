"""Starts a federation with ./bwbroker in a temporary directory, and calls its API. Shared by the scripts beside it."""

import datetime
import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid
from contextlib import ExitStack
from pathlib import Path

LAUNCHER = Path.cwd() / "bwbroker"
RETRYABLE_STATUSES = (0, 202, 429, 503)


class HarnessError(Exception):
    """The script could not reach the state that it tests."""


def format_time(epoch_s):
    return datetime.datetime.fromtimestamp(epoch_s, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


def parse_time(text):
    return int(datetime.datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp())


def get_future_start_s():
    """Returns 19:00 UTC on the day after tomorrow."""
    return (int(time.time()) // 86_400 + 2) * 86_400 + 19 * 3600


def create_request(mbps=1000, start_s=None, duration_s=7200, **fields):
    interval = {"start": format_time(start_s or get_future_start_s()), "duration_s": duration_s}
    return {"source": "stadium", "destination": "studio", "mbps": mbps} | interval | fields


def create_domain(domain_id, node_count=1, fee_micros=1_000_000, rate_micros=900_000, **fields):
    pricing = {"setup_fee_micros": fee_micros, "micros_per_gbps_hour": rate_micros}
    return {"id": domain_id, "nodes": node_count, "pricing": pricing} | fields


def create_link(link_id, a, b, owner=None, capacity_mbps=1_000_000):
    return {"id": link_id, "a": a, "b": b, "owner": owner or a, "capacity_mbps": capacity_mbps}


def create_site(site_id, domain_id, capacity_mbps=10_000_000):
    return {"id": site_id, "domain": domain_id, "capacity_mbps": capacity_mbps}


def wait_until(description, poll, timeout_s=60):
    deadline_s = time.monotonic() + timeout_s
    while True:
        value = poll()
        if value:
            return value
        if time.monotonic() > deadline_s:
            raise HarnessError(f"timeout_s={timeout_s} passed before: {description}")
        time.sleep(0.1)


def require(condition, description):
    if not condition:
        raise HarnessError(description)


class Federation:
    def __init__(self, domains, links, sites, customers=("jelvane",)):
        self.resources = ExitStack()
        self.work_directory = Path(tempfile.mkdtemp(prefix="bwbroker-core-")).resolve()
        self.directory = self.work_directory / "cluster"
        self.topology = {
            "customers": [{"id": c} for c in customers],
            "domains": domains,
            "links": links,
            "sites": sites,
        }
        self.processes = {}
        self.domains = {}
        self.thread_state = threading.local()
        if "BASE_PORT" in os.environ:
            self.base_port = int(os.environ["BASE_PORT"])
        else:
            sys.path.insert(0, str(Path.cwd()))
            from acceptance.cluster import reserve_port_block

            self.base_port = reserve_port_block(self.resources).start

    def __enter__(self):
        try:
            topology_file = self.work_directory / "topology.json"
            topology_file.write_text(json.dumps(self.topology))
            self.run_checked("cluster", "up", "--topology", topology_file, "--base-port", self.base_port)
            self.read_manifest()
            for domain_id in self.domains:
                self.wait_for_state(domain_id, "serving")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for domain_id in self.domains:
            self.kill_nodes(self.list_nodes(domain_id))
        if not self.domains and self.directory.exists():
            self.run_command("cluster", "down")
        self.resources.close()
        if os.environ.get("KEEP_DIRECTORY"):
            print("kept", self.work_directory)
        else:
            shutil.rmtree(self.work_directory, ignore_errors=True)

    def read_manifest(self):
        manifest = json.loads((self.directory / "cluster.json").read_text())
        self.domains = {domain["id"]: domain for domain in manifest["domains"]}
        self.tls_contexts = {i: ssl.create_default_context(cafile=d["ca_file"]) for i, d in self.domains.items()}

    def run_command(self, *arguments):
        command = [str(argument) for argument in (LAUNCHER, *arguments, "--dir", self.directory)]
        return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=300)

    def run_checked(self, *arguments):
        result = self.run_command(*arguments)
        require(result.returncode == 0, f"{arguments} exited with {result.returncode}: {result.stdout}")
        return result.stdout

    def run_carrier(self, domain_id, *arguments):
        return self.run_checked("carrier", *arguments, "--domain", domain_id)

    def list_nodes(self, *domain_ids):
        return [node | {"domain": i} for i in domain_ids for node in self.domains[i]["nodes"]]

    def find_pid(self, node):
        process = self.processes.get(node["id"])
        if process and process.poll() is None:
            return process.pid
        try:
            pid = int(Path(node["pid_file"]).read_text())
            return pid if bytes(self.directory) in Path(f"/proc/{pid}/cmdline").read_bytes() else None
        except (OSError, ValueError):
            return None

    def signal_nodes(self, nodes, signal_number):
        for pid in filter(None, [self.find_pid(node) for node in nodes]):
            os.kill(pid, signal_number)

    def kill_nodes(self, nodes, signal_number=signal.SIGKILL):
        pids = list(filter(None, [self.find_pid(node) for node in nodes]))
        self.signal_nodes(nodes, signal_number)
        for node in nodes:
            if node["id"] in self.processes:
                self.processes.pop(node["id"]).wait()

        def has_exited(pid):
            try:
                return len(os.listdir(f"/proc/{pid}/task")) <= 1 and not Path(f"/proc/{pid}/cmdline").read_bytes()
            except OSError:
                return True

        wait_until("the nodes exit", lambda: all(has_exited(pid) for pid in pids))

    def start_nodes(self, nodes):
        for node in nodes:
            with open(node["log_file"], "ab") as log:
                self.processes[node["id"]] = subprocess.Popen(
                    node.get("image_command", node["command"]), stdout=log, stderr=log, cwd="/", start_new_session=True
                )

    def read_log(self, domain_id):
        return "".join(Path(node["log_file"]).read_text(errors="replace") for node in self.list_nodes(domain_id))

    def call_once(self, domain_id, method, path, body=None, token=None, node=None, timeout_s=20):
        """Returns (status, document). The status is 0 without an answer. Operator paths use the operator's token."""
        domain = self.domains[domain_id]
        is_operator = path.startswith("domain/")
        token = token or (domain["operator_token"] if is_operator else domain["customer_tokens"]["jelvane"])
        nodes = [node] if node else [n for n in domain["nodes"] if self.find_pid(n)] or domain["nodes"]
        self.thread_state.call_count = getattr(self.thread_state, "call_count", 0) + 1
        url = nodes[self.thread_state.call_count % len(nodes)]["url"]
        connections = self.thread_state.__dict__.setdefault("connections", {})
        for is_reused in ([True] if url in connections else []) + [False]:
            connection = (
                connections.pop(url)
                if is_reused
                else http.client.HTTPSConnection(
                    url.removeprefix("https://"), timeout=timeout_s, context=self.tls_contexts[domain_id]
                )
            )
            try:
                if is_reused:
                    connection.sock.settimeout(timeout_s)
                headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
                connection.request(method, "/v1/" + path, None if body is None else json.dumps(body), headers)
                reply = connection.getresponse()
                text = reply.read().decode()
            except (OSError, http.client.HTTPException) as error:
                connection.close()
                if is_reused and not isinstance(error, TimeoutError):
                    continue
                return 0, {"error": repr(error)}
            if not reply.will_close:
                connections[url] = connection
            if "ndjson" in (reply.getheader("Content-Type") or ""):
                return reply.status, [json.loads(line) for line in text.splitlines()]
            return reply.status, json.loads(text) if text else None

    def call_until_final(self, domain_id, method, path, body=None, token=None, timeout_s=30):
        """Repeats the call while its status is retryable. After timeout_s it returns the last answer."""
        deadline_s = time.monotonic() + timeout_s
        while True:
            status, document = self.call_once(domain_id, method, path, body, token)
            if status not in RETRYABLE_STATUSES or time.monotonic() > deadline_s:
                return status, document
            time.sleep(0.1)

    def call_checked(self, domain_id, method, path, body=None, statuses=(200, 201, 204), token=None):
        status, document = self.call_until_final(domain_id, method, path, body, token)
        require(status in statuses, f"{method} {path} at {domain_id}: status={status}, expected {statuses}: {document}")
        return document

    def read_listing(self, domain_id, name, reservation_id=None):
        rows = self.call_checked(domain_id, "GET", f"domain/{name}")
        return [row for row in rows if reservation_id in (None, row.get("reservation_id"))]

    def get_recovery(self, domain_id):
        status, document = self.call_once(domain_id, "GET", "domain/recovery")
        return document if status == 200 else {}

    def wait_for_state(self, domain_id, *states, timeout_s=60):
        def poll_report():
            report = self.get_recovery(domain_id)
            return report if report.get("state") in states else None

        try:
            return wait_until(f"domain={domain_id} is in {states}", poll_report, timeout_s)
        except HarnessError as error:
            raise HarnessError(f"{error}; report={self.get_recovery(domain_id)}") from None

    def find_leader(self, domain_id):
        def poll_leader():
            for node in self.list_nodes(domain_id):
                status, document = self.call_once(domain_id, "GET", "status", node=node, timeout_s=1)
                if status == 200 and document["role"] == "leader" and document["ready"]:
                    return node

        return wait_until(f"domain={domain_id} has a leader", poll_leader)

    def create_backup(self, domain_id, *options):
        backup_file = self.work_directory / f"{domain_id}-{uuid.uuid4().hex[:8]}.backup"
        self.run_carrier(domain_id, "backup", backup_file, *options)
        return backup_file

    def restore_domain(self, domain_id, backup_file, *options, starts=True):
        """Steps 1, 4 and 5 of the manual's restore."""
        self.kill_nodes(self.list_nodes(domain_id))
        self.run_carrier(domain_id, "restore", backup_file, "--replace-data", *options)
        if starts:
            self.start_nodes(self.list_nodes(domain_id))

    def restore_and_resume(self, domain_id, backup_file):
        self.restore_domain(domain_id, backup_file)
        self.wait_for_state(domain_id, "awaiting_resume")
        self.run_carrier(domain_id, "resume")

    def create_snapshot(self, domain_id, name):
        """Copies the data directories of a stopped domain."""
        for node in self.list_nodes(domain_id):
            shutil.copytree(node["data_dir"], self.work_directory / f"{node['id']}-{name}")

    def revert_to_snapshot(self, domain_id, name):
        """Replaces the data directories of a stopped domain."""
        for node in self.list_nodes(domain_id):
            shutil.rmtree(node["data_dir"])
            shutil.copytree(self.work_directory / f"{node['id']}-{name}", node["data_dir"])

    def create_live_snapshot(self, domain_id, name):
        """As create_snapshot, for a running domain, which is paused meanwhile."""
        self.signal_nodes(self.list_nodes(domain_id), signal.SIGSTOP)
        self.create_snapshot(domain_id, name)
        self.signal_nodes(self.list_nodes(domain_id), signal.SIGCONT)

    def list_events(self, domain_id, after_seq=0):
        events = []
        while page := self.call_checked(domain_id, "GET", f"events?after={after_seq}")["events"]:
            events += page
            after_seq = page[-1]["seq"]
        return events


def run_script(check):
    """Exits with 0 if check(is_control) is true, with 1 if it is false, and with 2 if it raises an error."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_correct = check("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("PASS" if is_correct else "FAIL")
    sys.exit(0 if is_correct else 1)
