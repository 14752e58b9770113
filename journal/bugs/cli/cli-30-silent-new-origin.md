# cli-30: a silent origin without a known site is skipped

**Found by** a model tester of the clients.

**How it showed.** A transit carrier added its first site and was paused before the others had imported it. `statement` and `release --label` omitted
its feed and exited with 0.

**Cause.** 500 ms of silence counted as having no sites.

**First fix.** A warning, with exit code 0.

**Fix.** To a command, that carrier looks exactly like a paused one without sites: a feed between two of its own sites is known to nobody else. So the only right answer is
that the result may be incomplete. The three commands do their work at the other carriers, wait up to 8 s, and exit 2 with its name. The console's statement marks it as missing.

**Cost.** While any carrier in `cluster.json` is down, these commands take 8 s longer and exit 2.

**Changed test.** `test_only_a_carrier_with_sites_must_answer` required exit code 0 of `statement`. That assertion moved, with exit code 2 and the same `TOTAL`, to the new test. `test_every_command_reports_the_write_off` likewise expects exit code 2 and the name of its dead carrier.

**Test.** `BookingTest.test_a_command_about_all_feeds_fails_if_a_carrier_without_sites_is_silent` and `StaleViewScenarios.marksAStatementWhileACarrierWithoutSitesIsSilent`.

**Promises.** A model reviewer found none broken. C2 gives exit code 2 for a missing answer, and exit code 0 with an omitted feed would break M17 and C7. The round has also decided that no origin of a statement is
dropped in silence. D21 is about signals, and these commands do call the silent carrier. Scripts that relied on exit code 0 beside a dead transit carrier do change, which the changelog says.
