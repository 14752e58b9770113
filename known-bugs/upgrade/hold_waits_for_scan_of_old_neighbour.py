"""B3: a hold beyond a restored transit domain stays until the scan of an upstream neighbour on adc90eb returns its commit.

OLD_LAUNCHER is that of adc90eb. The path is a, m, d. The transit domain m stops after its vote, and is restored from an empty backup.
The origin a then runs for 10 ms at a time, so that a small ledger takes as long to scan as a large one.
With --control, a is upgraded too, and answers the query of m for that one record.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from federation import NEW_LAUNCHER, Federation, create_chain, create_request, run_main, wait_until

FEED_COUNT = 40_000
HOLD_RELEASE_LIMIT_S = 10


def run_test(old_launcher, is_control):
    topology = create_chain("amd")
    for item in topology["links"] + topology["sites"]:
        item["capacity_mbps"] = 10**11
    topology["sites"] += [topology["sites"][0] | {"id": "stadium-1"}, topology["sites"][1] | {"id": "studio-1"}]
    with Federation(topology, old_launcher) as federation, ThreadPoolExecutor() as executor:
        federation.upgrade_domains("amd" if is_control else "md")
        federation.reserve_bandwidth("warm-up", create_request(0, 2))
        backup_file = federation.work_directory / "m.backup"
        federation.run_command(NEW_LAUNCHER, "carrier", "backup", backup_file, "--domain", "m")
        federation.run_command(old_launcher, "bench", "--preload", FEED_COUNT, "--duration", 0)

        origin, transit, destination = (federation.list_nodes(domain_id)[0] for domain_id in "amd")
        destination.send_signal(signal.SIGSTOP)
        executor.submit(federation.send_once, "a", "jelvane", "PUT", "/v1/reservations/match", create_request(0, 2))
        wait_until("m holds the request", lambda: federation.read_listing("m", "holds"), 3, 0.01)
        origin.send_signal(signal.SIGSTOP)
        destination.send_signal(signal.SIGCONT)
        wait_until("d holds the request", lambda: federation.read_listing("d", "holds"), 3, 0.01)
        time.sleep(0.5)
        transit.send_signal(signal.SIGSTOP)
        origin.send_signal(signal.SIGCONT)
        wait_until("a decides the request", lambda: not federation.read_listing("a", "holds"))
        transit.send_signal(signal.SIGKILL)
        federation.run_command(NEW_LAUNCHER, "carrier", "restore", backup_file, "--replace-data", "--domain", "m")

        federation.start_domains("m")
        federation.wait_for_sessions()
        deadline_s = time.monotonic() + HOLD_RELEASE_LIMIT_S
        while (holds := federation.read_listing("d", "holds")) and time.monotonic() < deadline_s:
            origin.send_signal(signal.SIGSTOP)
            time.sleep(0.5)
            origin.send_signal(signal.SIGCONT)
            time.sleep(0.01)
        print(f"holds={holds} recovery={federation.read_listing('m', 'recovery')}")
        return not holds


if __name__ == "__main__":
    run_main(run_test, "adc90eb")
