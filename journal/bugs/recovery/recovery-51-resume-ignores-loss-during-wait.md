# recovery-51: `carrier resume` accepted a lost configuration that its own wait had revealed

**Found by** a model tester, in the code.

**How it showed.** A domain was rolled back to before a token's revocation, and its neighbour was down. `carrier resume` started in `awaiting_neighbour`, and the neighbour returned during its wait.
The command printed a note and exited with 0, and the revoked token got 200.

**Cause.** The command looked only at the last report, so it took the loss for one that the operator had seen.

**Fix.** It fails if it started in `awaiting_neighbour` and the last report has `configuration_lost`. A repetition resumes.

**Second fix.** A command that started in `recovering` still resumed, because the report did not tell a rollback from a restore, whose procedure has the operator repeat the changes first. It now has `follows_restore`.

**Test.** `ResumeCommandTest` covers the decision. The steps above, on real processes, failed before the fix and pass with it.
