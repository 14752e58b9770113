# operator-5: a copy of a carrier's directory did not work

**Found by** a model tester of the operators' tools. `carrier links` read the CA from the old path.

**Cause.** `cluster.json` has an absolute `ca_file`, which only `cluster up` updated.

**Options.** Writing a relative path would not help existing directories.

**Fix.** A command uses the directory's own `domains/ID/ca.pem` if `ca_file` ends with that path.

**Cost.** None.

**Test.** `acceptance.test_removals`.
