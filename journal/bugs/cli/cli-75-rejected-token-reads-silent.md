# cli-75: a carrier without sites that rejected the token was reported as silent

**Found by** a model tester of the clients.

**How it showed.** `statement` exited with 2, and advised repeating the command, which never helped.

**Cause.** Every failure of the probe of [cli-30](cli-30-silent-new-origin.md) counted as silence.

**Options.** Taking the rejection for "no origin" would omit, with exit code 0, the feeds that were booked there before the token was revoked.

**Fix.** The exit code stays 2. The error names the rejection and its remedy: replace the token, or delete it from `cluster.json`.

**Test.** `BookingTest.test_statement_names_a_carrier_without_sites_that_rejects_the_token`.
