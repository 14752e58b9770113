# operator-21: `carrier statement` was incomplete during a recovery

**Found by** a model tester of the operators' tools. A restored domain with an unheard neighbour printed a total of 0.00 instead of 2.80, and exited with 0.

**Cause.** The ledger's listings answer during a recovery, and the command never read its state.

**Fix.** It fails while the domain is `recovering` or `awaiting_neighbour`. A second model tester showed the same omission after `carrier resume --force`.
There the command warns while a neighbour is not `recovered`. It does not fail, because that neighbour may never return.

**Cost.** After a restart of all nodes beside a dead neighbour, a statement needs a write-off or `carrier resume` first.

**Test.** `CarrierCommandTest.test_statement_fails_until_the_records_are_recovered`, which failed first. The tester's script passes, also with `--control`.

A model reviewer saw `test_statement_warns_after_a_forced_resume` fail with the warning removed.
