# witness-11: one lost batch delayed all later deposits

**Found by** seed 70297 of `RandomRollbackTest.keepsPromisesWhileWitnessesChange`, 1 of 800 new runs. A confirmed reservation within the origin was gone after a restore, although its only witness had been up and answering.

**Cause.** A witness rejects a batch that follows a gap. The session went back only if its *oldest* open batch was rejected, and otherwise repeated each batch after its own timeout. A new batch was then always rejected,
because its predecessor was still waiting for that timeout. So under steady load one loss delayed every later deposit for good. With further losses the lag passed 2 s, the witness counted as stalled, and answers stopped waiting for it.
On nodes a witness drops a batch while its own backlog is half full.

**Wrong guess.** The staging of deposits had just been added, and seemed to have lost the chunk. The trace showed that the answer had preceded the acknowledgement.

**Fix.** Any rejection makes the session send everything after the witness's last chunk again, once for each such chunk.

**Test.** `WitnessTest.lostBatchDoesNotDelayTheLaterOnes` makes a request every 50 ms after one lost batch. Before the fix the witness stayed about 5 deposits behind for all 100 of them; now each is answered within those 50 ms.
