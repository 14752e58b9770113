# Adding a backup may move the primary

**Problem.** A feed that was booked without `protectable` takes the shortest route, which can cross both routes of the only diverse pair. Its backup was then refused, although the customer could have had one.

| Option | Verdict |
| --- | --- |
| Decide from the directory alone | No further signal, but it misses a diverse route that exists and is full. |
| Fall back inside the transaction | Its members are logged before the first hold, and the quote would need a second implementation. |
| Always replace the primary | Every backup would cost further setup fees, and switch a running feed for nothing. |
| **Quote the backup first, and then the pair** | Chosen. `PlanSelector` already did so to decide on splitting a gap, and serves the quote and the revision alike. |

The cost is one quote before the backup's hold, which is skipped unless the primary has two transit domains: one of any two diverse routes avoids a single domain. Only the first part of the primary
searches for the pair, and the others follow it, since parts that chose opposite routes of the pair would leave none for the backup. A move that cannot be quoted within 700 ms is tried all the same,
because the alternative is a certain refusal.

`FeedBackupTest` has the cases.
