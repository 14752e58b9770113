"""Black-box acceptance tests. They use only the commands, cluster.json and the HTTP API, and no code of the product."""
