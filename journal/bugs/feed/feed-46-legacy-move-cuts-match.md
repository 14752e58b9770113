# feed-46: after a move by `adc90eb`, the `DELETE` of an extension released a part of the match

**Found by** a model tester of the fix of [feed-35](feed-35-lost-extra-time.md). `af8462bf` has it too.

**Cause.** If that move has clipped or reused the extension's reservation, `NamedPart.resolve` takes the last seconds of its replacement for the extra time. That holds only if
the replacement ends with the feed, and the feed was not shortened. `LegacyExtraTimes` covered only an extension that the move has released.

**Twins.** A short move leaves a middle extension's reservation unchanged, although it now carries the match. A reroute or resize by `adc90eb`, followed by a move of
today, has the same effect as a move by `adc90eb`. `replaces` resolves the ID in the same way. A replay that listed a released extension in the replacement of another
extension made that one count as released.

**Options.** Storing a replayed interval would answer more calls, but a terminated part makes the replay wrong, and a wrong entry cuts the match for good.

**Fix.** The replay only checks. `LegacyExtraTimes.checkInterval` sums the shifts of the revisions that recorded none, and compares the result with the resolved interval.
If they differ, the call gets 400 and changes nothing. It stores nothing, and skips every extension that a later release has booked.

**Cost.** After a move by `adc90eb`, most extensions other than the last cannot be released by their ID. A revision shortens the feed instead.

**Limit.** The check finds a revision through the predecessors of the leg's booked reservations, and reads its group. It misses one whose group a restore has lost, or whose
reservations were all released without a replacement.

**Test.** `acceptance.moved_extension_upgrade`, of which 6 of 10 histories failed before.

**Measured.** A model-written script made 60 seeded histories of extensions and revisions on `adc90eb`, upgraded, and compared each `DELETE` with that of a twin feed that was booked after the upgrade.
54 calls released the same time, 65 got 400 and changed nothing, and none differed. Before the fix, 15 of the first 43 histories lost time that the twin kept.
