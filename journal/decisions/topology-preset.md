# The `jelvane` preset

## Problem

The preset must have 60 domains and about 400 links, yet shortest paths of 3 to 7 domains and one transit domain on
more than half of them. 80,000 feeds must fit, and a burst of 60,000 more must fill a few links without causing
refusals. These pull against each other: 400 distinct adjacencies would give a mean degree of 13, and in a random graph
of that degree nearly every pair is within two links.

## Options

| Option | Result |
| --- | --- |
| A random graph with 400 adjacencies | Not built, for the reason above. |
| Six layers with parallel links, uplinks drawn at random | Built. The longest shortest path had 6 domains for each of seeds 1 to 3, even with the best of 32 candidate graphs. |
| The same, with two fixed chains that share no backbone | Chosen. Paths of 3 to 7 domains for seeds 1 to 3. |

The wrong guess was that some random pair of dual-homed carriers would happen to lack a common backbone. With two
uplinks at each layer, almost every access carrier reaches the hub by a shortest route.

The layers are stadium access (26 domains), metro (10), regional (8), backbone (4, fully meshed), studio regional (4)
and studio access (8). The layering bounds the path length for any seed and size. The hub's share is not bounded, so the
generator draws 32 graphs and keeps the one nearest to 60%. A higher share would only overload one domain.

## Capacities

The generator computes each link's expected share of the traffic exactly, with every shortest route equally likely,
once for the skewed workload (Zipf, exponent 0.8) and once for a uniform one.

- An ordinary link gets twice its larger expected load at 140,000 feeds, and at least 1% of the total load.
- Four busy links, whose load differs least between the two workloads, get 88% of their smaller expected load. So they
  fill late in the burst under either workload. Each has a parallel link that takes the overflow.
- Every stadium gets twice the load of the busiest stadium, and likewise every studio. An access link has no
  alternative, and a client may rank the sites differently.

The capacities are therefore far above those of real circuits: 140,000 feeds are 700 Tbps.

## Results

These come from a counter model (`KickoffModel` in the tests), not from running brokers. It books 140,000 feeds, with
at most 8 attempts each. In every row the first 80,000 fitted without filling a link, and more than 99.5% of the rest did.

| Seed | Workload | Mean domains per path | Busiest transit domain | Full links | Rerouted feeds |
| --- | --- | --- | --- | --- | --- |
| 1 (the preset) | skewed | 5.04 | 58.8% | 4 | 947 |
| 1 | uniform | 5.17 | 59.0% | 4 | 908 |
| 2 | skewed | 5.01 | 60.8% | 4 | 1,557 |
| 2 | uniform | 5.16 | 60.3% | 4 | 1,424 |
| 3 | skewed | 5.01 | 60.0% | 4 | 1,002 |
| 3 | uniform | 5.15 | 60.3% | 4 | 1,090 |

The rerouted feeds are about 1.5% of the burst, so the time of a second attempt can show in its p99.
