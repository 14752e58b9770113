"""`bwbroker gateway`: one endpoint for all of a customer's origins."""

import csv
import itertools
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from acceptance.case import ClusterTestCase, FaultTestCase, create_request_id
from acceptance.cluster import pause_nodes
from acceptance.gateway import Gateway, Receiver
from acceptance.operator_calls import call_operator, read_events
from acceptance.programs import download_jar, generate_client, prepare_python, run_program
from acceptance.times import format_time, wait_until
from acceptance.topology import Topology, create_domain, create_link, create_site
from acceptance.workload import Workload

EXAMPLE = Path(__file__).parent.parent / "examples/generated-clients/book_match.py"
VERIFIER = Path(__file__).parent / "inputs/VerifyWebhooks.java"


def create_topology(node_count, capacity_mbps):
    return Topology(
        [
            create_domain("a", node_count, 11, 1000),
            create_domain("b", node_count, 13, 700),
            create_domain("t", 1, 7, 9),
        ],
        [create_link("at", "a", "t", "a", capacity_mbps), create_link("bt", "b", "t", "b", capacity_mbps)],
        [create_site(f"site-{domain_id}", domain_id) for domain_id in "abt"],
    )


def list_origin_events(events, origin_id):
    """Returns those of `origin_id` without the gateway's fields."""
    own_events = [event for event in events if event["origin"] == origin_id]
    return [{name: event[name] for name in event if name not in ("origin", "labels")} for event in own_events]


class GatewayTestCase(ClusterTestCase):
    topology = create_topology(1, 10**6)
    default_sites = ("site-a", "site-t")
    _port_indexes = itertools.count(1)

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.gateway = Gateway(cls.cluster)

    def setUp(self):
        super().setUp()
        self.gateway.wait_for_origins()

    def tearDown(self):
        """The audit needs no record of the calls."""
        result = self.cluster.run_command("audit")
        self.assertEqual(result.returncode, 0, result.stdout)

    def assert_answer(self, expected_status, method, path, body=None, gateway=None):
        def poll_response():
            response = (gateway or self.gateway).send_request(method, path, body)
            return None if response.status == 202 else response

        return self.assert_status(wait_until(f"a final answer to {method} {path}", poll_response), expected_status)

    def book_feed(self, origin_id, request_id=None, **fields):
        body = self.create_body(source=f"site-{origin_id}", **fields)
        return self.assert_answer(201, "PUT", f"reservations/{request_id or create_request_id()}", body)["request_id"]

    def start_gateway_without_files(self, *silent_ids):
        gateway = Gateway(self.cluster, next(self._port_indexes), create_request_id())
        self.addCleanup(gateway.kill_process)
        gateway.wait_for_origins(*silent_ids)
        return gateway


