# console-20: Release left a running reservation of an ended feed booked

**Found by** a model tester of the clients. A feed had ended while its backup's extra time ran on. Release all skipped it without a warning, and its own panel had no Release.

**Cause.** The page selected feeds by their state. The commands use `Lookups.isReleasable` (cli-31).

**Fix.** The summary has the result of that function.

**Test.** `MatchScenarios.releasesTheBackupThatAnEndedFeedHasLeftBehind`, which failed first. The tester's script passes, also with `--control`.
