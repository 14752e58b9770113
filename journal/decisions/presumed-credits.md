# Presumed credits and adjustments

## Problem

Four bugs had one cause: [dead-10](../bugs/dead/dead-10-credits-beyond.md), [dead-18](../bugs/dead/dead-18-written-off-origin.md), [dead-19](../bugs/dead/dead-19-write-off-during-release.md), and intent-3, in which a returning
carrier credited an outage that the origin had never learnt of (29.3 million micros in its ledger, 1.9 million more than the customer saw). The origin showed a guess about far ledgers as a fact, and
nothing corrected those ledgers later. The first three have proofs that no protocol makes both sides of a dead carrier write the same credit. All assume one immutable credit.

## Options

| Option | Result |
| --- | --- |
| Narrow the doubt further | Three rounds had done that: reports of a release's progress, `release_crossed`, `tiers_presumed`. Each moved the doubt to the last signal, and two caused bugs of the restore (recovery-41, -47). |
| Correct the customer's credit when the carrier returns | A statement that was final would change months later. |
| The presuming domain bears the difference | It needs no trust and one entry, but a carrier would pay for another's time, and the credit shown for a hop would never equal that hop's ledger. |
| **Later domains adopt the presumed credits** | Taken. The customer's amount is final, and the ledgers converge whenever they can communicate. |

## Design

- **Figures, not facts.** The `RELEASE` has each later domain's time and extra credit. Recomputing those from the disruptions would need less trust, but a recovery returns a credit without its disruptions, and a credited
  record gains further ones. An upstream neighbour could already claim a full credit for a live reservation. It can now do so for a released one too, up to the price and 16 times, and `reconcile` reports each.
- **Hop by hop.** A domain adopts, answers, and then owes the figures to the next one, through the same table and sweep as its own presumptions. Waiting for the next one's answer would leave a live border
  unequal if the presumer died meanwhile.
- **The lowest index prevails.** Two domains of one path can presume. The index in the path orders their figures without any counter that a restore could lose.
- **Only explicit figures cause an adjustment.** The first design also adjusted on any `RELEASE` that shows an unconfirmed attempt. A transit domain that does not adjust still relays that mark, so a live border would have differed.
  Now the domain that gets too little for such an attempt presumes the full refund itself. The one exception is an `ABORT`, whose sender has no charge.
- **Two entries if the billing time moves.** The first design had one entry with the difference. But the two sides had dated the credit differently, so sums by period would never agree. With a reversal and a new entry, `carrier statement` needed one line.
- **An index by reservation for `reconcile`.** A map of all adjustments would grow with a hub's write-off.
- **The answer waits for the deposit.** An adjustment has no receipt, so that a restore rebuilds the original credit and then the adjustments. The first version answered once it was durable, and a total loss
  in the next moment lost it for good (`AdjustmentTest.adjustmentIsRepeatedIfItsDepositHasReachedNoWitness`).

A release also got one status with checked transitions (`ReleaseStatuses`) in place of its flags of progress. The remaining flags are inputs of the price, or say whether the upstream neighbour has asked yet.

## Evidence

After the dead carrier's return, the simulation now requires that every ledger equals the origin's hops and that every border agrees in amount and billing time. With the adjustment of written credits
disabled, 10 of 100 seeds of `abstractBackendFinishesAroundADeadCarrier` fail; with it, none of 600.

## Cost

A release that has crossed a carrier which dies before the answer is now always credited as a termination, so the customer gets more than the tiers give. If that carrier never returns, the ledgers beyond
it keep the difference in more runs than with the reports. `audit` accepts that only for a presumed hop behind a domain that it cannot read.

A neighbour of the previous release ignores the figures. Its first answer ends the repetition, so its later upgrade corrects nothing.

## Tests that were replaced

| Test | Asserted | Now |
| --- | --- | --- |
| `WriteOffTest.releaseThatHasCrossedTheDeadCarrier*`, `WriteOffDuringReleaseTest` | Both sides credit by the tiers without the carrier | `AdjustmentTest` in the simulation and in `acceptance/`: all ledgers and borders equal the customer's credit after the return |
| `CreditTest.originCreditsWhatCarriersKeepOfAWrittenOffGroup` | The origin bears what carriers keep of a 410 | `carriersReturnWhatTheyHaveKeptOfAWrittenOffGroup`: every domain's net amount is 0 |
| The three cases of `DepositTest` with `writeOffDuringRelease` | A credit of 0 survives a restore | The presumed credit of a running feed does, which a second write-off would change |
| The tiers' case in `WriteOffLedgerChecker`, before the return | Both sides agree on a crossed release | All agree on every release, after the return |

## The statuses of a release

| Status of a release | Meaning | Ends with |
| --- | --- | --- |
| `DEFERRED` | Freed by a termination or a replacement | The origin's `RELEASE`, or a write-off |
| `PENDING` | Freed; the credit waits for the next domain | `RELEASED`, or a write-off |
| `PRESUMED` | Credited with figures that the next domain has not stated | A `RELEASED` that acknowledges them |
| `SETTLED` | Credited, and both sides agree | An adjustment, which makes it `PRESUMED` again |

The `RELEASE` of a [presumed credit](../../docs/carrier/disruptions.md#presumed-credits-and-adjustments) has the figures of all later domains, and the presumer's index in the path. The receiver adopts them unless it has those of a lower index,
answers at once, and passes them on itself. A domain that knows that the attempt was never confirmed presumes a full refund if the answer has less.