class RoutingTest(GatewayTestCase):
    def test_each_call_reaches_its_origin(self):
        feed_ids = {origin_id: self.book_feed(origin_id) for origin_id in "ab"}
        for (origin_id, feed_id), gateway in zip(feed_ids.items(), (self.gateway, self.start_gateway_without_files())):
            member = {"request_id": f"{feed_id}-member", "replaces": f"{feed_id}-extra", "mbps": 5}
            for status, method, path, body in (
                (200, "POST", "quotes", {"extends": feed_id, "duration_s": 60}),
                (201, "PUT", f"reservations/{feed_id}-extra", {"extends": feed_id, "duration_s": 60}),
                (201, "PUT", f"groups/{feed_id}", {"reservations": [member]}),
                (200, "GET", f"groups/{feed_id}", None),
                (200, "POST", f"feeds/{feed_id}/quotes", {"mbps": 7}),
                (201, "PUT", f"feeds/{feed_id}/revisions/r", {"mbps": 7}),
                (200, "GET", f"feeds/{feed_id}/revisions/r", None),
                (201, "PUT", f"groups/{feed_id}-2", {"revisions": [{"feed_id": feed_id, "mbps": 9}]}),
                (200, "GET", f"feeds/{feed_id}/refund", None),
                (200, "GET", f"reservations/{feed_id}/trace", None),
                (200, "DELETE", f"feeds/{feed_id}", None),
            ):
                self.assert_answer(status, method, path, body, gateway)
            origin = self.domains[origin_id]
            for path in (f"feeds/{feed_id}", f"reservations/{feed_id}-member", "directory"):
                expected = origin.send_request("GET", f"/v1/{path}", origin.customer_tokens["jelvane"])
                self.assertEqual(self.assert_answer(200, "GET", path, gateway=gateway), expected.body)

    def test_id_is_not_booked_at_a_second_origin(self):
        request_id = self.book_feed("a")
        for gateway in (self.gateway, self.start_gateway_without_files()):
            self.assert_answer(422, "PUT", f"reservations/{request_id}", self.create_body(source="site-b"), gateway)
            self.assert_answer(201, "PUT", f"reservations/{request_id}", self.create_body(), gateway)

        racing_id = create_request_id()
        with ThreadPoolExecutor() as executor:
            bodies = [self.create_body(source=site) for site in ("site-a", "site-b")]
            responses = executor.map(
                lambda body: self.gateway.send_request("PUT", f"reservations/{racing_id}", body), bodies
            )
        self.assertEqual(sum(response.status == 422 for response in responses), 1)

    def test_retry_stays_at_the_former_domain_of_its_site(self):
        def edit_site(domain_id, method, body=None):
            self.assertLess(call_operator(self.domains[domain_id], method, "sites/truck", body).status, 300)

        def has_truck(domain, expected_owners):
            sites = domain.send_request("GET", "/v1/directory", domain.operator_token).body["sites"]
            return [site["domain"] for site in sites if site["id"] == "truck"] == expected_owners

        def wait_for_directories(*owner_ids):
            wait_until("all know the site", lambda: all(has_truck(d, list(owner_ids)) for d in self.domains.values()))

        body, request_id = self.create_body(source="truck"), create_request_id()
        edit_site("a", "PUT", {"capacity_mbps": 5000})
        wait_for_directories("a")
        self.assert_answer(201, "PUT", f"reservations/{request_id}", body)
        self.assert_answer(200, "DELETE", f"reservations/{request_id}")
        edit_site("a", "DELETE")
        wait_for_directories()
        edit_site("b", "PUT", {"capacity_mbps": 5000})
        wait_for_directories("b")

        for gateway in (self.gateway, self.start_gateway_without_files()):
            new = self.assert_answer(201, "PUT", f"reservations/{create_request_id()}", body, gateway)
            retried = self.assert_answer(201, "PUT", f"reservations/{request_id}", body, gateway)
            self.assertEqual([document["hops"][0]["domain"] for document in (new, retried)], ["b", "a"])

        with pause_nodes(self.cluster.list_nodes("a")):
            gateway = self.start_gateway_without_files("a")
            self.assert_problem(
                gateway.client.send_once("PUT", f"/v1/reservations/{request_id}", gateway.token, body), 503
            )
        self.assert_status(self.domains["b"].call_until_final("GET", request_id), 404)

    def test_id_of_two_origins_needs_the_header_also_while_one_is_silent(self):
        request_id = create_request_id()
        for origin_id in "ab":
            body = self.create_body(source=f"site-{origin_id}")
            self.assert_status(self.domains[origin_id].call_until_final("PUT", request_id, body), 201)
        extension = {"extends": request_id, "duration_s": 60}

        with pause_nodes(self.cluster.list_nodes("b")):
            gateway = self.start_gateway_without_files("b")
            problem = self.assert_answer(400, "PUT", f"reservations/{request_id}-extra", extension, gateway)
            self.assertIn("origins a, b", problem["detail"])
        gateway.client.headers["Broker-Origin"] = "b"
        extended = self.assert_answer(201, "PUT", f"reservations/{request_id}-extra", extension, gateway)
        self.assertEqual(extended["source"], "site-b")

    def test_silent_carrier_affects_only_its_own_feeds(self):
        label = create_request_id()
        own_id, silent_id = (self.book_feed(origin_id, labels={"match": label}) for origin_id in "ab")
        with pause_nodes(self.cluster.list_nodes("b")):
            for gateway in (self.gateway, self.start_gateway_without_files("b")):
                extension = {"extends": own_id, "duration_s": 60}
                self.assert_answer(201, "PUT", f"reservations/{create_request_id()}", extension, gateway)
                for path in (f"feeds?label=match:{label}", "statement", "events"):

                    def poll_page():
                        page = self.assert_answer(200, "GET", path, gateway=gateway)
                        self.assertIn("b", page["missing_origins"])
                        return page if page["missing_origins"] == ["b"] else None

                    page = wait_until(f"the other origins answer {path}", poll_page)
                    if "feeds" in page:
                        self.assertEqual([feed["feed_id"] for feed in page["feeds"]], [own_id])
                response = gateway.client.send_once("DELETE", f"/v1/feeds/{create_request_id()}", gateway.token)
                self.assert_problem(response, 503)
        self.assertEqual(self.assert_answer(200, "GET", f"feeds/{silent_id}", gateway=gateway)["state"], "scheduled")

    def test_bad_input_gets_a_problem(self):
        secret = Receiver(self.cluster).secret
        for status, cause, method, path, body in (
            (400, "nowhere", "PUT", "reservations/x", self.create_body(source="nowhere")),
            (400, "colour", "PUT", "reservations/x", self.create_body(colour=1)),
            (400, "extends", "PUT", "reservations/x", {"extends": "unknown", "duration_s": 60}),
            (400, "JSON", "PUT", "reservations/x", "{"),
            (400, "must match", "GET", "reservations/a%3Fb", None),
            (400, "must match", "DELETE", "feeds/a;b", None),
            (413, "exceeds", "PUT", "reservations/x", " " * (256 * 1024 + 1)),
            (404, "unknown", "GET", "reservations/unknown", None),
            (404, "unknown", "GET", "groups/unknown", None),
            (404, "customer", "GET", "domain/charges", None),
            (405, "PUT", "POST", "groups/g", None),
            (400, "limit", "GET", "feeds?limit=0", None),
            (400, "repeated", "GET", "feeds?limit=1&limit=2", None),
            (400, "colour", "GET", "feeds?colour=1", None),
            (414, "4096", "GET", "feeds?label=match:" + "m" * 20_000, None),
            (400, "after", "GET", "events?after=7", None),
            (400, "from", "GET", "statement?from=soon", None),
            (400, "secret", "PUT", "subscriptions/s", {"url": "https://127.0.0.1/", "secret": "short"}),
            (400, "http or https", "PUT", "subscriptions/s", {"url": "file:///tmp/x", "secret": secret}),
        ):
            with self.subTest(path=path, cause=cause):
                response = self.gateway.send_request(method, path, body)
                self.assert_problem(response, status)
                self.assertIn(cause, response.body["detail"])

    def test_warm_up_books_nothing(self):
        _, cursor = self.gateway.read_events()
        gateway = Gateway(self.cluster, next(self._port_indexes), create_request_id(), warm_up_s=5)
        self.addCleanup(gateway.kill_process)

        self.assertNotIn("warm-up", gateway.log_file.read_text())
        events, _ = gateway.read_events(cursor)
        self.assertEqual([event for event in events if event["type"] in ("confirmed", "refused")], [])

    def test_only_its_own_tokens_are_valid(self):
        def get_status(token):
            return self.gateway.client.send_request("GET", "/v1/directory", token).status

        self.assertEqual([get_status(token) for token in (None, "wrong", self.token)], [401] * 3)
        self.assertEqual(self.gateway.token_file.stat().st_mode & 0o77, 0)
        for text, expected_status in ((f"{self.gateway.token}\r\n\r\nsecond\r\n", 200), (self.gateway.token, 401)):
            self.gateway.token_file.write_text(text)
            wait_until("the token file is read again", lambda: get_status("second") == expected_status)

    def test_console_has_only_the_view_of_the_customer(self):
        client = self.gateway.client
        url = self.assert_answer(200, "GET", "console-link")["url"]
        self.assertIn("<script", client.send_request("GET", "/", None).text)
        self.assert_status(client.send_request("POST", "/api/context", self.gateway.token, {}), 401)
        key = url.removeprefix(f"{self.gateway.url}/#key=")
        session_token = self.assert_status(client.send_request("POST", "/api/session", key), 200)["token"]
        self.assert_status(client.send_request("POST", "/api/session", key), 401)
        context = self.assert_status(client.send_request("POST", "/api/context", session_token, {}), 200)
        self.assertEqual((context["origins"], context["operator_domains"]), (["a", "b", "t"], []))

        self.gateway.token_file.write_text(f"{self.gateway.token}\nleaver")
        wait_until("the token is valid", lambda: client.send_request("GET", "/v1/directory", "leaver").status == 200)
        self.gateway.token_file.write_text(self.gateway.token)
        wait_until(
            "the session ends", lambda: client.send_request("POST", "/api/context", session_token, {}).status == 401
        )


