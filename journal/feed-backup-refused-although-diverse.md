# feed-36 and feed-37: a revision gets `no_route` although the backup could be diverse

**Found by** model testers of the clients (feed-36) and of the core (feed-37).

**Cause.** feed-36: a new backup is one reservation, so it must avoid the paths of all the primary's parts at once. feed-37: a revision of `path` moves a backup
only if that shares a link with the new path, whereas diversity also covers transit carriers.

**Still open.** Neither was attempted. The first needs a backup that is split where the primary changes its path, at a setup fee for each part. The second needs
the domains of the new path in `FeedPlanner`.

**Test.** `known-bugs/clients/backup_refused_after_partial_reroute.py` and `known-bugs/core/path_revision_refused_beside_backup.py` are expected to fail.
