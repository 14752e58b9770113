# replica-12: a paused follower delayed commits longer than its bound

**Found by** `CommitTest.pausedFollowerDelaysCommitsOnlyUntilAnotherIsPromoted`, with five members.

**How it showed.** With the fourth follower paused, ten commits took 60 ms of virtual time in 16 of 32 fresh JVMs, against a bound of less than 60.

**Wrong guess.** The split was first put down to the JVM's iteration order alone, and the case was marked as an expected failure. A trace showed that the passing runs took 59 ms, against the usual 41.

**Cause.** The timer that replaces a silent eager follower restarted whenever the high watermark rose. The periodic batch of a lazy follower raises it too.

**Fix.** The timer continues while an eager follower has been silent since its start. The mark is removed.

**Test.** `CommitTest.acknowledgementOfALazyFollowerPostponesNoPromotion` tries the pause at every phase of the heartbeat. It measured 59 ms before the fix.
