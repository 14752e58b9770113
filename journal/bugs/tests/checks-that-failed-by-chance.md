# T13 and T25: two checks that failed CI by chance

## T25: the cost of a reroute

**Found by** a model reviewer of the checks, in 1 of 77 runs of `ChangeFaultTest`: "reroute-N costs more than the credit_micros of the old one".

**Cause.** The check was wrong. It compared each reroute with its predecessor, but the limit is the booked total of the chain. A feed that moves to a cheaper
path and back costs its booked total again, which is right and failed the check. The failed run kept no record, so it is inferred that this was its cause.

**Replacement.** `check_reroute_costs` adds up each chain, and prints its documents. The sum alone would miss a lost credit on a move to a cheaper path,
so it also requires a full credit for whatever is replaced before its start. The old check missed that case too.

**Test.** `acceptance/test_reroute_costs.py` moves a feed there and back on real nodes, and then falsifies each amount by one micro.

## T13: a listing without an answer in `charge-drift`

**Found by** CI at `0a63132`. `rollback-detection.md` has the inferred cause, a lost `Evidence` message, and its fix. The scenario could not have told that
cause from another: it waited only for ready nodes, and a node is ready while its domain waits for a neighbour.

**Change.** `charge-drift` requires that every domain serves after the restart, and every scenario requires it before its audit. A scenario that fails prints
the recovery report of each domain that does not serve. No limit, timing or workload changed.

`Http1Test.replacesIdleConnectionAtLimit` once got a reset instead of the end of its stream, under load. The node had probably closed the idle connection before it read the last message of the handshake. That connection now makes one call first.
