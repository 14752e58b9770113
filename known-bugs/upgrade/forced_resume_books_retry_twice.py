"""After `carrier resume --force`, a retry is booked beside the lost request if the last domain does not look for that.

OLD_LAUNCHER is that of adc90eb. The paths are a-m-d and a-y-d. a books `match` after its backup, and is restored while the
transit domain of `match` is down. With --control, d is upgraded too.
"""

from federation import NEW_LAUNCHER, Federation, create_diamond, create_request, run_main, wait_until


def run_test(old_launcher, is_control):
    with Federation(create_diamond(), old_launcher) as federation:

        def count_recovered():
            report = federation.call_operator("a", "GET", "recovery")
            return sum(row["state"] == "recovered" for row in report["neighbours"])

        federation.upgrade_domains("amyd" if is_control else "amy")
        backup_file = federation.work_directory / "a.backup"
        federation.run_command(NEW_LAUNCHER, "carrier", "backup", backup_file, "--domain", "a")
        request = create_request(0, 2)
        transit_id = federation.reserve_bandwidth("match", request)["hops"][1]["domain"]
        federation.stop_domains("a" + transit_id)
        federation.run_command(NEW_LAUNCHER, "carrier", "restore", backup_file, "--replace-data", "--domain", "a")
        federation.start_domains("a")
        wait_until("a has scanned the running neighbour", lambda: count_recovered() == 1)
        federation.call_operator("a", "POST", "resume", {"force": True})
        status, _ = federation.send_once("a", "jelvane", "PUT", "/v1/reservations/match", request)
        print(f"expected 503, got {status}")
        return status == 503


if __name__ == "__main__":
    run_main(run_test, "adc90eb")
