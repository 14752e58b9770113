# cli-53: `list --json` dropped `uncertain`

**Found by** a model tester of the clients, as a lead.

**Cause.** The commands print the Java client's records, and `Reservation` and `Feed` lacked the field.

**Fix.** Both have it, and `list --feeds` shows it beside the state.

**Test.** `ClientTest.preservesTheUncertainFlagOfAListing`, which failed before.
