"""A token is valid at every node from its creation to its revocation, and cluster.json has only valid ones."""

import fcntl
import json
import shutil
import subprocess
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from acceptance.cluster import LAUNCHER, Cluster
from acceptance.operator_calls import call_operator
from acceptance.topologies import create_topology
from acceptance.topology import create_domain, create_site

BODY = {"source": "site-a", "destination": "studio", "mbps": 1, "duration_s": 3600}


class TokenTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = Cluster(create_topology([create_domain("a", 3, 1000, 1000)], [], create_site("studio", "a")))
        cls.addClassCleanup(cls.cluster.close)
        cls.cluster.start_nodes()
        cls.domain = cls.cluster.domains["a"]

    def create_token(self, token_id, **fields):
        response = call_operator(self.domain, "POST", "tokens", {"id": token_id} | fields)
        self.assertEqual(response.status, 201, response.text)
        return response.body["token"]

    def revoke_token(self, token_id):
        self.assertEqual(call_operator(self.domain, "DELETE", f"tokens/{token_id}").status, 200)

    def put_confirmed(self, path, body):
        response = self.domain.send_request("PUT", f"/v1/{path}", self.domain.customer_tokens["jelvane"], body)
        self.assertEqual(response.status, 201, response.text)
        return response.body

    def test_followers_accept_large_retry_with_new_token(self):
        body = json.dumps({"reservations": [BODY | {"request_id": "member"}]}).ljust(100_000)
        self.put_confirmed("groups/large", body)
        for node in self.cluster.list_followers("a"):
            token = self.create_token(node.id, customer="jelvane")
            self.assertEqual(self.domain.send_request("PUT", "/v1/groups/large", token, body, node.url).status, 201)

    def test_open_poll_ends_with_its_token(self):
        token, other_token = (self.create_token(token_id, customer="poller") for token_id in ("poll", "book"))
        with ThreadPoolExecutor(1) as executor:
            poll = executor.submit(self.domain.send_request, "GET", "/v1/events?wait_s=25", token)
            time.sleep(1)
            self.revoke_token("poll")
            self.assertEqual(self.domain.send_request("PUT", "/v1/reservations/r", other_token, BODY).status, 201)
            self.assertEqual(poll.result().status, 401)

    def test_no_change_follows_the_revocation_of_its_token(self):
        token = self.create_token("leaver")
        with ThreadPoolExecutor(16) as executor:
            calls = [executor.submit(self.domain.send_once, "POST", "/v1/domain/tokens", token, {}) for _ in range(200)]
            calls[20].result()
            self.revoke_token("leaver")
        self.assertEqual(self.domain.read_listing("changes")[-1]["change"], {"revoke_credential": "leaver"})

    def test_generated_id_differs_from_those_of_its_siblings(self):
        feed_id = "f" * 128
        self.put_confirmed(f"reservations/{feed_id}", BODY)
        revision = self.put_confirmed(f"feeds/{feed_id}/revisions/first", {"mbps": 2})
        number = int(revision["feed"]["reservations"][0]["request_id"].removeprefix("revision-"))
        members = [BODY | {"request_id": f"revision-{number + offset}"} for offset in range(1, 11)]
        self.put_confirmed("groups/mixed", {"reservations": members, "revisions": [{"feed_id": feed_id, "mbps": 3}]})
        charged_ids = [charge["reservation_id"] for charge in self.domain.read_listing("charges")]
        self.assertCountEqual(charged_ids, set(charged_ids))

    def test_revoked_customer_token_leaves_the_manifest(self):
        self.assertEqual(
            self.cluster.run_command("carrier", "token", "create", "trial", "--customer", "former").returncode, 0
        )
        self.assertEqual(self.cluster.run_command("carrier", "token", "revoke", "trial").returncode, 0)
        manifest = json.loads((self.cluster.directory / "cluster.json").read_text())
        self.assertEqual(manifest["domains"][0]["customer_tokens"], self.domain.customer_tokens)

    def test_repetition_of_an_interrupted_removal_updates_the_manifest(self):
        manifest_file = self.cluster.directory / "cluster.json"
        for creation, removal, path in (
            (("token", "create", "brief", "--customer", "guest"), ("token", "revoke", "brief"), "tokens/brief"),
            (("add-site", "venue", "--mbps", 1000), ("remove-site", "venue"), "sites/venue"),
        ):
            with self.subTest(path=path):
                expected_manifest = json.loads(manifest_file.read_text())
                self.assertEqual(self.cluster.run_command("carrier", *creation).returncode, 0)
                self.assertNotEqual(json.loads(manifest_file.read_text()), expected_manifest)
                self.assertEqual(call_operator(self.domain, "DELETE", path).status, 200)

                result = self.cluster.run_command("carrier", *removal)

                self.assertIn("404", result.stdout)
                self.assertEqual(json.loads(manifest_file.read_text()), expected_manifest)

    def test_cluster_up_keeps_token_that_was_stored_while_it_waited(self):
        manifest_file = self.cluster.directory / "cluster.json"
        manifest = json.loads(manifest_file.read_text())
        expected_token = manifest["domains"][0]["operator_token"] = self.create_token("rotated")
        command = [LAUNCHER, "cluster", "up", "--dir", self.cluster.directory]
        with (self.cluster.directory / ".lock").open("w") as lock_file:
            fcntl.lockf(lock_file, fcntl.LOCK_EX)
            with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
                self.assertTrue(any("Waiting for another" in line for line in process.stdout))
                manifest_file.write_text(json.dumps(manifest))
                fcntl.lockf(lock_file, fcntl.LOCK_UN)
                output = process.stdout.read()
        self.assertEqual(process.returncode, 0, output)
        self.assertEqual(json.loads(manifest_file.read_text())["domains"][0]["operator_token"], expected_token)


