# recovery-51: `carrier resume` accepted a lost configuration that its own wait had revealed

**Found by** a model tester, in the code.

**How it showed.** A domain was rolled back to before a token's revocation, and its neighbour was down. `carrier resume` started in `awaiting_neighbour`, and the neighbour returned during its wait.
The command printed a note and exited with 0, and the revoked token got 200.

**Cause.** The command looked only at the last report, so it took the loss for one that the operator had seen.

**Fix.** It fails if it started in `awaiting_neighbour` and the last report has `configuration_lost`. A repetition resumes.

**Not changed.** A command that starts in `recovering` still resumes with the note. The report does not tell a restore, whose procedure has the operator repeat the changes first, from a rollback.

**Test.** `ResumeCommandTest` covers the decision. The steps above, on real processes, failed before the fix and pass with it.

**Still open.** After a rollback, the unchanged case ends the suspension that keeps a revoked token out (promises V8 and X2). Its test covers only the command's decision. It is a known issue in the README, with the test `ResumeCommandTest.expectedFailureAcceptsALostConfigurationThatTheWaitForARecoveryReveals`.
