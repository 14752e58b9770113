"""V5, R2, B5: a domain waits for a neighbour although only one node has restarted and another has run throughout.

Steps, with a domain `a` of three nodes and its only neighbour `b`:
1. Book a reservation inside `a`. Kill `b`, and stop the follower of `a` with the highest index. The domain `a` still serves.
2. Kill the leader, a-n1, and start it again with its disk unchanged. The process of the follower a-n2 never ends.
3. Read /v1/domain/recovery, and repeat the request of step 1 for 20 s.

Expected: `serving`, and 201: V5 promises the wait only after all nodes have restarted.
With --control the follower is restarted instead of the leader.
"""

import argparse
import signal
import time

from storage_cluster import Cluster, SetupError, create_chain, run_main


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    arguments = parser.parse_args()
    with Cluster(create_chain([3, 1])) as cluster:
        cluster.start_nodes()
        domain = cluster.domains["a"]
        leader, follower, stopped_node = domain.nodes
        domain.transfer_leadership(leader)
        request = {"source": "a1", "destination": "a2", "mbps": 1000, "duration_s": 3600}
        first_response = domain.send_until_final("PUT", "/v1/reservations/local", "jelvane", request)
        cluster.domains["b"].nodes[0].kill_process()
        stopped_node.send_signal(signal.SIGTERM)
        time.sleep(2)
        if {
            first_response.status,
            domain.send_until_final("PUT", "/v1/reservations/local", "jelvane", request).status,
        } != {201}:
            raise SetupError("the domain does not serve with two nodes and without its neighbour")
        restarted_node = follower if arguments.control else leader
        restarted_node.kill_process()
        restarted_node.start_process()
        new_leader = domain.find_leader()
        try:
            result = domain.send_until_final("PUT", "/v1/reservations/local", "jelvane", request, timeout_s=20).status
        except SetupError as error:
            result = error
        state = domain.read_listing("recovery")[0]["state"]
        print("expected: state=serving, and 201")
        print(f"got: restarted={restarted_node.id} leader={new_leader.id} state={state}, and {result}")
        return 0 if state == "serving" and result == 201 else 1


if __name__ == "__main__":
    run_main(main)
