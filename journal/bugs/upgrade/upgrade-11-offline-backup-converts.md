# upgrade-11: `backup --from-data` converted the store that it read

**Found by** a model tester of the operators' tools. The earlier release no longer started on its directory.

**Cause.** The command opened the directory as a node does, which converts it.

**Options.** A read-only store would need the conversion in a second form.

**Fix.** It opens a temporary copy.

**Cost.** Temporary space of the directory's size.

**Test.** `acceptance.test_single_node`.
