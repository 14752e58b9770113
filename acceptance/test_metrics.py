"""The authenticated metrics, and the archive's dashboard and alerts on a real Prometheus."""

import json
import re
import time

from acceptance.case import ClusterTestCase
from acceptance.cluster import pause_nodes
from acceptance.operator_calls import call_operator, declare_outage, withdraw_outage
from acceptance.prometheus import SHARE_DIRECTORY, Prometheus
from acceptance.times import DAY_S, HOUR_S, format_time, wait_until
from acceptance.topology import Topology, create_domain, create_link, create_site

PATH = "/v1/domain/metrics"


def is_positive(value):
    return 0 < value < float("inf")


def is_duration(value):
    return 0 < value <= 100


def matches_expected(actual, expected):
    """`expected` is a value, a predicate, or a dict of those for the keys that matter."""
    if isinstance(expected, dict):
        return all(key in actual and matches_expected(actual[key], value) for key, value in expected.items())
    return expected(actual) if callable(expected) else actual == expected


def evaluate_panel(prometheus, panel):
    """Returns the value of each series by its legend, as Grafana shows them for all domains."""
    values = {}
    for target in panel["targets"]:
        query = target["expr"].replace("$domain", ".+").replace("$__rate_interval", "1h")
        for labels, value in prometheus.evaluate_query(query):
            legend = re.sub(r"{{(\w+)}}", lambda match: labels.get(match[1], ""), target["legendFormat"]).strip()
            assert legend not in values, f"panel={panel['title']} has two series with legend={legend}"
            values[legend] = value
    return values


def list_active_alerts(prometheus):
    """Includes the pending ones. The free space of the machine decides about BwbrokerDiskFilling."""
    return {
        (rule["name"].removeprefix("Bwbroker"), alert["labels"].get("link"))
        for rule in prometheus.list_rules()
        for alert in rule["alerts"]
        if rule["name"] != "BwbrokerDiskFilling"
    }


