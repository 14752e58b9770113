"""An origin on adc90eb computes `cost_micros` by its own rules, which differ from those of an upgraded carrier on the path.

OLD_LAUNCHER is that of adc90eb. The carrier refunds no setup fee for the replacement of a reservation that has ended. The revisions
before that have the right cost. With --control, the origin is upgraded too.
"""

import time

from federation import Federation, create_chain, create_domain, create_request, format_hour, run_main

REFUND_TIERS = [{"min_notice_s": 0, "refund_percent": 37}]


def measure_error_micros(federation, feed_id, path, body):
    """Returns by how much the change of the feed's net cost exceeds the answer's `cost_micros`."""
    before_micros = federation.call_origin("GET", f"feeds/{feed_id}")["net_micros"]
    cost_micros = federation.call_origin("PUT", path, body, 201)["cost_micros"]
    return federation.call_origin("GET", f"feeds/{feed_id}")["net_micros"] - before_micros - cost_micros


def run_test(old_launcher, is_control):
    topology = create_chain("ad")
    topology["domains"][1] = create_domain("d", rate_micros=3_333_337, refund_tiers=REFUND_TIERS)
    with Federation(topology, old_launcher) as federation:
        federation.upgrade_domains("ad" if is_control else "d")
        federation.reserve_bandwidth("match", create_request(0, 9, 777))
        errors_micros = [
            measure_error_micros(federation, "match", f"feeds/match/revisions/{mbps}", {"mbps": mbps})
            for mbps in (425, 607, 272, 850, 128, 663)
        ]
        if any(errors_micros):
            raise RuntimeError(f"the revisions have errors_micros={errors_micros}")
        federation.reserve_bandwidth(
            "ended", {"source": "stadium", "destination": "studio", "mbps": 100, "duration_s": 2}
        )
        time.sleep(3)
        replacement = {"request_id": "next", "replaces": "ended", "start": format_hour(0), "duration_s": 100}
        errors_micros.append(measure_error_micros(federation, "ended", "groups/next", {"reservations": [replacement]}))
        print(f"errors_micros={errors_micros}")
        return not any(errors_micros)


if __name__ == "__main__":
    run_main(run_test, "adc90eb")
