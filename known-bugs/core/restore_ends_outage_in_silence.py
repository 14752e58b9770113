"""K22; D5, F14: a restored owner ends an outage that it has lost, and does not tell its operator which one.

V20 describes the end of the outage. This script also accepts that, if the operator was told before the resume.

Steps:
1. Book a running feed over the link `sea-cable` of carrier b. Back b up.
2. b declares an outage of the link, and the feed is `impaired`.
3. Restore b. --control restores from a backup that follows step 2. Wait 5 s in `awaiting_resume`, and resume.

Expected: the feed stays `impaired`, or b's recovery report or log names the link before the resume.
At adc90eb: nothing names it. The feed gets `restored` and reads `ok`, and the link is sold again.
Cause: OutageVerifier.relayQuery drops the origin's query while the domain is suspended, and afterwards ends an unknown outage.
"""

import json
import time

from federation import (
    Federation,
    create_domain,
    create_link,
    create_request,
    create_site,
    format_time,
    run_script,
    wait_until,
)


def check_outage(is_control):
    links = [create_link("sea-cable", "a", "b", owner="b")]
    with Federation(
        [create_domain(i) for i in "ab"], links, [create_site("stadium", "a"), create_site("studio", "b")]
    ) as federation:
        start_s = int(time.time()) - 60
        federation.call_checked("a", "PUT", "reservations/final", create_request(start_s=start_s))
        backup_file = federation.create_backup("b")
        federation.call_checked(
            "b",
            "PUT",
            "domain/outages/cut",
            {"link": "sea-cable", "start": format_time(start_s), "end": format_time(start_s + 7200)},
        )
        wait_until(
            "the feed is impaired", lambda: federation.call_checked("a", "GET", "feeds/final")["health"] == "impaired"
        )
        time.sleep(2)

        backup_file = federation.create_backup("b") if is_control else backup_file
        log_length = len(federation.read_log("b"))
        federation.restore_domain("b", backup_file)
        federation.wait_for_state("b", "awaiting_resume")
        time.sleep(5)
        is_reported = "sea-cable" in json.dumps(federation.get_recovery("b")) + federation.read_log("b")[log_length:]
        federation.run_carrier("b", "resume")
        time.sleep(5)
        health = federation.call_checked("a", "GET", "feeds/final")["health"]
        print(f"expected health=impaired or is_reported=True, got health={health} and is_reported={is_reported}")
        return health == "impaired" or is_reported


run_script(check_outage)
