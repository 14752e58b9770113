# Three tests that failed CI on a slow host

In that run, the build took 594 s instead of about 180 s.

**`ChaosIT`: 8 of 32 cases.** Seven kept holds for 10.8 to 25.9 s, and one left calls unanswered for 90 s. That is replica-8 and replica-9. Three federations of 48 JVMs ran beside
three other test classes, among them a Maven build and a browser. The four scenarios that ran after those classes had ended freed their holds in 37 to 331 ms.
`.ci/run` already kept saturating stages apart from real clusters, but the other integration tests had grown into such a stage. The scenarios now have a stage of their own, and run two at a
time. Their limits, load, seeds and runtime are unchanged.

**`test_stuck_replacement_is_uncertain_and_then_leaves_the_old_reservation`** found a second `uncertain` request. The test repeats its kill until one try is stuck, and did not wait
for the end of an earlier try, which could so become stuck too. It now waits. The cause is inferred, since the run kept no record.

**`test_cancelled_http2_streams_cancel_neither_setups_nor_the_connection`** found no record of the 17th of 250 cancelled setups. The cause is not established.
The test could not tell a cancelled setup from one that curl had not sent within its 2 s, or from one that the origin had shed during the pause of 6 s. Four attempts to cause that shedding failed.
The test now writes the frames itself, and a `PING` shows that the node has read them. It still cancels 250 streams on one connection, the last 100 at once, and now requires that each is confirmed, and not only ended.

## Checks that later fixes outdated

| Check | Change | Reason |
| --- | --- | --- |
| `DataLossTest.eventSeqsOfLostRefusalsAreNotReused`, and its twin in `test_data_loss.py` | They expect the three `refused` events again after the cursor. | Deposits return refusals. A reused `seq` would still hide events from the list. |
| `FederationModel` | With a dishonest domain on the path, a tombstone with a downstream refusal justifies `RELEASED`. | The fix of guard-9 answers so, in order that the upstream domains credit in full. |
| `FeedChecker.checkIndirectReplacement` | A replacement keeps its reservation's end also if the named extra time ends before it. | Seed 1913 changed only the path of extra time in the middle of a reservation. |
