# guard-2: holds with large contexts exhausted the heap

**Found by** a model tester of limits and isolation. 16,000 holds of 30 KB, which is within the default quota, stopped every node.

**Cause.** The quota counted holds, and not their bytes. So did the limits on queued holds, forwarded probes, relayed signals and signals that wait for the store.

**Options.** Counting encoded bytes is not enough: 14 KB of empty elements become 7,000 objects.

**Fix.** `NeighbourBudget` estimates the heap of each, and gives a neighbour half of what the others leave: of 128 MiB for holds, and of 32 MiB for each other collection. A hold beyond it gets `OVERLOADED`; the other signals are repeated by their origins.

**Cost.** A map update for each hold or probe that has a context.

**Test.** `DishonestContextTest.largeContextsExhaustOnlyTheirSendersBudget`.
