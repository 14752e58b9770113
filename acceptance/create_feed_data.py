"""Writes the data of the feed histories on afa51d9, and the same data after adc90eb has migrated it.

Usage: python3 -m acceptance.create_feed_data LAUNCHER_OF_AFA51D9 LAUNCHER_OF_ADC90EB
"""

import json
import sys
import tarfile
from contextlib import closing
from pathlib import Path

from acceptance.create_release_data import add_spare_link, initialize_cluster, write_archive
from acceptance.feed_histories import ARCHIVE_FILE, MIGRATED_ARCHIVE_FILE, run_histories
from acceptance.release_data import CREATION_TIME_S, ReleaseCluster, create_body


def start_federation(cluster: ReleaseCluster) -> None:
    initialize_cluster(cluster)
    for index in range(6):
        link = {"a": "north", "b": "middle", "capacity_mbps": 10_000}
        cluster.call_operator("north", "PUT", f"links/parallel-{index}", link)
    add_spare_link(cluster)


def store_histories(cluster: ReleaseCluster) -> None:
    start_federation(cluster)
    cluster.check_command("carrier", "backup", cluster.directory / "north.backup", "--domain", "north")
    (cluster.directory / "histories.json").write_text(
        json.dumps(run_histories(cluster, "jelvane", 1, release_delay_s=1))
    )
    north = cluster.domains["north"]
    for feed_id in ("relabelled", "revised"):
        north.call_until_final("PUT", feed_id, create_body(200, 10))
        north.call_until_final("PUT", f"{feed_id}-x", {"extends": feed_id, "duration_s": 3600})
        assert north.call_until_final("DELETE", feed_id).status == 200
    cluster.check_command("cluster", "down")


def migrate_histories(cluster: ReleaseCluster) -> None:
    """Afterwards the customer changes two feeds whose start the migration has got wrong."""
    with tarfile.open(ARCHIVE_FILE) as archive:
        archive.extractall(cluster.work_directory)
    cluster.start_nodes()
    north = cluster.domains["north"]
    for feed_id, body in (("relabelled", {"labels": {"match": "new"}}), ("revised", {"mbps": 20})):
        response = north.send_request("PUT", f"/v1/feeds/{feed_id}/revisions/1", north.customer_tokens["jelvane"], body)
        assert response.status == 201, response
    cluster.check_command("cluster", "down")


if __name__ == "__main__":
    with closing(ReleaseCluster(CREATION_TIME_S, Path(sys.argv[1]).resolve())) as old_cluster:
        store_histories(old_cluster)
        write_archive(old_cluster, ARCHIVE_FILE)
    with closing(ReleaseCluster(CREATION_TIME_S + 240, Path(sys.argv[2]).resolve())) as migrated_cluster:
        migrate_histories(migrated_cluster)
        write_archive(migrated_cluster, MIGRATED_ARCHIVE_FILE)
