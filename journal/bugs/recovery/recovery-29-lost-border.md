# recovery-29: a restored domain vouched although its backup lacked a border

**Found by** a model tester of the operator's tools.

**Symptom.** A transit domain adds a border after its backup. It is restored together with the next domain, which sees it as `recovered` and sells the capacity of a reservation across the lost border again.

**Cause.** The recovery knew only the neighbours of the restored directory.

**Fix.** A signed position lists the domain's neighbours. Those that a restored directory lacks are stored as `lost_neighbours`, and count as `unheard` until they are scanned or the operator forces the resume.

**Options.** Vouching for nobody while `configuration_lost` is true needs no new field. But two restored neighbours would then wait for each other after any lost change, even that of a token.

**Cost.** Each position is longer by the neighbours' IDs. A list above 8 KiB is left out.

**Left.** If no neighbour has a position from after that change, or all run an earlier release, nothing shows the border.

**Changed script.** The tester's script waits for `awaiting_resume` before it repeats `add-link`, which is now `recovering`.

**Tests.** `RestartEvidenceTest.domainThatLacksLostBorderDoesNotVouch`, and `test_recovery_waits_for_lost_border_and_lost_owner_of_link` in `acceptance/test_data_loss.py`.

A model tester of this fix found a cost. An outdated position can list a neighbour whose border was opened and closed after the backup, and the domain then waits for it until `--force`.
That was kept, since such a neighbour may have records.
`RestartEvidenceTest.recoveryWaitsForBorderThatWasOpenedAndClosed` shows that such a neighbour has the only copy of a charge and its credit, and that the repeated import ends the wait.
