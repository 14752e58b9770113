# dead-1: a 201 became 410

**Found by** a model reviewer of the write-off design. A model tester of write-offs then showed it on real processes.

**Symptom.** A plain request got 201. The origin's leader failed, a carrier on the path failed for good and was written off, and the retry got 410.

**Cause.** `Transaction.confirm` answered before its completion record was durable. The next leader found the request in `COMMITTING`, and could not
distinguish "answered 201" from "`COMMIT` never arrived".

**Options.** Treating every inherited commit as confirmed gives 201 for a request that a carrier has never committed. Waiting for the dead carrier never ends.

**Fix.** The answer waits for the completion record, as that of a group or replacement always did. Rule 6 stays for restored states and for leaders of earlier releases.

**Cost.** A third replication round in the origin for each plain setup. docs/reference/performance.md has the figures.

**Test.** `SafetyRuleTest.rule7CommitsConfirmationBeforeAnswering`, which the mutation `rule7-uncommitted-confirmation` fails. That mutation replaces
`rule8-early-confirmation`, which no longer changes an answer: the completion follows the decision in the same log. `rule6NeverAnswersPendingAfterConfirmed` asserted the
early answer as a step of its setup, and no longer does.

**Measured** at `7e900f8`, together with the other fixes since `adc90eb`, in three alternating runs: the kickoff's p50 rose from 22.7 to 31.3 ms, and its p99 from 31.0 to 40.7 ms.
That is 38% of the median, where `two-rounds.md` suggested 15%. This fix was not measured alone.
