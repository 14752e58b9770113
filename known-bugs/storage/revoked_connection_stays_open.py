"""guard-11 (L26): a connection whose token was revoked stays open on the threads of authenticated callers.

Expected: its calls get 401, and the node closes it within 10 s. With --control the token stays valid, and the connection open.
"""

import http.client
import sys
import time

from storage_cluster import Cluster, SetupError, create_chain, run_main


def main():
    is_control = "--control" in sys.argv
    with Cluster(create_chain([1])) as cluster:
        cluster.start_nodes()
        domain = cluster.domains["a"]
        token = domain.send_until_final("POST", "/v1/domain/tokens", "operator", {"id": "old"}).body["token"]
        connection = http.client.HTTPSConnection(
            domain.nodes[0].url.removeprefix("https://"), context=domain.tls_context
        )

        def read_status():
            connection.request("GET", "/v1/directory", headers={"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            response.read()
            return response.status

        if read_status() != 200:
            raise SetupError("the new token is not valid")
        first_socket = connection.sock
        if not is_control:
            domain.send_until_final("DELETE", "/v1/domain/tokens/old", "operator")
        try:
            for _ in range(10):
                read_status()
                time.sleep(1)
            is_open = connection.sock is first_socket
        except OSError:
            is_open = False
        print(f"expected is_open={is_control}, got {is_open}")
        return 0 if is_open == is_control else 1


if __name__ == "__main__":
    run_main(main)
