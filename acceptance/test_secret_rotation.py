"""A rotation retires the secret of earlier backups, and a recovery from before it needs the new one."""

import base64
import json
import stat
from pathlib import Path

from acceptance.operator_calls import call_operator
from acceptance.test_data_loss import DataLossTestCase
from acceptance.times import wait_until


def read_rows(backup_file: Path) -> bytes:
    return b"".join(base64.b64decode(json.loads(line).get("rows", "")) for line in backup_file.read_text().splitlines())


class SecretRotationTest(DataLossTestCase):
    def get_secrets_file(self) -> Path:
        return self.cluster.list_nodes("a")[0].data_directory.parents[2] / "secrets"

    def check_resumed_domain(self) -> None:
        self.assertIn("admits new reservations", self.run_carrier_command("a", "resume", "--wait", 60))
        self.assertEqual(self.get_recovery("a")["recovered_count"], 2)
        self.assertEqual(self.put_until_final("excess", mbps=90_000).status, 409)
        self.assertEqual(self.put_until_final("fitting").status, 201)

    def test_earlier_backup_lacks_the_secret_and_restores_whole(self) -> None:
        earlier_file, later_file = (self.cluster.work_directory / name for name in ("earlier", "later"))
        self.run_carrier_command("a", "backup", earlier_file)
        self.assertEqual(self.put_until_final("before").status, 201)
        output = self.run_carrier_command("a", "rotate-secret")
        self.assertEqual(self.put_until_final("after").status, 201)
        self.run_carrier_command("a", "backup", later_file)

        secret = self.get_secrets_file().read_text().strip()
        self.assertEqual(stat.S_IMODE(self.get_secrets_file().stat().st_mode), 0o600)
        # StateHeader.mac_key_high, a little-endian fixed64 with the field number 7.
        active_field = bytes([7 << 3 | 1]) + bytes.fromhex(secret[:16])[::-1]
        self.assertIn(active_field, read_rows(later_file))
        self.assertNotIn(active_field[1:], read_rows(earlier_file))
        changes = self.run_carrier_command("a", "changes")
        active_id = call_operator(self.origin, "POST", "secrets", {"secrets": [secret]}).body["active_id"]
        self.assertIn(active_id, output)
        self.assertIn(active_id, changes)
        self.assertNotIn(secret, output + changes)
        for body in ({}, {"secrets": []}, {"secrets": [secret[1:]]}, {"secrets": [1]}):
            self.assertEqual(call_operator(self.origin, "POST", "secrets", body).status, 400)

        with self.stop_domains("a"):
            output = self.run_carrier_command("a", "restore", earlier_file, "--replace-data")
        self.assertIn("Added the later secrets", output)
        self.check_resumed_domain()

    def test_rollback_waits_for_the_secret(self) -> None:
        self.copy_origin_disk()
        self.assertEqual(self.put_until_final("before").status, 201)
        self.run_carrier_command("a", "rotate-secret")
        self.assertEqual(self.put_until_final("after").status, 201)
        moved_file = self.get_secrets_file().rename(self.cluster.work_directory / "moved")

        self.roll_origin_back()
        wait_until("a lacks a secret", lambda: bool(self.get_recovery("a")["missing_secret_ids"]), 60)
        result = self.cluster.run_command("carrier", "resume", "--force", "--abandon-deposits", "--domain", "a")
        self.assertEqual(result.returncode, 2, result.stdout)
        self.assertIn(self.get_recovery("a")["missing_secret_ids"][0], result.stdout)

        moved_file.rename(self.get_secrets_file())
        self.check_resumed_domain()

    def test_lost_secret_is_abandoned_only_on_request(self) -> None:
        with self.restore_afterwards("a"):
            self.run_carrier_command("a", "rotate-secret")
            self.assertEqual(self.put_until_final("lost").status, 201)
            self.get_secrets_file().unlink()
        wait_until("a lacks a secret", lambda: bool(self.get_recovery("a")["missing_secret_ids"]), 60)
        result = self.cluster.run_command("carrier", "rotate-secret", "--domain", "a")
        self.assertIn("lacks the secrets", result.stdout)

        self.run_carrier_command("a", "rotate-secret", "--abandon-missing")
        conflicts = wait_until("a names the lost record", lambda: self.get_recovery("a")["conflicts"], 60)
        self.assertIn("lost", conflicts[0]["reservation_id"])
