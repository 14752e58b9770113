"""Requests that only a complete route search confirms, on the topologies in inputs/."""

import json
from pathlib import Path

from acceptance.case import ClusterTestCase
from acceptance.times import format_time
from acceptance.topology import Topology


def load_topology(name):
    document = json.loads((Path(__file__).parent / "inputs" / f"{name}.json").read_text())
    return Topology(document["domains"], document["links"], document["sites"])


class RouteSearchTestCase(ClusterTestCase):
    default_sites = ("stadium", "studio")

    def get_quote(self, **fields):
        return self.assert_status(
            self.origin.send_request("POST", "/v1/quotes", self.token, self.create_body(**fields)), 200
        )


class ManyNarrowLinksTest(RouteSearchTestCase):
    topology = load_topology("route-limit")

    def test_detour_follows_sixteen_narrow_links(self):
        expected_path = ["west-detour", "detour-east"]
        self.assertEqual(self.get_quote(mbps=6000)["path"], expected_path)
        self.assertEqual(self.assert_confirmed(mbps=6000)["path"], expected_path)


class PriceDetourTest(RouteSearchTestCase):
    topology = load_topology("price-detour")

    def test_detour_through_the_most_expensive_domain(self):
        self.assertEqual(self.get_quote(mbps=6000, max_price_micros=11_000_000)["total_micros"], 10_000_000)
        self.assertEqual(self.assert_confirmed(mbps=6000, max_price_micros=11_000_000)["total_micros"], 10_000_000)

    def test_limit_below_every_route(self):
        self.assert_refused("price", "west", mbps=6000, max_price_micros=9_999_999)


class NarrowBackupLinkTest(RouteSearchTestCase):
    topology = load_topology("protectable-narrow-link")

    def test_book_confirms_primary_and_backup(self):
        lines = ["request_id,source,destination,gbps,start,end,backup"]
        for index in range(8):
            start_s = self.start_s + 3600 * index
            lines.append(f"feed-{index},stadium,studio,6,{format_time(start_s)},{format_time(start_s + 3600)},yes")
        schedule_file = self.cluster.work_directory / "schedule.csv"
        schedule_file.write_text("\n".join(lines))
        for options in (["--dry-run"], []):
            result = self.cluster.run_command("book", schedule_file, "--customer", "jelvane", *options)
            self.assertEqual(result.returncode, 0, result.stdout)
        for index in range(8):
            feeds = [self.assert_call(200, "GET", f"feed-{index}{suffix}") for suffix in ("", ":backup")]
            self.assertCountEqual(
                [[hop["domain"] for hop in feed["hops"]] for feed in feeds],
                [["west", "north", "coast", "harbour", "east"], ["west", "inland", "valley", "south", "east"]],
            )
