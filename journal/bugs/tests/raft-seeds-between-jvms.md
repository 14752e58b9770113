# A seed with the Raft backend took another course in each JVM

**Symptom.** A seed had one trace hash within a JVM, and another in the next. So the gate's Raft seeds were not fixed, and a failure did not always replay.
`seedReplaysExactly` compared two runs in one JVM, and passed.

**Cause.** `LeaderState.needToSendBeginQuorumRequests` of kafka-raft returns an immutable set, whose iteration order the JDK randomizes at each start. A new leader announced itself to its followers
in that order, and each message draws its latency from the seeded generator. The abstract backend was not affected.

**Fix.** `RequestChannel` sorts adjacent announcements by member. Other requests keep their order, which the library takes from sets with stable hashes.
The correlation IDs and the list of granting voters still differ between JVMs, but have a fixed size and decide nothing.

**Options.** The JDK has no switch for that order. Sorting in the simulated network would need a buffer for each turn, and would have to decode the messages.

**Evidence.** Before, all 4 seeds differed between two JVMs. After, 10 seeds had the same hashes in 6 JVMs.

**Tests.** `ReplayTest` compares the hashes of both backends with those of a child JVM. Two JVMs can have the same order by chance, so `RequestChannelTest` checks the order itself.
