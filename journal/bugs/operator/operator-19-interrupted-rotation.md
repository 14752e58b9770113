# operator-19: no repetition finished an interrupted `token rotate`

**Found by** a model tester of the operators' tools. The command was killed after it had written `cluster.json`. The same ID then got 409, and a new one revoked only the second token.

**Cause.** Nothing remembered the token that was still to be revoked.

**Options.** Its ID could name another token by then, and the listing has no hashes.

**Fix.** The old token stays in the private file `unrevoked-token` until it is revoked. Each rotation first finishes the one in that file.

**Test.** `RestoredTokenTest.test_repetition_of_an_interrupted_rotation_revokes_the_old_token`, which failed first. The tester's script passes, also with `--control`.