class MergingTest(GatewayTestCase):
    def test_listing_has_each_feed_once_and_in_order(self):
        label = create_request_id()
        expected = sorted((f"{label}-{index:02}", "aab"[index % 3]) for index in range(14))
        for feed_id, origin_id in expected:
            self.book_feed(origin_id, feed_id, labels={"match": label})
        body = self.create_body(source="site-b", labels={"match": label})
        self.assert_status(self.domains["b"].call_until_final("PUT", expected[3][0], body), 201)
        expected.insert(4, (expected[3][0], "b"))

        for limit, (name, id_name) in itertools.product(
            (2, 4, 1000), (("feeds", "feed_id"), ("reservations", "request_id"))
        ):
            pages = self.gateway.client.read_pages(f"label=match:{label}&limit={limit}", name=name)
            self.assertEqual([(element[id_name], element["origin"]) for page in pages for element in page], expected)
            self.assertLessEqual(max(map(len, pages)), limit)

    def test_events_have_labels_and_a_cursor_that_any_gateway_accepts(self):
        _, cursor = self.gateway.read_events()
        with ThreadPoolExecutor() as executor:
            poll = executor.submit(self.assert_answer, 200, "GET", f"events?after={cursor}&wait_s=25")
            first_id = self.book_feed("b", labels={"order": "1"})
            self.assertEqual([event["request_id"] for event in poll.result()["events"]], [first_id])
        self.assert_answer(201, "PUT", f"reservations/{first_id}-extra", {"extends": first_id, "duration_s": 60})
        self.assert_answer(
            409, "PUT", f"reservations/{first_id}-big", self.create_body(mbps=10**7, labels={"order": "2"})
        )

        events, _ = self.start_gateway_without_files().read_events(cursor)
        self.assertCountEqual(
            [(event["origin"], event["type"], event["labels"]["order"]) for event in events],
            [("b", "confirmed", "1"), ("b", "confirmed", "1"), ("a", "refused", "2")],
        )
        all_events, _ = self.gateway.read_events()
        for origin_id, origin in self.domains.items():
            self.assertEqual(list_origin_events(all_events, origin_id), read_events(origin, "jelvane"))

    def test_statement_equals_that_of_the_command(self):
        label = create_request_id()
        feed_ids = [self.book_feed(origin_id, labels={"match": label}) for origin_id in "ab"]
        self.assert_answer(200, "DELETE", f"feeds/{feed_ids[0]}")

        statement = self.assert_answer(200, "GET", f"statement?label=match:{label}&itemized=true")
        output = self.cluster.run_command("statement", "--customer", "jelvane", "--label", f"match:{label}").stdout
        names = ("charge_count", "charge_micros", "credit_count", "credit_micros", "net_micros")
        self.assertEqual(
            [
                [line["group"], *(str(line[name]) for name in names)]
                for line in [*statement["lines"], statement["total"]]
            ],
            [row[:6] for row in csv.reader(output.splitlines()[1:])],
        )
        self.assertEqual([line["group"] for line in statement["lines"]], ["a", "b", "t"])
        self.assertEqual(len(statement["entries"]), 6)

    def test_webhooks_are_signed_and_a_stalled_receiver_delays_only_itself(self):
        # A subscription starts at the last events that the gateway has seen.
        _, cursor = self.gateway.read_events()
        healthy, stalled, failing = receivers = [Receiver(self.cluster) for _ in range(3)]
        stalled.resumed.clear()
        failing.status = 500
        for index, receiver in enumerate(receivers):
            document = self.assert_answer(
                200, "PUT", f"subscriptions/s{index}", receiver.subscription | {"after": cursor}
            )
            self.assertNotIn("secret", document)
        request_ids = [self.book_feed("a", labels={"note": 'é "x"'}) for _ in range(3)]

        def wait_for_events(receiver):
            wait_until("all events are delivered", lambda: len(receiver.list_accepted_events()) == len(request_ids))
            self.assertEqual([event["request_id"] for event in receiver.list_accepted_events()], request_ids)

        wait_for_events(healthy)
        wait_until(
            "the failure is shown",
            lambda: "500" in self.assert_answer(200, "GET", "subscriptions/s2").get("failure", ""),
        )
        wait_until("a retry", lambda: len(failing.deliveries) > 1)
        self.assertEqual(len({delivery.headers["webhook-id"] for delivery in failing.deliveries}), 1)
        stalled.resumed.set()
        failing.status = 204
        for index, receiver in enumerate(receivers):
            wait_for_events(receiver)
            self.assert_answer(200, "DELETE", f"subscriptions/s{index}")
        self.assertEqual(self.assert_answer(200, "GET", "subscriptions"), {"subscriptions": []})

        names = ("webhook-id", "webhook-timestamp", "webhook-signature")
        webhooks = [[*map(delivery.headers.get, names), delivery.text] for delivery in healthy.deliveries]
        forged = [*webhooks[0][:3], webhooks[1][3]]
        jar = download_jar("com.standardwebhooks:standardwebhooks:1.1.1", self.cluster.work_directory)
        arguments = (healthy.secret, *itertools.chain(*webhooks, forged))
        verdicts = run_program("env", "LC_ALL=C.UTF-8", "java", "-cp", jar, VERIFIER, *arguments).split()
        self.assertEqual(verdicts, ["valid"] * len(webhooks) + ["invalid"])


