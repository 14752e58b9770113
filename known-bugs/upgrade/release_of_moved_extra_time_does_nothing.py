"""F26: the DELETE of extra time gets 200 and releases nothing, if adc90eb has moved the feed to another day.

OLD_LAUNCHER is that of adc90eb. With --control, the move follows the upgrade.
Cause: that move has released the extension, and has not recorded which reservation carries its time.
"""

from federation import Federation, create_diamond, create_request, format_hour, parse_hour, run_main


def run_test(old_launcher, is_control):
    with Federation(create_diamond(), old_launcher) as federation:
        federation.reserve_bandwidth("match", create_request(0, 2))
        federation.reserve_bandwidth("extra", {"extends": "match", "duration_s": 3600})
        if is_control:
            federation.upgrade_domains()
        federation.call_origin("PUT", "feeds/match/revisions/postponed", {"start": format_hour(24)}, 201)
        if not is_control:
            federation.upgrade_domains()
        federation.call_origin("DELETE", "reservations/extra")
        end_hour = parse_hour(federation.call_origin("GET", "feeds/match")["end"])
        print(f"expected end_hour=26, got {end_hour}")
        return end_hour == 26


if __name__ == "__main__":
    run_main(run_test, "adc90eb")
