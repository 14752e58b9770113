# cli-35: the example controller ends an allocation before its replacement has started

**Found by** a model tester of the clients.

**How it showed.** The command for the replacement's start failed, and the old allocation was removed all the same.

**Cause.** Ends followed starts whatever their result.

**Fix.** A freed allocation stays while a start of the same customer and origin is failing. An event does not name what it replaces, so that can also
delay an unrelated end.

**Test.** `DisruptionIT.controllerKeepsAReplacedAllocationUntilItsReplacementHasStarted`.