class GeneratedGatewayClientTest(GatewayTestCase):
    def test_clients_of_both_documents_book_a_match_at_two_origins(self):
        python = prepare_python(self.cluster.work_directory / "environment")
        for name, server in (("broker", self.origin), ("gateway", self.gateway.client)):
            document = server.send_request("GET", "/v1/openapi.yaml", None).text
            directory = generate_client(document, "python", self.cluster.work_directory / f"{name}-client")
            variables = dict(GATEWAY_URL=self.gateway.url, TOKEN=self.gateway.token, CA_FILE=self.gateway.ca_file)
            arguments = (name, "site-t", format_time(self.start_s), "site-a", "site-b")
            assignments = [f"{key}={value}" for key, value in (variables | {"PYTHONPATH": directory}).items()]
            lines = run_program("env", *assignments, python, EXAMPLE, *arguments).splitlines()
            self.assertEqual(lines, [f"{name}-site-{origin_id} 3000 released" for origin_id in "ab"])


class GatewayWorkload(Workload):
    """Sends each call to one of two gateways at random."""

    def connect(self, first, second):
        self._clients = {name: first.create_client(name, second.url) for name in self._cluster.domains}

    def _create_request(self, generator):
        request_id = super()._create_request(generator)
        origin, body = self.requests[request_id]
        self.requests[request_id] = (self._clients[origin.id], body)
        return request_id


