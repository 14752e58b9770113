"""Drops a share of a node's packets with nftables."""

import uuid
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from acceptance.cluster import Cluster, Node
from acceptance.firewall import run_nft


@contextmanager
def drop_packets(cluster: Cluster, senders: list[Node], loss_percent: int) -> Iterator[None]:
    """Drops `loss_percent` of the packets that `senders` send from or to this cluster's ports."""
    table = f"bwbroker_acceptance_{uuid.uuid4().hex}"
    hosts = ", ".join(node.host for node in senders)
    rules = "".join(
        f"ip saddr {{{hosts}}} tcp {port_field} {cluster.ports[0]}-{cluster.ports[-1]} "
        f"numgen random mod 100 < {loss_percent} drop\n"
        for port_field in ("sport", "dport")
    )
    with cluster.resources.enter_context(ExitStack()) as cleanup:
        run_nft(f"table ip {table} {{\nchain input {{\ntype filter hook input priority 0\n{rules}}}\n}}\n")
        cleanup.callback(run_nft, f"delete table ip {table}")
        yield
