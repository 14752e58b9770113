"""The trace of a setup names the carrier that has delayed it."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from acceptance.case import ClusterTestCase, create_request_id
from acceptance.cluster import pause_nodes
from acceptance.times import wait_until
from acceptance.topologies import create_topology
from acceptance.topology import create_domain, create_link

PAUSE_MS = 1200


class TraceTest(ClusterTestCase):
    # A single node keeps its leadership, and so its times, however slow the machine is.
    topology = create_topology(
        [create_domain(domain_id, 1, 1000, 1000) for domain_id in "atz"],
        [create_link("at", "a", "t", "a", 10_000), create_link("tz", "t", "z", "t", 10_000)],
    )
    default_sites = ("site-a", "site-z")

    def get_trace(self, request_id, customer="jelvane"):
        path = f"/v1/reservations/{request_id}/trace"
        return self.origin.send_request("GET", path, self.origin.customer_tokens[customer])

    def send_paused_setup(self):
        """Returns the request ID, or None if a stall of the machine has made the origin abandon the attempt."""
        request_id = create_request_id()
        with ThreadPoolExecutor() as executor, pause_nodes(self.cluster.list_nodes("t")):
            future = executor.submit(self.origin.call_until_final, "PUT", request_id, self.create_body(mbps=1))
            wait_until("the origin holds", lambda: self.origin.read_listing("holds") or future.done())
            time.sleep(PAUSE_MS / 1000)
        is_plain = future.result().status == 201 and self.get_trace(request_id).body["attempt_count"] == 1
        return request_id if is_plain else None

    def run_get_command(self, request_id, *options):
        result = self.cluster.run_command(
            "get", f"a/jelvane/{request_id}", "--customer", "jelvane", "--trace", *options
        )
        self.assertEqual(result.returncode, 0, result.stdout)
        return result.stdout

    def test_trace_names_a_paused_transit_carrier(self):
        self.assert_confirmed()
        request_id = wait_until("a setup outlasts the pause", self.send_paused_setup)

        # Each trace estimates the clocks anew, and a slow machine can spoil one.
        def poll_trace():
            trace = json.loads(self.run_get_command(request_id, "--json"))["trace"]
            durations_ms = {hop["domain"]: hop.get("duration_ms") for hop in trace["attempts"][0]["hops"]}
            return None not in durations_ms.values() and durations_ms["t"] >= 0.9 * PAUSE_MS and (trace, durations_ms)

        trace, durations_ms = wait_until("the trace shows the pause at t", poll_trace)
        (attempt,) = trace["attempts"]
        self.assertEqual((trace["finished"], attempt["type"], attempt["result"]), (True, "hold", "committed"))
        self.assertEqual((list(durations_ms), sum(durations_ms.values())), (["a", "t", "z"], attempt["duration_ms"]))
        self.assertLessEqual(trace["queue_ms"] + attempt["duration_ms"], trace["total_ms"])
        self.assert_problem(self.get_trace(request_id, "rival"), 404)

        with pause_nodes(self.cluster.list_nodes("t")):
            output = self.run_get_command(request_id)
        self.assertRegex(output, r"hold: committed +a \d+, t unknown, z unknown \(\d{4,} in the unknown hops\)")

        (origin_node,) = self.cluster.list_nodes("a")
        origin_node.kill_process()
        origin_node.start_process()
        self.cluster.wait_until_ready()
        self.assertIn("has no trace", self.run_get_command(request_id))