class MetricsTest(ClusterTestCase):
    topology = Topology(
        [create_domain("a", 3, 11, 1000), create_domain("b", 1, 13, 1000)],
        [create_link("north", "a", "b", "a", 40_000), create_link("south", "a", "b", "a", 40_000)],
        [create_site("stadium", "a", 10_000), create_site("arena", "a", 10_000), create_site("studio", "b")],
    )
    default_sites = ("stadium", "studio")

    def create_token(self, role):
        return self.assert_status(call_operator(self.origin, "POST", "tokens", {"role": role}), 201)["token"]

    def wait_for_values(self, read_values, expected):
        try:
            wait_until("the values match", lambda: matches_expected(read_values(), expected), interval_s=0.3)
        except TimeoutError:
            actual = read_values()
            self.fail({key: actual.get(key) for key in expected if not matches_expected(actual, {key: expected[key]})})

    def test_every_node_answers_only_operators_and_needs_no_leader(self):
        viewer_token, backup_token = self.create_token("viewer"), self.create_token("backup")
        for url in self.origin.urls:
            # A node shows its own state, and a follower that has just started may still lack the configuration.
            line = 'bwbroker_link_capacity_mbps{link="stadium"} 10000'
            wait_until(line, lambda: line in self.origin.send_request("GET", PATH, viewer_token, url=url).text)
            for token, expected_status in ((None, 401), ("unknown", 401), (self.token, 403), (backup_token, 403)):
                self.assert_problem(self.origin.send_request("GET", PATH, token, url=url), expected_status)
            for token in (None, viewer_token):
                text = self.origin.send_request("GET", "/metrics", token, url=url).text
                self.assertIn("bwbroker_is_leader", text)
                self.assertNotRegex(text, "link|mbps|outage|feeds|stadium|jelvane")

        follower = self.cluster.list_followers("a")[0]
        with pause_nodes([node for node in self.cluster.list_nodes("a") if node is not follower]):
            wait_until("the follower has no leader", lambda: follower.get_status().get("leader", "") is None)
            text = self.origin.send_request("GET", PATH, self.origin.operator_token, url=follower.url).text
        self.assertIn("bwbroker_has_leader 0", text)
        self.assertIn('bwbroker_link_load_mbps{link="stadium"}', text)

    def test_prometheus_evaluates_dashboard_and_alerts(self):
        self.cluster.wait_until_ready()
        prometheus = Prometheus(self.cluster, "a", self.create_token("viewer"))
        panels = json.loads((SHARE_DIRECTORY / "dashboard.json").read_text())["panels"]
        instances = [url.removeprefix("https://") for url in self.origin.urls]

        def read_values():
            values = {panel["title"]: evaluate_panel(prometheus, panel) for panel in panels}
            return values | {"alerts": list_active_alerts(prometheus)}

        # A rate needs a sample of each node from before the load.
        self.wait_for_values(
            read_values,
            {
                "Nodes and leaders": {"a nodes": 3, "a leaders": 1},
                "Impaired feeds": {"a active": 0, "a scheduled": 0},
                "alerts": {("BackupOld", None)},
            },
        )

        now_s = time.time()
        self.assert_status(call_operator(self.origin, "PUT", "last-backup", {"time": format_time(now_s - 60)}), 200)
        self.assert_confirmed(mbps=6000, start=None, path=["north"])
        self.assert_confirmed(mbps=9500, path=["north"])
        self.assert_confirmed(mbps=500, offset_s=HOUR_S, path=["north"])
        self.assert_refused("capacity", "a", "stadium", mbps=600)
        primary = self.assert_confirmed(source="arena", mbps=2000, offset_s=2 * HOUR_S, path=["north"])
        self.assert_confirmed(source="arena", mbps=2000, offset_s=2 * HOUR_S, diverse_from=primary["request_id"])
        backup_start_s = self.start_s + 2 * HOUR_S
        outages = {
            "cut": declare_outage(self.cluster, "cut", "stadium", now_s, self.start_s + DAY_S)[0],
            "works": declare_outage(self.cluster, "works", "south", backup_start_s, backup_start_s + HOUR_S)[0],
        }

        expected = {
            "Impaired feeds": {"a active": 1, "a scheduled": 2},
            "Unprotected feeds": {"a active": 0, "a scheduled": 1},
            "Outages": {"a active": 1, "a scheduled": 1},
            "Link load": {"a stadium": 0.6, "a arena": 0, "a north": 0.15, "a south": 0},
            "Peak link load from now on": {"a stadium": 0.95, "a arena": 0.4, "a north": 0.2375},
            "Links down": lambda values: values == {"a stadium": 1},
            "Setups": {"a confirmed": is_positive, "a refused capacity": is_positive},
            "Setup duration": {"a p50": is_duration, "a p99": is_duration},
            "Responses": {"a 200": is_positive},
            "Live reservations, of their limit": dict.fromkeys(instances, lambda value: 0 < value < 0.01),
            "Disk space": {f"{name} {kind}": is_positive for name in instances for kind in ("free", "reserve")},
            "Age of the oldest hold": {"a": lambda value: 0 <= value < 30},
            "Nodes and leaders": {"a nodes": 3, "a leaders": 1},
            "Neighbours connected": {"a b": 1},
            "Age of the last backup": {"a": lambda value: 60 <= value < HOUR_S},
            "Replication lag, in log offsets": dict.fromkeys(instances, lambda value: 0 <= value < 10_000),
            "Processors used": dict.fromkeys(instances, is_positive),
            "Resident memory": dict.fromkeys(instances, is_positive),
            "alerts": {
                ("LinkDown", "stadium"),
                ("LinkNearlyFull", "stadium"),
                ("ActiveFeedsImpaired", None),
                ("ScheduledFeedsImpaired", None),
            },
        }
        self.assertEqual(expected.keys(), read_values().keys())
        self.wait_for_values(read_values, expected)
        rule_count = (SHARE_DIRECTORY / "alerts.yml").read_text().count("- alert:")
        self.assertEqual([rule["health"] for rule in prometheus.list_rules()], ["ok"] * rule_count)
        self.assertEqual(prometheus.get_data("label/domain/values", {"match[]": 'up{job="bwbroker"}'}), ["a"])

        for outage_id, outage in outages.items():
            withdraw_outage(self.cluster, outage_id, outage)
        self.wait_for_values(
            read_values,
            {
                "Impaired feeds": {"a active": 0, "a scheduled": 0},
                "Outages": {"a active": 0, "a scheduled": 0},
                "Links down": lambda values: not values,
                "alerts": {("LinkNearlyFull", "stadium")},
            },
        )
