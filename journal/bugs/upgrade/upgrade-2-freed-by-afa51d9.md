# upgrade-2: a feed read `ok` after a carrier on afa51d9 had freed it

**Found by** a model tester of upgrades.

**Symptom.** After a replacement's 410, that carrier sold the capacity again.

**Cause.** afa51d9 frees the old reservation when it commits the replacement.

**Options.** No signal asks afa51d9 whether it has an allocation. Its receipts have no version byte, which identifies it.

**Fix.** If the release of a written-off replacement returns such a receipt, and the paths share a carrier before the dead one, the origin terminates the old
reservation. A carrier beyond the dead one returns no receipt, so `AllocationCheck` asks the old path. One without afa51d9 answers a `SUPERSEDE` of the old
reservation. Otherwise the quote of an equal replacement shows who lacks the allocation, because that domain offers no credit.

**Cost and limits.** A receipt names no domain, so the termination can be needless. A quote proves nothing if the carrier has no setup fee or a rule refuses it. The first version terminated then,
and a model reviewer showed that this ended intact feeds. Those cases now stay undetected.
The written-off replacement stays `RELEASING` until the old path has answered. Until the write-off, afa51d9 may sell the old capacity, which no upgraded domain can prevent.

**Options for the undetected cases.** None of these was built, and there is no proof that they must fail.

| Option | Obstacle |
| --- | --- |
| Compare the `max_mbps` of two oversized quotes, with and without `replaces` | An earlier domain refuses first, and a booking between the two would terminate an intact feed. |
| Have the last upgraded domain send a recovery's `Trace`, whose answer has the release receipts | The first domain that has committed answers it, so it misses a second one on afa51d9. |
| Book an equal replacement, which restores a freed allocation | A rule that refuses the quote refuses that too. Only an impaired feed can be rerouted without its customer. |

**Test.** `LegacyReplacementTest`, in which a domain acts as afa51d9 does.
