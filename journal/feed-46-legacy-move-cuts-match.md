# feed-46: after a move by `adc90eb`, the `DELETE` of an extension releases a part of the match (open)

**Found by** a model tester of the fix of [feed-35](feed-35-lost-extra-time.md). `af8462bf` has it too.

**Cause.** If that move has clipped or reused the extension's reservation, `NamedPart.resolve` takes the last seconds of its replacement for the extra time. That holds only if
the replacement ends with the feed, and the feed was not shortened. `LegacyExtraTimes` covers only an extension that the move has released.

**Options.** Replay `LegacyMove` for such an extension too, or answer 400 unless it was the leg's last and the revision has kept the duration. Neither was attempted.

**Test.** `known-bugs/upgrade/release_of_moved_extension_cuts_match.py` is expected to fail.
