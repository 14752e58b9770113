# money-10: statements put a credit in another period than the ledger

**Found by** model testers of feeds and of the clients.

**How it showed.** A carrier terminated a reservation while the origin was paused across the end of a period. The customer's statement lacked that
carrier's credit, and the two carriers' balances with each other were not opposite.

**Cause.** Domains can release at different times, but both statements dated every domain's credit by their own domain's time.

**Fix.** The origin stores the times that differ from its own and shows them as `released_at_by_domain`. A credit shows `downstream_billing_time`,
which the ledger already had. Both statements use them.

**Options and limit.** One billing time for all domains would let a neighbour backdate a credit into a closed period. A reservation that `adc90eb` has
released keeps the origin's time in the customer's statement.

**Test.** `StatementPeriodIT`.
The simulation's check that an outcome never changes ignores a hop's new release time, as it does the hop's credit.
