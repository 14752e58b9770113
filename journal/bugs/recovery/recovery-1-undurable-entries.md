# recovery-1: a restore of entries that were never durable

**Found by** a model tester of restores. A leader logged a group's decision without a majority, and its successor negotiated the group again. After a restore from the first leader's disk
(`--from-data`), the origin had charged each member twice, and the retry got no answer.

**Cause.** `OfflineBackup` replayed the whole log. A refusal, a tombstone or a release in that tail contradicts the later history in the same way.

**Options.** The recovery cannot undo such an entry, because a ledger never changes. Keeping a follower's tail, which the leader has too, fails if the leader crashed before its own write.

**Fix.** The backup ends at the last position that the disk or a progress file records as committed, and the command reports how many entries it omits. The durable ones return from the neighbours.
A single node keeps its whole log. So do a domain without neighbours, where no other outcome survives, and a disk of `afa51d9` or earlier, which records no commits.

**Cost.** On a follower, or without the progress file, the omitted tail is up to about a second. What no neighbour has of it is lost, and a configuration change in it sets `configuration_lost`.

**Test.** `acceptance/test_surviving_disk.py`.
