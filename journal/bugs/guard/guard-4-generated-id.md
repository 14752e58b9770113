# guard-4: a generated ID equalled that of a sibling

**Found by** a model tester of limits and isolation. A group with a member named `revision-N` and a revision charged one ID twice.

**Cause.** `GroupPlan` checked the preferred ID against the other members, which are not stored yet, but not the fallback `revision-N`.

**Options.** In the other order, a request that names an existing generated ID is a repetition or gets 422, like any used ID. A reserved prefix would reject IDs that work today.

**Fix.** Every candidate passes the same check.

**Cost.** None.

**Test.** `GeneratedIdTest`.
