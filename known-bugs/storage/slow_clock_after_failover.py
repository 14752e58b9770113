"""R19: while one of three nodes is down, a failover makes one slow clock the time of the domain, and it stays so.

Steps, with the domain `a` (three nodes) and its neighbour `b`:
1. Start them. a-n2 has a clock that is 30 s behind (bwbroker.test.clockOffsetMs), and a-n1, whose clock is right, leads.
2. 45 s later, stop a-n3, and restart a-n1. Make a-n1 the leader again. With --control a-n3 stays up.
3. Book a reservation without `start`.

Expected: it starts now, since only one clock of the domain is wrong.

Cause: ClockGuard.start resumes the verified time from the last logged value, which is up to 60 s old plus any downtime.
MajorityClock takes the clock that is nearest to it, and updateLoggedTimes then moves the verified time to that clock.
"""

import argparse
import datetime
import signal
import time

from storage_cluster import Cluster, create_chain, run_main


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    arguments = parser.parse_args()
    with Cluster(create_chain([3, 1])) as cluster:
        domain = cluster.domains["a"]
        leader, slow_node, last_node = domain.nodes
        slow_node.options.append("-Dbwbroker.test.clockOffsetMs=-30000")
        slow_node.command = [
            word.replace("bwbroker-node.jar", "bwbroker-lab.jar").replace("node.NodeMain", "lab.chaos.FaultyNodeMain")
            for word in slow_node.command
        ]
        cluster.start_nodes()
        domain.transfer_leadership(leader)
        time.sleep(45)
        if not arguments.control:
            last_node.send_signal(signal.SIGTERM)
        leader.send_signal(signal.SIGTERM)
        leader.start_process()
        domain.send_until_final("GET", "/v1/directory", "jelvane")
        domain.transfer_leadership(leader)
        time.sleep(2)
        request = {"source": "a1", "destination": "b1", "mbps": 1000, "duration_s": 1800}
        response = domain.send_until_final("PUT", "/v1/reservations/feed", "jelvane", request)
        start_error_s = round(datetime.datetime.fromisoformat(response.body["start"]).timestamp() - time.time())
        print(f"expected: 201 with start_error_s=0; got: {response.status} with start_error_s={start_error_s}")
        return 1 if response.status != 201 or abs(start_error_s) > 20 else 0


if __name__ == "__main__":
    run_main(main)
