"""D7, V18: a restored origin does not report again the outage of a reservation that a reroute has replaced.

Steps: back a up. b declares an outage of the path of `match`, and a reroutes it. Restore a. --control takes the backup after the reroute.

Expected: the event feed has `impaired` and `restored`, as it had before the restore.
"""

import time

from federation import Federation, create_domain, create_link, create_request, create_site, run_script, wait_until


def check_events(is_control):
    links = [create_link(link_id, "a", "b", owner="b") for link_id in ("first", "second")]
    sites = [create_site("stadium", "a"), create_site("studio", "b")]
    with Federation([create_domain(i) for i in "ab"], links, sites) as federation:

        def list_event_types():
            return [event["type"] for event in federation.list_events("a")]

        match = federation.call_checked("a", "PUT", "reservations/match", create_request())
        backup_file = None if is_control else federation.create_backup("a")
        outage = {"link": match["path"][0], "start": match["start"], "end": match["end"]}
        federation.call_checked("b", "PUT", "domain/outages/cut", outage)
        wait_until("the reroute is complete", lambda: {"impaired", "restored", "replaced"} <= set(list_event_types()))
        print(f"before the restore: {list_event_types()}")
        federation.restore_and_resume("a", backup_file or federation.create_backup("a"))
        wait_until("the reroute is reported again", lambda: "replaced" in list_event_types())
        # The owner of the link repeats its notices after the recovery.
        time.sleep(5)
        print(f"after the restore: {list_event_types()}")
        return {"impaired", "restored"} <= set(list_event_types())


run_script(check_events)