class GatewayFaultTest(FaultTestCase):
    topology = create_topology(3, 30_000)
    workload_class = GatewayWorkload

    def test_promises_hold_and_no_event_is_lost(self):
        gateways = [Gateway(self.cluster, index) for index in range(2)]
        receiver = Receiver(self.cluster)
        self.assertEqual(gateways[1].send_request("PUT", "subscriptions/s", receiver.subscription).status, 200)
        self.workload.connect(*gateways)
        with self.run_workload():
            for gateway, origin_id in zip(gateways, "ab"):
                leader = self.cluster.find_leader(origin_id)
                leader.kill_process()
                self.workload.wait_for_confirmations(5, origin_id)
                gateway.kill_process()
                self.workload.wait_for_confirmations(5)
                receiver.status, delivery_count = 0, len(receiver.deliveries)
                wait_until("the other gateway delivers", lambda: len(receiver.deliveries) > delivery_count)
                receiver.status = 204
                gateway.start_process()
                leader.start_process()
                self.cluster.wait_until_ready()
            for gateway in gateways:
                gateway.kill_process()
            for gateway in gateways:
                gateway.start_process()
            self.workload.wait_for_confirmations()

        expected = {origin_id: read_events(origin, "jelvane") for origin_id, origin in self.cluster.domains.items()}
        event_count = sum(map(len, expected.values()))
        wait_until("all events are delivered", lambda: len(receiver.list_accepted_events()) >= event_count)
        for origin_id, events in expected.items():
            self.assertEqual(list_origin_events(receiver.list_accepted_events(), origin_id), events)

        for gateway in gateways:
            gateway.kill_process()
        shutil.rmtree(gateways[0].state_directory)
        gateways[0].start_process()
        for request_id, (origin, body) in list(self.workload.requests.items())[:20]:
            retried = gateways[0].create_client(origin.id).call_until_final("PUT", request_id, body)
            self.assertEqual(retried.body, self.cluster.domains[origin.id].call_until_final("GET", request_id).body)
        result = self.cluster.run_command("audit")
        self.assertEqual(result.returncode, 0, result.stdout)
