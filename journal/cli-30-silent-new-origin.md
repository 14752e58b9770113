# cli-30: a silent origin without a known site is skipped

**Found by** a model tester of the clients.

**How it showed.** A transit carrier added its first site and was paused before the others had imported it. `statement` and `release --label` omitted
its feed and exited with 0.

**Cause.** 500 ms of silence counted as having no sites.

**Fix.** Only in part. `statement` waits 8 s for such a domain. It, `release --label` and `extend --label` name each that has not answered, but still
exit with 0.

**Why it stays open.** To the command, that carrier looks exactly like a paused carrier without sites, for which
`test_only_a_carrier_with_sites_must_answer` requires exit code 0. Failing would let any dead transit carrier stop all statements.

**Test.** None asserts exit code 2.
