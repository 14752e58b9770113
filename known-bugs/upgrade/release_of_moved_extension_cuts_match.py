"""B2, F26: after adc90eb has moved a feed, the DELETE of its first extension releases a part of the match instead.

OLD_LAUNCHER is that of adc90eb. A feed has a match (0-3 h) and two extensions (3-5 h and 5-6 h), and is postponed by 4 h. After the
upgrade, the customer releases the first extension, which is now 7-9 h. With --control, the move follows the upgrade.

Expected: the match (4-7 h) stays booked. Actual: its first hour is released, and the extension's time stays.
Cause: the move has clipped the extension's reservation to 4-5 h, and NamedPart.resolve takes the end of that version for extra time.
"""

from federation import Federation, create_diamond, create_request, format_hour, parse_hour, run_main


def run_test(old_launcher, is_control):
    with Federation(create_diamond(), old_launcher) as federation:
        federation.reserve_bandwidth("match", create_request(0, 3))
        federation.reserve_bandwidth("extra-1", {"extends": "match", "duration_s": 7200})
        federation.reserve_bandwidth("extra-2", {"extends": "match", "duration_s": 3600})
        if is_control:
            federation.upgrade_domains()
        federation.call_origin("PUT", "feeds/match/revisions/postponed", {"start": format_hour(4)}, 201)
        if not is_control:
            federation.upgrade_domains()
        status, _ = federation.send_request("a", "jelvane", "DELETE", "/v1/reservations/extra-1")
        hours = {
            hour
            for reservation in federation.list_booked()
            for hour in range(int(parse_hour(reservation["start"])), int(parse_hour(reservation["end"])))
        }
        print(f"DELETE got status={status}; expected the hours 4, 5 and 6 to stay booked, got {sorted(hours)}")
        return {4, 5, 6} <= hours


if __name__ == "__main__":
    run_main(run_test, "adc90eb")
