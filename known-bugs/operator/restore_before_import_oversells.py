"""V1, V7, B1, B5: a domain that is restored from a backup that precedes its first import serves without its neighbour's records.

Steps, on domain a and its neighbour b, which owns their link:
1. Take a backup of a before it imports the descriptor of b. --control takes it after the import.
2. Book a feed from a to b that fills the access link.
3. Restore a with --keep-admitting, which "admits again as soon as the domain has recovered from every neighbour".
4. Read the feed, and book the same access link within a. Then repeat the import (step 6), and run `audit`.

Expected: the feed is confirmed or the domain answers 503, and the access link is not sold again. Rejecting the option is accepted too.

At adc90eb the domain serves at once: the feed gets 404, and its capacity is sold again, without `--force` or a warning.

Cause: DomainRecovery.checkProgress completes a recovery that has no neighbour to ask. RestoreCommand accepts --keep-admitting for such
a backup, although nobody can then report `configuration_lost`.
"""

import signal
import time

from federation import (
    Federation,
    SetupError,
    create_domain,
    create_link,
    create_site,
    format_time,
    poll_until,
    run_main,
    wait_until,
)

TOPOLOGY = {
    "domains": [create_domain("a", 1), create_domain("b", 1)],
    "links": [create_link("ab", "a", "b", "b")],
    "sites": [create_site("stadium", "a", 6000), create_site("local-studio", "a"), create_site("studio", "b")],
}


def run_test(is_control):
    with Federation(TOPOLOGY) as federation:
        backup_file = federation.work_directory / "backup"
        if not is_control:
            # This is the directory that `carrier init` creates.
            federation.run_carrier_command("a", "remove-carrier", "b")
        federation.run_carrier_command("a", "backup", backup_file)
        if not is_control:
            federation.distribute_descriptor("b")
        wait_until("domains a and b are connected", lambda: federation.is_connected("a", "b"))
        request = {
            "source": "stadium",
            "destination": "studio",
            "mbps": 6000,
            "start": format_time(time.time() + 7200),
            "duration_s": 3600,
        }
        federation.send_request("a", "jelvane", "PUT", "/v1/reservations/match", request, 201)

        federation.signal_domain("a", signal.SIGKILL)
        restore = federation.run_carrier_command(
            "a", "restore", backup_file, "--replace-data", "--keep-admitting", check=False
        )
        if restore.returncode:
            if "--keep-admitting" not in restore.stdout:
                raise SetupError(restore.stdout)
            return True
        federation.start_domain("a")
        poll_until(lambda: federation.read_listing("a", "recovery")["state"] == "serving", timeout_s=15)
        read_status = federation.send_once("a", "jelvane", "GET", "/v1/reservations/match")[0]
        setup_status = federation.send_once(
            "a", "jelvane", "PUT", "/v1/reservations/other", request | {"destination": "local-studio"}
        )[0]
        print(f"the confirmed feed gets status={read_status}, and a request for its access link status={setup_status}")
        federation.distribute_descriptor("b")
        time.sleep(5)
        print(federation.read_listing("a", "recovery"))
        print(federation.run_command("audit", check=False).stdout)
        return read_status != 404 and setup_status != 201


if __name__ == "__main__":
    run_main(run_test)
