"""Partitions a cluster with nftables."""

import os
import shutil
import subprocess
import uuid
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from acceptance.cluster import Cluster, Node
from acceptance.record import record_fault

IS_AVAILABLE = os.geteuid() == 0 and shutil.which("nft") is not None
SKIP_REASON = "a partition needs root and nft"


def run_nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


@contextmanager
def partition_nodes(cluster: Cluster, senders: list[Node], receivers: list[Node], one_way: bool) -> Iterator[None]:
    """Drops packets from `senders` to `receivers`, and the reverse unless `one_way`. Clients still reach all nodes.

    Other clusters on the machine use the same addresses, so each rule also matches this cluster's ports.
    """
    table = f"bwbroker_acceptance_{uuid.uuid4().hex}"
    sides = ["{" + ", ".join(node.host for node in nodes) + "}" for nodes in (senders, receivers)]
    rules = [
        f"ip saddr {source} ip daddr {destination} tcp {port_field} {cluster.ports[0]}-{cluster.ports[-1]} drop\n"
        for source, destination in ([sides] if one_way else [sides, sides[::-1]])
        for port_field in ("sport", "dport")
    ]
    script = f"table ip {table} {{\nchain input {{\ntype filter hook input priority 0\n{''.join(rules)}}}\n}}\n"
    with cluster.resources.enter_context(ExitStack()) as cleanup:
        cleanup.enter_context(record_fault(cluster.record.faults, {node.domain.id for node in senders + receivers}))
        run_nft(script)
        cleanup.callback(run_nft, f"delete table ip {table}")
        yield
