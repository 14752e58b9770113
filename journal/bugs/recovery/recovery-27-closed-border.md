# recovery-27: a restore gave up the records beyond a closed border

**Found by** a model tester of the operator's tools.

**Symptom.** A neighbour removes the last link of a border after the backup. The restored domain repeats that import, as the manual asks, and `carrier resume` succeeds without `--force`.
A released reservation is booked again, and the retry of a confirmed one gets 409.

**Cause.** The recovery waits for the present neighbours. `CallGuard` kept the removal of a link or carrier from ending that wait, but not an import.

**Fix.** Such an import gets 503 while the domain waits for that neighbour's scan or evidence. A conflict does not count, because its remedy can be that import. The error names the remedy: the other carrier adds a link until the scan has ended.

**Options.** A session without a link would need no operator. But it keeps the trust that the removal is meant to end, and every signal would need a check of its border.

**Cost.** The recovery needs the other carrier's operator, or `--force`. After a full restart, such an import needs `carrier resume` first.

**Left.** A domain cannot wait for a carrier whose border was both opened and closed after the backup. It reports `configuration_lost`, and the manual says what to import.

**Changed script.** The tester's script expects the import to succeed, so it now stops there. The test on nodes has the same steps and the remedy.

**Tests.** `RestartEvidenceTest.importClosesNoBorderWithAwaitedNeighbour`, and `test_records_beyond_closed_border_return_before_the_import` in `acceptance/test_data_loss.py`.

**Since 0.5.0** a former neighbour keeps its session for 25 hours, so its records return without the temporary link, and could do so before the test's import. That test now pauses it until the 503,
and adds no link. In `ExpiredFormerSessionTest` the session has ended, and only the link returns the records.
