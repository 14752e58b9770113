"""The syntax of requests, request IDs, tokens and HTTP."""

import itertools
import json
import socket
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone

from acceptance import flood
from acceptance.case import ClusterTestCase, create_request_id
from acceptance.cluster import pause_nodes
from acceptance.times import DAY_S, format_time, parse_time, wait_until
from acceptance.topologies import RULES

OPERATOR_LISTINGS = ("links", "holds", "allocations", "decisions", "charges", "credits")
MAX_BODY_BYTES = 64 * 1024


class RequestTest(ClusterTestCase):
    topology = RULES
    file_format = "yaml"
    default_sites = ("site-a", "site-c")

    def test_release_with_a_parameter_or_a_body_releases_nothing(self):
        reservation = self.assert_confirmed()
        path = f"/v1/reservations/{reservation['request_id']}"
        for query, body in (("?dry_run=true", None), ("", {"mbps": 500})):
            self.assert_problem(self.origin.send_request("DELETE", path + query, self.token, body), 400)
        self.assertEqual(self.assert_call(200, "GET", reservation["request_id"]), reservation)

    def test_allocations_are_filtered_by_link(self):
        self.assert_confirmed()
        self.assert_confirmed(source="second-a")
        expected = [line for line in self.origin.read_listing("allocations") if "second-a" in line["links"]]
        self.assertEqual(self.origin.read_listing("allocations?link=second-a"), expected)

    def test_request_id_syntax(self):
        for request_id in ("0", "A.b_c:d-9", "x" * 128):
            reservation = self.assert_call(201, "PUT", request_id, self.create_body())
            self.assertEqual(reservation["reservation_id"], f"a/jelvane/{request_id}")
            self.assertEqual(reservation["request_id"], request_id)
        self.assert_call(404, "GET", "a.B_C:D-9")
        for request_id in ("x" * 129, "-x", ".x", "_x", "a%20b", "a%2Fb", "caf%C3%A9", "a+b", "x%0A"):
            with self.subTest(request_id=request_id):
                self.assert_problem(self.origin.call_until_final("PUT", request_id, self.create_body()), 400)

    def test_percent_encoded_id_names_the_same_reservation(self):
        reservation = self.assert_call(201, "PUT", "match:1", self.create_body())
        response = self.origin.send_request("GET", "/v1/reservations/match%3A1", self.token)
        self.assertEqual(self.assert_status(response, 200), reservation)

    def test_invalid_requests_record_nothing(self):
        decisions = self.origin.read_listing("decisions")
        start, end = format_time(self.start_s), format_time(self.start_s + 3600)
        invalid_values = {
            "source": [None, "unknown", "", 1, "ab"],
            "destination": [None, "unknown", ["site-c"]],
            "mbps": [None, 0, -1, 1.5, "1000", True, 2**63, 2**64 + 1000, 1e30],
            "duration_s": [None, 0, -5, 0.5, "60", 2**63 - 1],
            "start": [start[:-1], start[:10], start[:-4] + "Z", start[:5] + "02-30T00:00:00Z", "", self.start_s],
            "end": [end],
            "path": [
                ["ab"],
                ["bc1", "ab"],
                ["ab", "x"],
                ["ab", "bc1", "cd"],
                ["ab", "bc1", "bc2", "bc1"],
                "ab",
                [1],
            ],
            "max_price_micros": [-1, 1.5, "9"],
            "diverse_from": ["unknown", 1],
            "extends": ["unknown"],
            "unknown_field": [1],
        }
        bodies = [self.create_body(**{name: value}) for name, values in invalid_values.items() for value in values]
        bodies += [self.create_body(duration_s=None, end=value) for value in (start, format_time(0), end[:-1])]
        text = json.dumps(self.create_body())
        bodies += ["", "{", "[]", "null", "{}", text + "x", text[:-1] + ', "mbps": 2}', "[" * 5000]
        for body in bodies:
            with self.subTest(body=str(body)[:200]):
                self.assert_rejected(body)
        self.assertEqual(self.origin.read_listing("decisions"), decisions)

    def test_rejected_id_stays_unused(self):
        self.assert_call(400, "PUT", "reused", self.create_body(mbps=0))
        self.assert_call(421, "PUT", "reused", self.create_body(source="site-b"))
        self.assert_call(201, "PUT", "reused", self.create_body())

    def test_body_size_limit_is_inclusive(self):
        text = json.dumps(self.create_body())
        self.assert_call(201, "PUT", create_request_id(), text.ljust(MAX_BODY_BYTES))
        self.assert_rejected(text.ljust(MAX_BODY_BYTES + 1), 413)
        self.assert_rejected(text.ljust(16 * MAX_BODY_BYTES), 413)

    def test_parameters_are_compared_as_parsed_values(self):
        body = self.create_body()
        reservation = self.assert_call(201, "PUT", "parsed", body)
        self.assertEqual((reservation["start"], reservation["end"]), (body["start"], format_time(self.start_s + 3600)))
        zones = [timezone(timedelta(minutes=minutes)) for minutes in (0, 345, -570, 14 * 60, 23 * 60 + 59)]
        spellings = [datetime.fromtimestamp(self.start_s, zone).isoformat() for zone in zones]
        spellings += [body["start"].lower(), *(body["start"][:-1] + end for end in ("-00:00", ".000Z", ".0000000000Z"))]
        equivalent_bodies = [
            json.dumps(body, sort_keys=True, indent=4),
            json.dumps(body).replace("site-a", "site\\u002da"),
            self.create_body(duration_s=None, end=reservation["end"]),
            *(body | {"start": spelling} for spelling in spellings),
        ]
        for equivalent_body in equivalent_bodies:
            with self.subTest(body=equivalent_body):
                self.assertEqual(self.assert_call(201, "PUT", "parsed", equivalent_body), reservation)

    def test_changed_parameters_get_422(self):
        changes = [
            {"mbps": 1001},
            {"duration_s": 3601},
            {"start": format_time(self.start_s + 1)},
            {"start": None},
            {"source": "second-a"},
            {"destination": "site-b"},
            {"path": ["ab", "bc1"]},
            {"max_price_micros": 10**12},
            {"max_price_micros": 0},
        ]
        for original in (self.assert_confirmed(), self.assert_refused("policy", "a", mbps=9001)):
            for change in changes:
                with self.subTest(outcome=original["outcome"], change=change):
                    body = self.create_body(**{"mbps": original["mbps"]} | change)
                    self.assert_problem(self.origin.call_until_final("PUT", original["request_id"], body), 422)
            self.assertEqual(self.assert_call(200, "GET", original["request_id"]), original)

    def test_concurrent_requests_with_one_id_have_one_winner(self):
        def send_variant(index):
            return self.origin.call_until_final("PUT", "concurrent", self.create_body(mbps=100 + index % 2)).status

        with ThreadPoolExecutor(20) as executor:
            statuses = list(executor.map(send_variant, range(20)))
        self.assertIn(statuses, ([201, 422] * 10, [422, 201] * 10))

    def test_id_is_looked_up_before_times_are_validated(self):
        start_s = time.time() - 895
        body = self.create_body(start=format_time(start_s), mbps=1)
        reservation = self.assert_call(201, "PUT", "old-start", body)
        time.sleep(max(0, start_s + 903 - time.time()))
        self.assert_rejected(body)
        self.assertEqual(self.assert_call(201, "PUT", "old-start", body), reservation)
        for start in ("2001-01-01T00:00:00Z", "2999-01-01T00:00:00Z"):
            self.assert_call(422, "PUT", "old-start", body | {"start": start})

    def test_start_may_be_two_years_ahead(self):
        self.assert_confirmed(start=format_time(time.time() + 730 * DAY_S - 60))
        self.assert_rejected(self.create_body(start=format_time(time.time() + 731 * DAY_S + 60)))

    def test_default_start_is_fixed_by_the_first_call(self):
        earliest_s = int(time.time()) - 1
        body = self.create_body(start=None, mbps=1)
        reservation = self.assert_call(201, "PUT", "now", body)
        self.assertTrue(earliest_s <= parse_time(reservation["start"]) <= time.time(), reservation)
        self.assertEqual(reservation["state"], "active")
        time.sleep(1.1)
        self.assertEqual(self.assert_call(201, "PUT", "now", body), reservation)

    def test_request_id_belongs_to_one_customer_at_one_origin(self):
        reservation = self.assert_call(201, "PUT", "shared", self.create_body())
        for method in ("GET", "DELETE"):
            self.assert_call(404, method, "shared", customer="rival")
            self.assert_problem(self.domains["c"].call_until_final(method, "shared"), 404)
        self.assert_call(400, "PUT", "extension", {"extends": "shared", "duration_s": 60}, customer="rival")
        other = self.assert_call(201, "PUT", "shared", self.create_body(mbps=7), customer="rival")
        self.assertEqual(self.origin.read_pages("", "rival"), [[other]])
        reverse_body = self.create_body(source="site-c", destination="site-a")
        self.assert_status(self.domains["c"].call_until_final("PUT", "shared", reverse_body), 201)
        self.assertEqual(self.assert_call(200, "GET", "shared"), reservation)

    def test_tokens_are_limited_to_their_domain_and_role(self):
        other = self.domains["b"]
        invalid_tokens = [None, "invalid", self.token[:-1], other.operator_token, other.customer_tokens["jelvane"]]
        calls = [
            ("PUT", "/v1/reservations/denied", self.create_body(), self.origin.operator_token),
            ("GET", "/v1/reservations/denied", None, self.origin.operator_token),
            ("DELETE", "/v1/reservations/denied", None, self.origin.operator_token),
            ("GET", "/v1/reservations", None, self.origin.operator_token),
            ("POST", "/v1/quotes", self.create_body(), self.origin.operator_token),
            ("PATCH", "/v1/domain/links/ab", {"capacity_mbps": 1}, self.token),
            *(("GET", f"/v1/domain/{name}", None, self.token) for name in OPERATOR_LISTINGS),
        ]
        for url in self.origin.urls:
            for method, path, body, forbidden_token in calls:
                with self.subTest(url=url, method=method, path=path):
                    self.assert_problem(self.origin.send_request(method, path, forbidden_token, body, url), 403)
                    for token in invalid_tokens:
                        self.assert_problem(self.origin.send_request(method, path, token, body, url), 401)
        self.assert_call(404, "GET", "denied")

    def test_directory_has_only_public_data(self):
        response = self.origin.send_request("GET", "/v1/directory", self.token)
        directory = self.assert_status(response, 200)
        self.assertEqual(directory["currency"], "EUR")
        for section, names in (("domains", ["id"]), ("links", ["id", "a", "b", "owner"]), ("sites", ["id", "domain"])):
            expected = [[entry[name] for name in names] for entry in getattr(RULES, section)]
            self.assertCountEqual([[entry[name] for name in names] for entry in directory[section]], expected)
        for private_text in ("capacity", "micros", "denied", "PRIVATE KEY"):
            self.assertNotIn(private_text, response.text)

    def run_curl(self, *arguments):
        command = ["curl", "--disable", "--silent", "--noproxy", "*", "--http2", "--cacert", self.origin.ca_file]
        command += ["--header", f"Authorization: Bearer {self.token}", *arguments]
        return subprocess.run(command, capture_output=True, text=True, timeout=120).stdout

    def test_http2_at_every_node(self):
        text = json.dumps(self.create_body(mbps=1))
        for index, url in enumerate(self.origin.urls):
            for body, expected_status in ((text, 201), (text.ljust(MAX_BODY_BYTES + 1), 413), ("{", 400)):
                output = self.run_curl(
                    *("--parallel", "--request", "PUT", "--data", body, "--output", "/dev/null"),
                    *("--write-out", "%{http_version} %{http_code}\n", f"{url}/v1/reservations/h2-{index}-[1-40]"),
                )
                self.assertEqual(output, f"2 {expected_status}\n" * 40)
            reservation = json.loads(self.run_curl(f"{url}/v1/reservations/h2-{index}-1"))
            self.assertEqual(reservation, self.assert_call(200, "GET", f"h2-{index}-1"))

    def test_cancelled_http2_streams_cancel_neither_setups_nor_the_connection(self):
        context = ssl.create_default_context(cafile=self.origin.ca_file)
        context.set_alpn_protocols(["h2"])
        address = flood.get_api_address(self.cluster.find_leader("a"))
        with context.wrap_socket(socket.create_connection(address, 30), server_hostname=address[0]) as connection:
            connection.sendall(flood.PREFACE)
            unused_ids = itertools.count(1, 2)
            # A cold origin may shed the end of a large burst, and a cancelled stream would not show that 429.
            for batch_size in [25] * 6 + [100]:
                stream_ids = list(itertools.islice(unused_ids, batch_size))
                with pause_nodes(self.cluster.list_nodes("c")):
                    self.cancel_setups(connection, stream_ids)
                for stream_id in stream_ids:
                    wait_until(
                        f"the setup of stream {stream_id} is confirmed",
                        lambda: self.origin.call_until_final("GET", f"cancelled-{stream_id}").body.get("outcome")
                        == "confirmed",
                    )

            # These setups reach their deadline and the 202 without a stream. The first four never wait in the queue,
            # and the origin may shed the others.
            stream_ids = list(itertools.islice(unused_ids, 100))
            with pause_nodes(self.cluster.list_nodes("c")):
                self.cancel_setups(connection, stream_ids[:4])
                self.cancel_setups(connection, stream_ids[4:])
                time.sleep(6)
                flood.exchange_ping(connection)
            for index, stream_id in enumerate(stream_ids):
                if index >= 4 and self.origin.call_until_final("GET", f"cancelled-{stream_id}").status == 404:
                    continue
                wait_until(
                    f"the setup of stream {stream_id} ends",
                    lambda: self.assert_call(200, "GET", f"cancelled-{stream_id}")["outcome"] != "pending",
                )

    def cancel_setups(self, connection, stream_ids):
        body = json.dumps(self.create_body(mbps=1)).encode()
        for stream_id in stream_ids:
            connection.sendall(flood.encode_put(stream_id, f"/v1/reservations/cancelled-{stream_id}", self.token, body))
        flood.exchange_ping(connection)
        connection.sendall(b"".join(map(flood.encode_cancellation, stream_ids)))
        flood.exchange_ping(connection)
