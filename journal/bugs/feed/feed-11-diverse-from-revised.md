# feed-11: `diverse_from` ignored a revised reservation

**Found by** a model tester of the core. A request that named a revised reservation got 201 on the same path, if it also replaced it or a carrier had
terminated it.

**Cause.** `Diversity` compared request IDs literally, and used a released reservation only if it had never been replaced.

**Fix.** `Diversity` resolves the name to its last replacement, released or not, before any comparison.

**Test.** `FeedIntentTest.replacementLeavesThePathOfTheRevisedReservationThatItNames` and
`FeedIntentTest.requestAvoidsThePathOfARevisedAndTerminatedReservation` fail without the fix.
