"""Topology files, and the paths and prices that follow from them."""

import json
from dataclasses import dataclass
from typing import Any

Json = dict[str, Any]

CUSTOMERS = ("jelvane", "rival", "blocked")
LARGE_CAPACITY_MBPS = 10_000_000


def create_domain(domain_id: str, node_count: int, fee_micros: int, rate_micros: int, **admission: Any) -> Json:
    pricing = {"setup_fee_micros": fee_micros, "micros_per_gbps_hour": rate_micros}
    return {"id": domain_id, "nodes": node_count, "pricing": pricing} | ({"admission": admission} if admission else {})


def create_link(link_id: str, a: str, b: str, owner: str, capacity_mbps: int, **options: Any) -> Json:
    return {"id": link_id, "a": a, "b": b, "owner": owner, "capacity_mbps": capacity_mbps} | options


def create_site(site_id: str, domain_id: str, capacity_mbps: int = LARGE_CAPACITY_MBPS) -> Json:
    return {"id": site_id, "domain": domain_id, "capacity_mbps": capacity_mbps}


@dataclass
class Topology:
    domains: list[Json]
    links: list[Json]
    sites: list[Json]

    def __post_init__(self) -> None:
        self.domains_by_id = {domain["id"]: domain for domain in self.domains}
        self.links_by_id = {link["id"]: link for link in self.links}
        self.site_domains = {site["id"]: site["domain"] for site in self.sites}
        self.owners = self.site_domains | {link["id"]: link["owner"] for link in self.links}
        self.capacities = {link["id"]: link["capacity_mbps"] for link in self.links + self.sites}

    def create_document(self) -> Json:
        customers = [{"id": customer} for customer in CUSTOMERS]
        return {"customers": customers, "domains": self.domains, "links": self.links, "sites": self.sites}

    def format_yaml(self) -> str:
        lines = ["# A topology in block style.", "currency: EUR"]
        for section, entries in self.create_document().items():
            lines.append(f"{section}:")
            for entry in entries:
                for index, (key, value) in enumerate(entry.items()):
                    text = value if isinstance(value, str) else json.dumps(value)
                    lines.append(f"  {' ' if index else '-'} {key}: {text}")
        return "\n".join(lines) + "\n"

    def resolve_domains(self, reservation: Json) -> list[str] | None:
        """Returns the domains of the reservation's path, or None unless it is a loop-free chain between its sites."""
        domain_ids = [self.site_domains[reservation["source"]]]
        for link_id in reservation["path"]:
            link = self.links_by_id[link_id]
            if link["a"] == domain_ids[-1]:
                domain_ids.append(link["b"])
            elif link["b"] == domain_ids[-1] and not link.get("one_way"):
                domain_ids.append(link["a"])
            else:
                return None
        is_loop_free = len(set(domain_ids)) == len(domain_ids)
        return domain_ids if is_loop_free and domain_ids[-1] == self.site_domains[reservation["destination"]] else None

    def compute_usage_micros(self, domain_id: str, mbps: int, duration_s: int) -> int:
        rate_micros: int = self.domains_by_id[domain_id]["pricing"]["micros_per_gbps_hour"]
        return -(-rate_micros * mbps * duration_s // 3_600_000)

    def compute_price_micros(self, domain_id: str, mbps: int, duration_s: int) -> int:
        fee_micros: int = self.domains_by_id[domain_id]["pricing"]["setup_fee_micros"]
        return fee_micros + self.compute_usage_micros(domain_id, mbps, duration_s)


def list_links(reservation: Json) -> list[str]:
    """Returns every link that the reservation loads, access links included."""
    return [reservation["source"], *reservation["path"], reservation["destination"]]
