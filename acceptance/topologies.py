"""The federations under test. Every domain X has the site `site-X`. The irregular prices need rounding."""

from acceptance.topology import Json, Topology, create_domain, create_link, create_site


def create_topology(domains: list[Json], links: list[Json], *extra_sites: Json) -> Topology:
    sites = [create_site(f"site-{domain['id']}", domain["id"]) for domain in domains]
    return Topology(domains, links, sites + list(extra_sites))


def create_sized_domains() -> list[Json]:
    """Domain nK has K nodes."""
    return [create_domain(f"n{size}", size, 1000 * size + 1, 333_337 * size) for size in (1, 2, 3, 4, 5, 7)]


# On CHAIN_PATH, n1 and n5 own no link, n4 owns one, and n2, n3 and n7 own two each, access links included.
CHAIN = create_topology(
    create_sized_domains(),
    [
        create_link("l31", "n3", "n1", "n3", 100_000),
        create_link("l12", "n1", "n2", "n2", 100_000),
        create_link("l24", "n4", "n2", "n2", 100_000),
        create_link("l45", "n4", "n5", "n4", 10_000),
        create_link("l57", "n5", "n7", "n7", 100_000),
    ],
    create_site("small-n3", "n3", 5000),
    create_site("small-n7", "n7", 5000),
)
CHAIN_PATH = ["l31", "l12", "l24", "l45", "l57"]

RING_CAPACITY_MBPS = 30_000
RING = create_topology(
    create_sized_domains(),
    [
        create_link("l35", "n3", "n5", "n5", RING_CAPACITY_MBPS),
        create_link("l54", "n5", "n4", "n5", RING_CAPACITY_MBPS),
        create_link("l47", "n4", "n7", "n4", RING_CAPACITY_MBPS),
        create_link("l72", "n7", "n2", "n7", RING_CAPACITY_MBPS),
        create_link("l21", "n2", "n1", "n2", RING_CAPACITY_MBPS),
        create_link("l13", "n1", "n3", "n3", RING_CAPACITY_MBPS, one_way=True),
        create_link("l31", "n3", "n1", "n1", RING_CAPACITY_MBPS, one_way=True),
    ],
)

# Nine equal routes of three domains from west to east, one of four domains, and a domain without links.
TRANSIT_IDS = [f"t{index}" for index in range(9)]
MESH = create_topology(
    [
        *(
            create_domain(domain_id, 1, 100 + index, 70_001 + index)
            for index, domain_id in enumerate(["west", "east", "long1", "long2", "isolated"])
        ),
        *(create_domain(domain_id, 1, 105, 70_006) for domain_id in TRANSIT_IDS),
    ],
    [
        *(create_link(f"west-{transit}", "west", transit, transit, 100_000) for transit in TRANSIT_IDS),
        *(create_link(f"{transit}-east", transit, "east", "east", 1000) for transit in TRANSIT_IDS),
        create_link("west-long1", "west", "long1", "west", 100_000),
        create_link("long1-long2", "long1", "long2", "long2", 1000),
        create_link("long2-east", "long2", "east", "long2", 100_000),
    ],
)

# a - b = c <-> d -> e, where b has admission rules, b and c share parallel links, and the rest are one-way links.
RULES = create_topology(
    [
        create_domain("a", 3, 5_000_000, 1_200_000, max_request_mbps=9000),
        create_domain(
            "b", 1, 7, 1, max_request_mbps=8000, max_duration_s=7200, denied_customers=["blocked"], denied_origins=["d"]
        ),
        create_domain("c", 1, 0, 0, denied_customers=[]),
        create_domain("d", 1, 1, 9_007_199_254_741),
        create_domain("e", 1, 3, 999_983),
    ],
    [
        create_link("ab", "a", "b", "a", 100_000, one_way=False),
        create_link("bc1", "b", "c", "b", 10_000),
        create_link("bc2", "b", "c", "c", 10_000),
        create_link("cd", "c", "d", "c", 20_000, one_way=True),
        create_link("dc", "d", "c", "c", 20_000, one_way=True),
        create_link("de", "d", "e", "e", 20_000, one_way=True),
    ],
    create_site("second-a", "a"),
)

# west - hub - (cheap | costly) - east. Both routes have four domains, and `costly` is the most expensive domain.
FORK = create_topology(
    [
        create_domain("west", 3, 11, 100_003),
        create_domain("hub", 3, 13, 200_003),
        create_domain("cheap", 1, 17, 300_007),
        create_domain("costly", 1, 19, 900_001),
        create_domain("east", 3, 23, 400_009),
    ],
    [
        create_link("west-hub", "west", "hub", "hub", 110_000),
        create_link("hub-cheap", "hub", "cheap", "cheap", 70_000),
        create_link("cheap-east", "cheap", "east", "east", 70_000),
        create_link("hub-costly", "hub", "costly", "hub", 50_000),
        create_link("costly-east", "costly", "east", "costly", 50_000),
    ],
)

PAIR = create_topology(
    [create_domain("a", 3, 11, 1_000_003), create_domain("b", 3, 13, 700_001)],
    [create_link("ab", "a", "b", "b", 10_000)],
)
