# recovery-49: an outage that is withdrawn during a recovery returns

**Found by** CI: `test_mixed_faults` ended with four reservations `impaired` by an outage that its operator had withdrawn.

**Cause.** The outage was declared in the second in which its owner was killed. The owner's changes show its deposit's return a second after the restored leader's election, and no withdrawal. So the repeated
`DELETE` must have arrived in that second, and got 404, which an operator takes for "withdrawn already". The twin: if the operator has declared the outage again, the `DELETE` ends only that declaration, and the deposit returns the first.

**Options.** A 503 only for an unknown ID would leave the twin. Remembering withdrawals of unknown IDs needs a new record.

**Fix.** `GET` and `DELETE` of an outage wait for the end of the scans, as a termination does. `PUT` does not.

**Cost and limit.** Beside a dead neighbour, a restored domain cannot withdraw an outage before `resume --force`. That needs a quorum of the [witnesses](../../decisions/witnesses.md), or gives their deposits up for good,
so the outage cannot return afterwards: `DepositTest.abandonedOutageStaysWithdrawn`.

**Test.** `DepositTest.withdrawalWaitsForTheDepositOfItsOutage` failed in both cases before the fix.
