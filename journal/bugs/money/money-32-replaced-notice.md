# money-32: a recovery lost the credit of a withdrawn outage

**Found by** a model's [check of the promises](../../runs/promise-check-of-0.5.0.md), once, with two carriers in a restore. A simulated scenario reproduced it with one restore.

**Symptom.** The customer had seen `impaired`, and released the reservation while its restored origin had not yet learnt of the outage again. The owner then withdrew the outage.
Every carrier credited a plain release: 790,604 of 5,233,381 micros, without the setup fees and by the refund tiers. All ledgers agreed, so neither `audit` nor `reconcile` showed it.

**Cause.** The owner keeps a withdrawn outage until every origin has answered its notice, so that a `RELEASE` can [collect it](money-5-overtaken-notice.md). A recovery has the withdrawal announced again
by a second sweep, whose notice replaced the unanswered one. The first sweep took the end of its entry for an answer, completed, and removed the outage.

**Options.**

| Option | Verdict |
| --- | --- |
| Keep the outage while any notice of it is in memory | An evicted notice is not, so the removal could still be early. |
| Mark the first sweep as interrupted | Nothing would complete it, so the outage would stay until the next leader. Restarting it would replace the second sweep's notices in turn. |
| The new entry counts for both sweeps (chosen) | `Outbox.replace`. If the entry is evicted, both start again. |

**Test.** `CreditTest.releaseCollectsAWithdrawnOutageThatARecoveryAnnouncesAgain`.
