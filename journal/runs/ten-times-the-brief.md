# Ten times the brief, in three data centres

## Questions

One 32-core machine cannot run 1,800 nodes at these rates, or give a transit domain and its neighbours their own cores. So it cannot answer these:

1. Do 600 domains in three sites, 20 ms apart, serve 30,000 setups/s with a p99 of 400 ms? Is the slowest request within 2 s when a site is lost at 15,000/s?
2. At 60,000/s, do they refuse nothing that fits, and keep 80% of their capacity?
3. Does one transit domain reach 100,000 setups/s? If not, what limits it?

On `4c695a28`, a machine of 8 vCPUs with 70 leaders used 6.6 cores at 30,000/s, and one with 100 followers 2.3. With all leaders in one site, that site
needs 12 machines and the others 6 each. Six more run the four hubs, and three the generators. The transit domain reuses some of them.
