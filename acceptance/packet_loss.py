"""Drops a share of a node's packets with nftables."""

import uuid
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from acceptance.cluster import Cluster, Node
from acceptance.firewall import run_nft


@contextmanager
def drop_packets(cluster: Cluster, nodes: list[Node], loss_percent: int, inbound: bool = False) -> Iterator[None]:
    """Drops `loss_percent` of the packets on this cluster's ports that `nodes` send, or receive if `inbound`."""
    table = f"bwbroker_acceptance_{uuid.uuid4().hex}"
    hosts = ", ".join(node.host for node in nodes)
    address_field = "daddr" if inbound else "saddr"
    rules = "".join(
        f"ip {address_field} {{{hosts}}} tcp {port_field} {cluster.ports[0]}-{cluster.ports[-1]} "
        f"numgen random mod 100 < {loss_percent} drop\n"
        for port_field in ("sport", "dport")
    )
    with cluster.resources.enter_context(ExitStack()) as cleanup:
        run_nft(f"table ip {table} {{\nchain input {{\ntype filter hook input priority 0\n{rules}}}\n}}\n")
        cleanup.callback(run_nft, f"delete table ip {table}")
        yield
