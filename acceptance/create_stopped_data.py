"""Writes the data of an origin whose leaders exit, because the confirmation of a decided group exceeds a log entry.

Usage: python3 -m acceptance.create_stopped_data LAUNCHER_OF_ADC90EB
"""

import sys
from pathlib import Path

from acceptance.create_release_data import add_spare_link, initialize_cluster, write_archive
from acceptance.release_data import CREATION_TIME_S, ReleaseCluster, create_body, get_archive_file
from acceptance.times import wait_until

ARCHIVE_FILE = get_archive_file("adc90eb-stopped")
BACKUP_COUNT = 255
BODY = create_body(1, 1, destination="hub")
GROUP_PATH = "/v1/groups/stopping"
GROUP_BODY = {"reservations": [BODY | {"request_id": "new"}], "revisions": [{"feed_id": "feed", "release": True}]}


def stop_origin(cluster: ReleaseCluster) -> None:
    initialize_cluster(cluster)
    add_spare_link(cluster)
    north = cluster.domains["north"]
    members = {"feed": BODY | {"path": ["spare"]}}
    members |= {f"{index:0128d}": BODY | {"diverse_from": "feed"} for index in range(BACKUP_COUNT)}
    response = north.put_group_until_final("backups", members)
    assert response.status == 201, response
    north.send_once("PUT", GROUP_PATH, north.customer_tokens["jelvane"], GROUP_BODY)
    nodes = cluster.list_nodes("north")
    wait_until("two leaders of north have exited", lambda: sum(node.find_pid() is None for node in nodes) >= 2)
    for node in cluster.nodes:
        node.kill_process()


def create_archive(launcher: Path) -> None:
    cluster = ReleaseCluster(CREATION_TIME_S, launcher)
    try:
        stop_origin(cluster)
        write_archive(cluster, ARCHIVE_FILE)
    finally:
        cluster.close()


if __name__ == "__main__":
    create_archive(Path(sys.argv[1]).resolve())
