# cli-40: the release of moved extra time reported a credit, and released nothing

**Found by** a model tester of the clients.

**Cause.** A sync that moves a feed far, or to another origin, buys the match and its extra time as one reservation. The command repeated the release of the old extension.

**Fix.** If the extension is already released, and one reservation of the row's feed continues past the row's end, the command fails and names `book --sync --overwrite`.

**Limit.** A feed without a schedule has no row to compare with.

**Test.** `SyncIT.rejectsTheReleaseOfExtraTimeThatAMoveHasMerged`, which failed before.