class RestoredTokenTest(unittest.TestCase):
    def setUp(self):
        self.cluster = Cluster(create_topology([create_domain("a", 1, 1000, 1000)], []))
        self.addCleanup(self.cluster.close)
        self.cluster.start_nodes()
        self.domain = self.cluster.domains["a"]
        self.backup_file = self.cluster.work_directory / "backup"

    def check_command(self, *arguments):
        result = self.cluster.run_command(*arguments)
        self.assertEqual(result.returncode, 0, result.stdout)

    def assert_restore_excludes_first_token(self):
        self.cluster.nodes[0].kill_process()
        self.check_command("carrier", "restore", self.backup_file, "--replace-data")
        self.check_command("cluster", "up", "--no-wait")
        self.check_command("carrier", "token", "list")
        self.assertEqual(call_operator(self.domain, "GET", "tokens").status, 401)

    def test_repetition_of_an_interrupted_rotation_revokes_the_old_token(self):
        # The command writes the customers' directories after cluster.json, and before its revocation.
        customers_path = self.cluster.directory / "customers"
        shutil.rmtree(customers_path, ignore_errors=True)
        customers_path.touch()
        self.assertNotEqual(self.cluster.run_command("carrier", "token", "rotate", "second").returncode, 0)
        self.assertNotIn(self.domain.operator_token, (self.cluster.directory / "cluster.json").read_text())
        self.assertEqual(call_operator(self.domain, "GET", "tokens").status, 200)
        customers_path.unlink()

        self.check_command("carrier", "token", "rotate", "second")

        self.assertEqual(call_operator(self.domain, "GET", "tokens").status, 401)
        self.check_command("carrier", "token", "list")

    def test_key_of_the_ca_replaces_a_lost_token(self):
        manifest_file = self.cluster.directory / "cluster.json"
        manifest = manifest_file.read_bytes()
        self.check_command("carrier", "token", "rotate", "lost")
        manifest_file.write_bytes(manifest)
        self.assertNotEqual(self.cluster.run_command("carrier", "token", "list").returncode, 0)

        self.check_command("carrier", "token", "reset", "third")

        self.check_command("carrier", "token", "revoke", "lost")
        self.assertIn("(ca)", self.cluster.run_command("carrier", "changes").stdout)
        self.assertEqual(call_operator(self.domain, "GET", "tokens").status, 401)

    def test_token_that_was_rotated_after_the_backup_stays_revoked(self):
        self.check_command("carrier", "backup", self.backup_file)
        self.check_command("carrier", "token", "rotate", "second")
        self.assert_restore_excludes_first_token()

    def test_token_that_was_revoked_before_the_backup_stays_revoked(self):
        token = call_operator(self.domain, "POST", "tokens", {}).body["token"]
        self.assertEqual(self.domain.send_request("DELETE", "/v1/domain/tokens/operator", token).status, 200)
        self.backup_file.write_text(self.domain.send_request("GET", "/v1/domain/backup", token).text)
        self.assert_restore_excludes_first_token()
