# stop-2: a decided change stopped every leader

**Found by** three model testers, of feeds, libraries and guards. A group that released a feed of 255 backups, or one more backup for a feed with many
extensions, made each leader exit, also after a restart.

**Cause.** The confirmation is built after the decision is durable, and exceeded the 8 MiB of a Raft batch. It held each release record, whose receipt
had the feed's whole intent, and rewrote each part of the primary with the IDs of all backups.

**Fix.** Release records now follow the atomic entry, and that entry begins at most one page of releases (stop-3). Answers derive `extensions` and
`backups`, and a row stores them only at its release. `GroupSize` bounds the rest before the request is recorded, so a change of a large feed that
rewrites little is no longer rejected. Input limits alone would not have started a stopped domain. Storing only short lists was rejected: one backup
can still change 1,023 rows with 5 KiB of labels each. The cost is a lookup of the feed for each read, retry and listed reservation.

**Test.** `LargeFeedTest` proposed entries of 9.3 and 10.0 MB without the fix; the simulation now fails on such an entry. `test_stopped_upgrade.py`
starts a domain that `adc90eb` had stopped, and `limits_without_election.py` uses the limits together.
