"""F26: a carrier on adc90eb refuses the remainder of a partial release during an outage, so the DELETE of moved extra time gets 503.

OLD_LAUNCHER is that of adc90eb. A feed has a match (0-3 h) and two extensions (3-4 h and 4-5 h), and is postponed by 24 h, which merges
them into one reservation. The access link of the last carrier, which is not upgraded, has an outage in the last hour. The customer releases
the first extension. With --control, that carrier is upgraded too.

Expected: 200. Actual: 503, and the extra time stays booked.
Cause: the release buys the later part of the reservation again. The old carrier drops the mark `split`, and sells nothing during an outage.
"""

from federation import Federation, SetupError, create_chain, create_request, format_hour, poll_until, run_main


def run_test(old_launcher, is_control):
    with Federation(create_chain("ad"), old_launcher) as federation:
        federation.upgrade_domains("ad" if is_control else "a")
        federation.reserve_bandwidth("match", create_request(0, 3))
        for request_id in ("extra-1", "extra-2"):
            federation.reserve_bandwidth(request_id, {"extends": "match", "duration_s": 3600})
        federation.call_origin("PUT", "feeds/match/revisions/postponed", {"start": format_hour(24)}, 201)
        outage = {"link": "studio", "start": format_hour(28.25), "end": format_hour(28.5)}
        status, body = federation.send_request("d", "operator", "PUT", "/v1/domain/outages/works", outage)
        if status not in (200, 201):
            raise SetupError(f"the outage got status={status}: {body}")

        def send_release():
            release_status, answer = federation.send_once("a", "jelvane", "DELETE", "/v1/reservations/extra-1")
            print(f"DELETE got status={release_status}: {answer.get('detail')}")
            return release_status == 200

        return bool(poll_until(send_release, 5, 1))


if __name__ == "__main__":
    run_main(run_test, "adc90eb")
