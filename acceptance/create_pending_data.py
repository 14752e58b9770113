"""Writes the data of an origin on afa51d9 with a large feed, and with two changes in the middle of their commits.

Usage: python3 -m acceptance.create_pending_data LAUNCHER_OF_AFA51D9
"""

import sys
import time
from contextlib import closing
from pathlib import Path
from signal import SIGKILL, SIGSTOP

from acceptance.cluster import pause_nodes, signal_nodes
from acceptance.create_feed_data import start_federation
from acceptance.create_release_data import write_archive
from acceptance.release_data import CREATION_TIME_S, TOPOLOGY, ReleaseCluster, create_body, get_archive_file
from acceptance.times import DAY_S, wait_until

PENDING_ARCHIVE_FILE = get_archive_file("afa51d9-pending")
PART_COUNT = 256


def store_changes(cluster: ReleaseCluster) -> None:
    start_federation(cluster)
    north = cluster.domains["north"]
    tiers = [{"min_notice_s": 300 * DAY_S, "refund_percent": 100}]
    cluster.call_operator(
        "middle", "PUT", "terms", {"pricing": TOPOLOGY.domains_by_id["middle"]["pricing"], "refund_tiers": tiers}
    )
    body = create_body(1, 1, destination="hub")
    bodies = {name: body for name in ("large", "replaced", "extended")}
    for index in range(PART_COUNT):
        bodies[f"backup-{index}"] = body | {"diverse_from": "large"}
        bodies[f"extension-{index}"] = {"extends": "large", "duration_s": 60}
    for request_id, request in bodies.items():
        assert north.call_until_final("PUT", request_id, request).status == 201
    origin, neighbour = cluster.list_nodes("north"), cluster.list_nodes("middle")
    # The neighbour votes while the origin is paused, and is paused itself before the origin decides.
    with pause_nodes(neighbour):
        north.call_once("PUT", "replaced-2", {"replaces": "replaced", "mbps": 2}, timeout_s=0.2)
        north.call_once("PUT", "extended-x", {"extends": "extended", "duration_s": 60}, timeout_s=0.2)
        signal_nodes(origin, SIGSTOP)
    with pause_nodes(origin):
        time.sleep(0.3)
        signal_nodes(neighbour, SIGSTOP)
    wait_until("the origin decides both", lambda: len(north.read_listing("charges")) == len(bodies) + 2, 3)
    signal_nodes(neighbour, SIGKILL)
    cluster.check_command("cluster", "down")


if __name__ == "__main__":
    with closing(ReleaseCluster(CREATION_TIME_S, Path(sys.argv[1]).resolve())) as old_cluster:
        store_changes(old_cluster)
        write_archive(old_cluster, PENDING_ARCHIVE_FILE)
