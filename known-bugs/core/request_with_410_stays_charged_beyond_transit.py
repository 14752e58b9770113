"""D18, B4, B12: a running request that gets 410 behind a dead transit carrier stays charged in the carriers beyond it.

Steps: a group has one member on a, b, c, d from 10 minutes ago (--control: on a later day), and one on a, e. d is paused after its
vote, so that c commits and COMMITTED does not return. b is killed, d resumes, and a and c write b off. The group gets 410.

Expected: each ledger credits its charge in full. Actual: c and d keep the price of the time until c's write-off.
Cause: WriteOff.endAllocations at c terminates from the time of the order, because c cannot know that the request was never confirmed.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from federation import (
    Federation,
    create_domain,
    create_link,
    create_request,
    create_site,
    require,
    run_script,
    wait_until,
)


def check_credits(is_control):
    links = [create_link(link_id, *link_id) for link_id in ("ab", "bc", "cd", "ae")]
    sites = [create_site("stadium", "a"), create_site("studio", "d"), create_site("gate", "e")]
    with Federation([create_domain(i) for i in "abcde"], links, sites) as federation, ThreadPoolExecutor() as executor:
        request = create_request(start_s=None if is_control else int(time.time()) - 600)
        members = [request | {"request_id": "far"}, request | {"request_id": "near", "destination": "gate"}]
        outcome = federation.stall_commit(executor, "match", {"reservations": members}, "d", "e")
        wait_until("c has committed", lambda: federation.read_listing("c", "charges"))
        federation.kill_nodes(federation.list_nodes("b"))
        federation.signal_nodes(federation.list_nodes("d"), signal.SIGCONT)
        for domain_id in "ac":
            federation.call_checked(domain_id, "POST", "domain/write-offs", {"neighbour": "b", "reason": "insolvent"})
        require(outcome.result()[0] == 410, f"the group got {outcome.result()}")
        credit = wait_until("c has credited", lambda: federation.read_listing("c", "credits"))[0]["amount_micros"]
        charge = federation.read_listing("c", "charges")[0]["amount_micros"]
        print(f"c has charged {charge} and credited {credit}")
        return charge == credit


run_script(check_credits)
