"""F18, F23, S14: a revision of `path` is refused although the backup can be diverse.

Steps: a feed has its primary across c and its backup across b. The revision fixes the primary on the links parallel to the backup
(--control: on its very links). The route across c is free for the backup.

Expected: 201 with the backup across c, as in the control. Actual: 409 `no_route`.
Cause: FeedPlanner.isUnchanged moves a backup only if it shares a link with the new path, but diversity also covers transit carriers.
"""

from federation import Federation, create_domain, create_link, create_request, create_site, run_script


def check_revision(is_control):
    links = [create_link(link_id, *link_id[:2]) for link_id in ("ab1", "ab2", "bd1", "bd2", "ac", "cd")]
    sites = [create_site("stadium", "a"), create_site("studio", "d")]
    with Federation([create_domain(i) for i in "abcd"], links, sites) as federation:
        federation.call_checked("a", "PUT", "reservations/final", create_request(path=["ac", "cd"]))
        federation.call_checked("a", "PUT", "feeds/final/revisions/protect", {"backup": True})
        backup = federation.call_checked("a", "GET", "reservations/final:backup")
        path = backup["path"] if is_control else [link_id[:2] + "21"[int(link_id[2]) - 1] for link_id in backup["path"]]
        status, answer = federation.call_until_final("a", "PUT", "feeds/final/revisions/move", {"path": path})
        feed = federation.call_checked("a", "GET", "feeds/final")
        print(
            f"{status=}, refusal={answer.get('refusal')}, health={feed['health']}, {[row['path'] for row in feed['reservations']]}"
        )
        return status == 201 and feed["health"] == "ok"


run_script(check_revision)
