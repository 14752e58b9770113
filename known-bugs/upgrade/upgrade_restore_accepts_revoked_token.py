"""V6, V7, X2: a restore from a backup of afa51d9 does not notice the configuration changes that were made before the upgrade.

OLD_LAUNCHER is that of afa51d9.

Steps:
1. On afa51d9 the operator of the origin creates a token, takes a backup, and revokes the token. --control revokes it after step 2.
2. All domains are upgraded, so the neighbours hold the origin's signed position from after the revocation.
3. The origin is restored from the backup with the new release and --keep-admitting.

Expected: the origin waits in `awaiting_resume` with `configuration_lost`, as the changelog says of a restore that has lost
configuration changes. It is also accepted if the restore rejects --keep-admitting for such a backup.

At adc90eb: the origin serves with `configuration_lost: false`, and the revoked token books a reservation.

Cause: RecoveryApplier.countRecord counts config_version from 0 at the first epoch, and not from the header's config_change_count.
So the position of the upgraded domain and that of any older backup are both 0.
"""

import json

from federation import NEW_LAUNCHER, Federation, SetupError, create_diamond, create_request, run_main, wait_until


def run_test(old_launcher, is_control):
    with Federation(create_diamond(), old_launcher) as federation:

        def reserve_with_token():
            return federation.send_once("a", "former", "PUT", "/v1/reservations/match", create_request(0, 2))[0]

        federation.run_command(
            old_launcher, "carrier", "token", "create", "leaked", "--customer", "former", "--domain", "a"
        )
        manifest = json.loads((federation.directory / "customers/former/cluster.json").read_text())
        federation.domains["a"]["customer_tokens"]["former"] = manifest["domains"][0]["customer_tokens"]["former"]
        backup_file = federation.work_directory / "a.backup"
        federation.run_command(old_launcher, "carrier", "backup", backup_file, "--domain", "a")
        if is_control:
            federation.upgrade_domains()
        federation.run_command(
            NEW_LAUNCHER if is_control else old_launcher, "carrier", "token", "revoke", "leaked", "--domain", "a"
        )
        if not is_control:
            federation.upgrade_domains()
        federation.reserve_bandwidth("other", create_request(0, 2))
        if reserve_with_token() != 401:
            raise SetupError("the revoked token does not get 401")
        federation.stop_domains("a")
        restore = federation.run_command(
            NEW_LAUNCHER,
            "carrier",
            "restore",
            backup_file,
            "--replace-data",
            "--keep-admitting",
            "--domain",
            "a",
            check=False,
        )
        if restore.returncode:
            if "--keep-admitting" not in restore.stdout:
                raise SetupError(restore.stdout)
            return True
        federation.start_domains("a")
        wait_until(
            "the recovery ends",
            lambda: federation.read_listing("a", "recovery")["state"] in ("serving", "awaiting_resume"),
        )
        report, status = federation.read_listing("a", "recovery"), reserve_with_token()
        print(
            f"state={report['state']}, configuration_lost={report['configuration_lost']}; the revoked token gets status={status}"
        )
        return status in (401, 503)


if __name__ == "__main__":
    run_main(run_test)
