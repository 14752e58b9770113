"""Tokens have roles and an expiry, and a site can name its customers."""

import re
import time
from pathlib import Path

from acceptance.case import ClusterTestCase, create_request_id
from acceptance.cluster import run_command
from acceptance.operator_calls import call_operator
from acceptance.times import format_time, parse_time, wait_until
from acceptance.topology import Topology, create_domain, create_link, create_site

READING_POSTS = {"/v1/quotes", "/v1/feeds/{feed_id}/quotes", "/v1/transit-lookups"}
BACKUP_CALLS = {("GET", "/v1/domain/backup"), ("PUT", "/v1/domain/last-backup")}


def list_operations(document):
    """Returns the method, path and tag of each operation that needs a token."""
    operations = []
    for path, text in re.findall(r"(?m)^  (/\S+):\n((?:    .*\n|\n)+)", document):
        for method, operation in re.findall(r"(?m)^    (get|put|post|patch|delete):\n((?:      .*\n|\n)+)", text):
            if "security: []" not in operation:
                operations.append((method.upper(), path, re.search(r"tags: \[(\w+)]", operation)[1]))
    return operations


class AccessTestCase(ClusterTestCase):
    topology = Topology(
        [create_domain("a", 3, 11, 1000), create_domain("b", 1, 13, 1000)],
        [create_link("ab", "a", "b", "a", 10_000)],
        [create_site("stadium", "a"), create_site("studio", "b"), create_site("own", "b") | {"customers": ["rival"]}],
    )
    default_sites = ("stadium", "studio")

    def run_carrier(self, *arguments, domain_id="a", expected_code=0):
        result = self.cluster.run_command("carrier", *arguments, "--domain", domain_id)
        self.assertEqual(result.returncode, expected_code, result.stdout)
        return result.stdout


class TokenRoleTest(AccessTestCase):
    def create_token(self, **fields):
        return self.assert_status(call_operator(self.origin, "POST", "tokens", fields), 201)

    def test_each_role_against_every_call(self):
        operations = list_operations(self.origin.send_request("GET", "/v1/openapi.yaml", None).text)
        self.assertGreater(len(operations), 60)
        leader_url, follower_url = self.cluster.find_leader("a").url, self.cluster.list_followers("a")[0].url
        for kind, role in (
            ("operator", "viewer"),
            ("operator", "backup"),
            ("customer", "viewer"),
            ("customer", "full"),
            ("operator", "full"),
        ):
            token = self.create_token(role=role, customer="jelvane" if kind == "customer" else None)["token"]
            for index, (method, path, tag) in enumerate(operations):
                is_backup = (method, path) in BACKUP_CALLS
                is_read = (method == "GET" or path in READING_POSTS) and not is_backup
                is_permitted = tag in (kind, "general") and {"full": True, "viewer": is_read, "backup": is_backup}[role]
                # The body is invalid and the IDs are unknown, so a permitted call changes nothing.
                body = None if method in ("GET", "DELETE") else "["
                url = (leader_url, follower_url)[index % 2]
                status = self.origin.send_request(method, re.sub(r"{\w+}", "unknown", path), token, body, url).status
                with self.subTest(kind=kind, role=role, method=method, path=path):
                    self.assertIn(status, (200, 400, 404) if is_permitted else (403,))

    def test_token_expires_at_every_node(self):
        expiry_s = int(time.time()) + 8
        token = self.create_token(customer="expiring", expires_at=format_time(expiry_s))["token"]
        status = self.origin.send_request("GET", "/v1/directory", token).status
        self.assertTrue(status == 200 or time.time() >= expiry_s)
        wait_until(
            "the token has expired",
            lambda: self.origin.send_request("GET", "/v1/directory", token).status == 401,
        )
        self.assertGreaterEqual(time.time(), expiry_s)
        for url in self.origin.urls:
            self.assert_problem(self.origin.send_request("GET", "/v1/directory", token, url=url), 401)

    def test_limited_token_neither_outlasts_itself_nor_locks_the_operator_out(self):
        expiry_s = self.start_s
        token = self.create_token(expires_at=format_time(expiry_s))["token"]
        for fields, expected_status in (
            ({}, 400),
            ({"expires_at": format_time(expiry_s + 1)}, 400),
            ({"expires_at": format_time(time.time() - 60)}, 400),
            ({"expires_at": format_time(expiry_s), "role": "owner"}, 400),
            ({"expires_at": format_time(expiry_s), "role": "backup", "customer": "jelvane"}, 400),
            ({"expires_at": format_time(expiry_s)}, 201),
        ):
            self.assert_status(self.origin.send_request("POST", "/v1/domain/tokens", token, fields), expected_status)

        authorities = {"ca_certificates": [Path(self.origin.ca_file).read_text()]}
        response = self.origin.send_request("PUT", "/v1/domain/ca-certificates", token, authorities)
        self.assertIn("token that expires", self.assert_status(response, 400)["detail"])

        other = self.domains["b"]
        for fields in ({"role": "viewer"}, {"role": "backup"}, {"expires_at": format_time(expiry_s)}):
            self.assert_status(call_operator(other, "POST", "tokens", fields), 201)
        self.assert_problem(call_operator(other, "DELETE", "tokens/operator"), 409)

    def test_commands_hand_out_directories_with_one_limited_token(self):
        backup_directory, viewer_directory = (self.cluster.work_directory / name for name in ("backup", "viewer"))
        self.run_carrier(
            "token", "create", "nightly", "--role", "backup", "--expires", "90d", "--output-dir", backup_directory
        )
        self.run_carrier(
            "token", "create", "desk", "--role", "Viewer", "--customer", "jelvane", "--output-dir", viewer_directory
        )
        manifest_text = (self.cluster.directory / "cluster.json").read_text()
        printed_token = self.run_carrier("token", "create", "wall", "--role", "viewer", "--customer", "jelvane").strip()
        self.assertEqual((self.cluster.directory / "cluster.json").read_text(), manifest_text)
        self.assert_status(self.origin.send_request("GET", "/v1/feeds", printed_token), 200)
        self.assertIn(
            "is not a duration",
            self.run_carrier("token", "create", "x", "--operator", "--expires", "soon", expected_code=2),
        )

        (listed,) = (token for token in self.origin.read_listing("tokens") if token["id"] == "nightly")
        self.assertAlmostEqual(parse_time(listed["expires_at"]), time.time() + 90 * 86_400, delta=600)
        request_id = self.assert_confirmed()["request_id"]
        for directory, arguments, expected_text in (
            (backup_directory, ("carrier", "backup", backup_directory / "a.backup"), "Wrote"),
            (backup_directory, ("carrier", "links"), "role backup may not"),
            (viewer_directory, ("get", request_id), "confirmed"),
            (viewer_directory, ("release", request_id), "role viewer may not"),
        ):
            output = run_command(*arguments, "--dir", directory).stdout
            self.assertIn(expected_text, output)
            self.assertNotIn("has not recorded", output)


