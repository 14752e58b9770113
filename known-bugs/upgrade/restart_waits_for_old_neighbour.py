"""O21: after a restart of all its nodes, an upgraded domain serves nothing beside a neighbour on 92ab653, which sends no evidence.

OLD_LAUNCHER is that of 92ab653. With --control, the neighbour is upgraded too.
"""

from federation import NEW_LAUNCHER, Federation, create_chain, create_request, poll_until, run_main


def run_test(old_launcher, is_control):
    with Federation(create_chain("ad"), old_launcher) as federation:
        federation.reserve_bandwidth("match", create_request(0, 2))
        upgraded_ids = "ad" if is_control else "a"
        federation.stop_domains(upgraded_ids)
        federation.start_domains(upgraded_ids, NEW_LAUNCHER)
        federation.wait_for_sessions()
        request = create_request(2, 4)
        return poll_until(
            lambda: federation.send_once("a", "jelvane", "PUT", "/v1/reservations/next", request)[0] == 201, 20
        )


if __name__ == "__main__":
    run_main(run_test, "92ab653")
