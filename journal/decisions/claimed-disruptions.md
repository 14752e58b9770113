# False outages and terminations

Commit `e7d2747`.

A disruption exempts a reservation from every carrier's refund tiers. A neighbour can claim one in `DISRUPTED` or `RELEASE`, and no carrier can verify
another's link.

| Option | Verdict |
| --- | --- |
| Keep the tiers for another carrier's disruption | The customer would pay for a feed that was not delivered. |
| Have the blamed domain sign its claim | It stops only a claim in another's name. A neighbour can still blame itself, or declare a real outage of one second. |
| Fail `reconcile` on a claim | Every true outage would fail it. |
| List each such credit in the signed statement, with the blamed domain, link and interval (chosen) | The carrier has evidence to bill or dispute. A claim in the reporter's own name is listed only if its configuration log or its terminations do not have it. |

The credit names its attempt, so the scan of the ledger reads a segment only for disrupted reservations. A credit that a transit domain has recovered from a
neighbour has the amount but not the claim, and is not listed.
