"""All limits together: groups of 256, a feed of 1,024 reservations, the largest labels and IDs, and 7 domains.

It runs only by name, because an overloaded machine can cause an election.
"""

from signal import SIGKILL

from acceptance.api import RETRYABLE_STATUSES, Response
from acceptance.case import ClusterTestCase
from acceptance.cluster import signal_nodes, start_processes
from acceptance.operator_calls import declare_outage
from acceptance.times import DAY_S, wait_until
from acceptance.topology import LARGE_CAPACITY_MBPS, Json, Topology, create_domain, create_link, create_site

GROUP_SIZE = 256
FEED_SIZE = 1024
FEED_ID = "feed".ljust(128, "x")
SOURCE, DESTINATION = "stadium".ljust(64, "x"), "studio".ljust(64, "x")
LABELS = {f"{index:064d}": "v" * 256 for index in range(16)}
LONG_PATH = ["a", "t1", "t2", "t3", "t4", "t5", "z"]
BORDERS = [*zip(LONG_PATH, LONG_PATH[1:]), ("a", "z"), ("a", "detour"), ("detour", "z")]
TOPOLOGY = Topology(
    [create_domain(name, 3 if name == "a" else 1, 1000, 700_001) for name in [*LONG_PATH, "detour"]],
    [create_link(f"{a}-{b}", a, b, b, LARGE_CAPACITY_MBPS) for a, b in BORDERS],
    [create_site(SOURCE, "a"), create_site(DESTINATION, "z")],
)
DETOUR_LINKS = ["a-detour", "detour-z"]


def create_id(name: str) -> str:
    return f"{name}-".ljust(128, "x")


class LimitsTest(ClusterTestCase):
    topology = TOPOLOGY
    default_sites = (SOURCE, DESTINATION)

    def tearDown(self) -> None:
        """The record has no revisions, so the product's own checks take its place."""
        for command in ("audit", "reconcile"):
            self.run_command(command)

    def run_command(self, *arguments: object) -> None:
        result = self.cluster.run_command(*arguments)
        self.assertEqual(result.returncode, 0, result.stdout)

    def call_origin(self, expected_status: int, method: str, path: str, body: Json | None = None) -> Json:
        def poll_response() -> Response | None:
            response = self.origin.send_once(method, f"/v1/{path}", self.token, body)
            return None if response.status in (202, *RETRYABLE_STATUSES) else response

        response = wait_until(f"{method} {path} has a final status", poll_response)
        self.assertEqual(response.status, expected_status, response.text[:1000])
        return response.body

    def put_group(self, expected_status: int, name: str, members: list[Json]) -> None:
        elements = [member | {"request_id": create_id(f"{name}-{index}")} for index, member in enumerate(members)]
        self.call_origin(expected_status, "PUT", f"groups/{create_id(name)}", {"reservations": elements})

    def revise_feed(self, expected_status: int, name: str, revision: Json) -> None:
        self.call_origin(expected_status, "PUT", f"feeds/{FEED_ID}/revisions/{create_id(name)}", revision)

    def get_feed(self) -> Json:
        return self.call_origin(200, "GET", f"feeds/{FEED_ID}")

    def get_terms(self) -> dict[str, int]:
        self.assertEqual([node.id for node in self.cluster.nodes if not node.find_pid()], [])
        return {name: self.cluster.find_leader(name).get_status()["term"] for name in self.domains}

    def wait_for_allocations(self, domain_id: str, count: int) -> None:
        domain = self.domains[domain_id]
        wait_until(f"{domain_id} has {count} allocations", lambda: len(domain.read_listing("allocations")) == count)

    def book_feed(self) -> None:
        """The backups inherit the labels. Two groups of them take the detour, and the others the long path."""
        self.call_origin(
            201, "PUT", f"reservations/{FEED_ID}", self.create_body(labels=LABELS, path=["a-z"], reroute_percent=400)
        )
        backup = self.create_body(diverse_from=FEED_ID, mbps=1)
        self.put_group(201, "detour", [backup] * GROUP_SIZE)
        self.put_group(201, "rerouted", [backup] * 16)
        backup |= {"diverse_from_path": DETOUR_LINKS}
        self.put_group(201, "second", [backup] * GROUP_SIZE)
        self.put_group(201, "third", [backup] * GROUP_SIZE)
        free_count = FEED_SIZE - 3 * GROUP_SIZE - 17
        self.put_group(400, "last", [backup] * (free_count + 1))
        self.put_group(201, "last", [backup] * free_count)

    def leave_stopped_carrier(self) -> None:
        signal_nodes(self.cluster.list_nodes("detour"), SIGKILL)
        replacements = [{"replaces": create_id(f"detour-{index}")} for index in range(GROUP_SIZE)]
        self.put_group(201, "moved", replacements)
        self.wait_for_allocations("z", FEED_SIZE)
        self.revise_feed(201, "raise", {"mbps": 2000})
        self.put_group(201, "moved", replacements)

    def test_largest_feed_is_changed_restored_and_released(self) -> None:
        terms = self.get_terms()
        self.book_feed()
        backup_file = self.cluster.work_directory / "a.backup"
        self.run_command("carrier", "backup", backup_file, "--domain", "a")
        self.leave_stopped_carrier()
        start_processes(self.cluster.list_nodes("detour"))
        self.wait_for_allocations("detour", 16)
        declare_outage(self.cluster, "cut", "a-detour", self.start_s, self.start_s + DAY_S)
        self.wait_for_allocations("detour", 0)
        self.revise_feed(400, "labels", {"labels": dict.fromkeys(LABELS, "w" * 256)})
        self.call_origin(404, "GET", f"feeds/{FEED_ID}/revisions/{create_id('labels')}")
        self.call_origin(200, "DELETE", f"reservations/{create_id('second-0')}")
        feed = self.get_feed()
        self.assertEqual((feed["mbps"], feed["health"], len(feed["reservations"])), (2000, "ok", FEED_SIZE - 1))
        self.assertEqual(self.call_origin(200, "GET", "feeds")["feeds"], [feed])
        listed = [row for page in self.origin.read_pages("limit=1000&state=scheduled") for row in page]
        self.assertEqual(listed, sorted(feed["reservations"], key=lambda row: str(row["request_id"])))
        self.assertEqual(self.get_terms() | {"detour": 0}, terms | {"detour": 0})

        signal_nodes(self.cluster.list_nodes("a"), SIGKILL)
        self.run_command("carrier", "restore", backup_file, "--replace-data", "--domain", "a")
        start_processes(self.cluster.list_nodes("a"))
        self.cluster.find_leader("a")
        terms = self.get_terms()
        self.run_command("carrier", "resume", "--wait", 90, "--domain", "a")

        restored = self.get_feed()
        for name in ("mbps", "backup_mbps", "health", "net_micros", "left_behind"):
            self.assertEqual(restored[name], feed[name], name)
        self.assertEqual(*([row["request_id"] for row in version["reservations"]] for version in (restored, feed)))
        self.assertEqual(self.call_origin(200, "DELETE", f"feeds/{FEED_ID}")["reservations"], [])
        for domain_id in self.domains:
            self.wait_for_allocations(domain_id, 0)
        self.assertEqual(self.get_terms(), terms)
