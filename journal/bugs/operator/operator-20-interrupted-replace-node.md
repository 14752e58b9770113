# operator-20: an interrupted `replace-node` could not be repeated

**Found by** a model tester of the operators' tools. The command was killed between `node.json` and `cluster.json`, and each repetition ended with a stack trace.

**Cause.** `Carrier.findRunningNodeIds` probed the address in `cluster.json` through a client that had the addresses of the nodes' own files. `restore` calls it too.

**Fix.** It takes the address from the node's file.

**Test.** `CarrierCommandTest.test_replace_node_is_repeated_after_an_interruption_before_the_manifest`, which failed first. The tester's script passes, also with `--control`.
