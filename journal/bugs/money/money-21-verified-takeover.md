# money-21: a false replacement backdated a refund

**Found by** a model tester of the fix of money-12.

**Symptom.** An upstream neighbour could name any replacement, and get the refund of delivered time. The fix of money-12 had also given up the rule that a release time over 60 s old is replaced.

**Cause.** A domain kept the time of every `RELEASE` that named a replacement.

**Options.** A finding would only report the loss. Crediting everything as of a verified takeover would let a replacement of 1 Mbps backdate a large refund. Verifying only one's own commit would leave the carriers that are only on the old path.

**Fix.** The release time is bounded again. A domain adds the missed refund of the bandwidth and time that a verified replacement has charged too. It has either committed that replacement,
or its downstream neighbour attests one in `RELEASED`. A write-off keeps its time only with a disruption that `reconcile` reports.

**Cost and limits.** After a delay of over 60 s, what the replacement does not keep is refunded from the later time, as with a late release. The carriers behind the last one that both paths share accept the claim and report it ([money-12](money-12-delayed-commit.md)).

**Test.** `CreditTest.falseReplacementBackdatesNoRefund` and `attestedCreditIsRecoveredFromDownstream`. `delayedCommitChargesNoSecondTwice` replaces `delayedCommitKeepsTheTimeOfTheTakeover`, which required the old time. It requires each amount and each domain's own time.
