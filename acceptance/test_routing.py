"""Route choice, crankback and diverse paths."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from acceptance.case import ClusterTestCase
from acceptance.cluster import pause_nodes
from acceptance.times import wait_until
from acceptance.topologies import MESH, TRANSIT_IDS

LONG_PATH = ["west-long1", "long1-long2", "long2-east"]


def create_path(transit_id):
    return [f"west-{transit_id}", f"{transit_id}-east"]


class RoutingTest(ClusterTestCase):
    topology = MESH
    default_sites = ("site-west", "site-east")

    def fill_routes(self, transit_ids):
        for transit_id in transit_ids:
            self.assertEqual(self.assert_confirmed(path=create_path(transit_id))["path"], create_path(transit_id))

    def test_load_spreads_over_equal_routes(self):
        # Congestion reports of other tests may bias the choice for a few seconds, so this uses the other direction.
        def book_transit():
            return self.assert_confirmed(source="site-east", destination="site-west", mbps=1)["hops"][1]["domain"]

        priced_ids = set()

        def has_used_every_route():
            priced_ids.add(book_transit())
            return len(priced_ids) == len(TRANSIT_IDS)

        wait_until("the origin knows the price of every route", has_used_every_route, interval_s=0.2)
        route_counts = Counter(book_transit() for _ in range(270))
        self.assertCountEqual(route_counts, TRANSIT_IDS)
        self.assertLess(max(route_counts.values()), 70, route_counts)

    def test_crankback_reaches_the_tenth_route(self):
        self.fill_routes(TRANSIT_IDS)
        reservation = self.assert_confirmed()
        self.assertEqual(reservation["path"], LONG_PATH)
        decisions = self.list_records("east", "decisions", reservation)
        # The first refusal names all nine full links.
        self.assertEqual([decision["decision"] for decision in decisions], ["refuse", "admit"])
        self.assertEqual(len({decision["attempt"] for decision in decisions}), 2)

        refused = self.assert_refused("capacity", "long2", "long1-long2", mbps=1)
        hops = [(hop["domain"], hop["decision"]) for hop in refused["hops"]]
        self.assertEqual(hops, [("west", "admit"), ("long1", "admit"), ("long2", "refuse")])
        self.assertEqual(refused["path"], LONG_PATH)

    def test_shortest_free_route_is_preferred(self):
        self.fill_routes(TRANSIT_IDS[1:])
        self.assertEqual(self.assert_confirmed()["path"], create_path(TRANSIT_IDS[0]))

    def test_given_path_is_not_rerouted(self):
        self.fill_routes(["t3"])
        self.assert_refused("capacity", "east", "t3-east", path=create_path("t3"))

    def test_race_fills_every_route(self):
        with ThreadPoolExecutor(60) as executor:
            responses = list(executor.map(lambda _: self.send_setup(mbps=500), range(60)))
        self.assertEqual(Counter(response.status for response in responses), {201: 20, 409: 40})

    def test_unconnected_destination(self):
        self.assert_refused("no_route", "west", destination="site-isolated")

    def test_diverse_path_avoids_links_and_transit_domains(self):
        primary = self.assert_confirmed(mbps=1, path=create_path("t0"))
        self.fill_routes(TRANSIT_IDS[1:])
        self.assertEqual(self.assert_confirmed(diverse_from=primary["request_id"])["path"], LONG_PATH)
        self.assert_refused("capacity", "long2", "long1-long2", mbps=1, diverse_from=primary["request_id"])
        response = self.send_setup(mbps=1, diverse_from=primary["request_id"], path=create_path("t0"))
        self.assertIn(response.status, (400, 409))

    def test_unreachable_transit_domains_are_avoided(self):
        with pause_nodes(self.cluster.list_nodes(*TRANSIT_IDS[1:])):
            self.assert_refused("unreachable", "t1", path=create_path("t1"))
            self.assertEqual(self.assert_confirmed()["path"], create_path("t0"))
        self.cluster.wait_until_ready()
        for transit_id in TRANSIT_IDS:
            self.assert_confirmed(offset_s=3600, path=create_path(transit_id))
