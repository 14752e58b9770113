"""B1, F8: after a replacement's 410, the feed stays booked although a carrier on afa51d9 without a setup fee has freed it.

OLD_LAUNCHER is that of afa51d9. The last domain d runs it, and commits a replacement whose transit domain y then fails for good.
With --control, d has a setup fee, so its quote shows that it lacks the old allocation.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from federation import Federation, create_diamond, create_domain, create_request, poll_until, run_main, wait_until

REPLACEMENT = {"replaces": "match", "path": ["ay", "yd"]}
WRITE_OFF = {"neighbour": "y", "reason": "insolvent"}


def run_test(old_launcher, is_control):
    topology = create_diamond()
    topology["domains"][3] = create_domain("d", fee_micros=1_000_000 if is_control else 0)
    with Federation(topology, old_launcher) as federation:
        federation.upgrade_domains("amy")
        federation.reserve_bandwidth("match", create_request(0, 2, path=["am", "md"]))
        federation.reserve_bandwidth("warm-up", create_request(4, 5, path=["ay", "yd"]))
        origin, failing, destination = (federation.list_nodes(domain_id)[0] for domain_id in "ayd")
        destination.send_signal(signal.SIGSTOP)
        with ThreadPoolExecutor() as executor:
            executor.submit(federation.send_once, "a", "jelvane", "PUT", "/v1/reservations/match-2", REPLACEMENT)
            wait_until("y holds the replacement", lambda: federation.read_listing("y", "holds"), 3, 0.01)
            origin.send_signal(signal.SIGSTOP)
            destination.send_signal(signal.SIGCONT)
            time.sleep(0.5)
            destination.send_signal(signal.SIGSTOP)
            origin.send_signal(signal.SIGCONT)
            wait_until("y commits it", lambda: len(federation.read_listing("y", "charges")) == 2, 5, 0.01)
            failing.send_signal(signal.SIGSTOP)
            destination.send_signal(signal.SIGCONT)
            wait_until("d commits it", lambda: len(federation.read_listing("d", "charges")) == 3, 5, 0.01)
            failing.send_signal(signal.SIGKILL)
        for domain_id in "da":
            wait_until(
                f"{domain_id} writes y off",
                lambda: federation.call_operator(domain_id, "POST", "write-offs", WRITE_OFF, None)[0] == 200,
            )
        return poll_until(lambda: federation.call_origin("GET", "feeds/match")["state"] == "released", 20)


if __name__ == "__main__":
    run_main(run_test)