class SiteCustomerTest(AccessTestCase):
    def tearDown(self):
        """The other checks know only the sites of the topology."""
        result = self.cluster.run_command("audit")
        self.assertEqual(result.returncode, 0, result.stdout)

    def put_reservation(self, expected_status, origin_id="a", **fields):
        response = self.domains[origin_id].call_until_final("PUT", create_request_id(), self.create_body(**fields))
        document = self.assert_status(response, expected_status)
        if expected_status == 409:
            refusal = document["refusal"]
            self.assertEqual((refusal["reason"], refusal["domain"], refusal["rule"]), ("policy", "b", "site_customers"))
        return document

    def test_only_the_named_customers_book_to_and_from_a_site(self):
        self.put_reservation(409, destination="own")
        self.put_reservation(409, "b", source="own", destination="stadium")
        self.put_reservation(409, "b", source="studio", destination="own")
        booked = self.put_reservation(201)
        quote = self.origin.send_request("POST", "/v1/quotes", self.token, self.create_body(destination="own")).body
        self.assertFalse(quote["available"])
        move = {"replaces": booked["request_id"], "destination": "own"}
        self.assert_call(409, "PUT", create_request_id(), move)

        self.assertRegex(
            self.run_carrier("site-customers", "own", "--customer", "rival,jelvane", domain_id="b"),
            "own.*rival.*jelvane",
        )
        admitted = self.put_reservation(201, destination="own")
        self.run_carrier("site-customers", "own", "--customer", "rival", domain_id="b")
        self.put_reservation(409, destination="own")
        self.assert_call(200, "DELETE", admitted["request_id"])
        self.assertIn("--all", self.run_carrier("site-customers", "own", domain_id="b", expected_code=2))
        self.run_carrier("site-customers", "own", "--all", domain_id="b")
        self.put_reservation(201, destination="own")

    def test_new_site_keeps_its_customers_until_it_is_removed(self):
        owner = self.domains["b"]
        self.run_carrier("add-site", "truck", "--mbps", 5000, "--customer", "rival", domain_id="b")
        self.run_carrier("add-site", "truck", "--mbps", 5000, domain_id="b")
        self.run_carrier("set-capacity", "truck", "--mbps", 6000, domain_id="b")
        self.assertIn({"id": "truck", "customers": ["rival"]}, owner.read_listing("site-customers"))
        self.put_reservation(409, "b", source="truck")
        self.assert_problem(call_operator(owner, "PUT", "sites/ab/customers", {"customers": ["x"]}), 404)
        self.assert_problem(call_operator(owner, "PUT", "sites/truck/customers", {"customers": ["a b"]}), 400)

        self.run_carrier("remove-site", "truck", domain_id="b")
        self.run_carrier("add-site", "truck", "--mbps", 5000, domain_id="b")
        self.put_reservation(201, "b", source="truck")
