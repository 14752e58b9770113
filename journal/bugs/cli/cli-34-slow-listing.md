# cli-34: a listing never ends on a slow link

**Found by** a model tester of the clients.

**How it showed.** At 1 Mbit/s, `list --feeds --timeout 60` failed for a page that takes 16 s.

**Cause.** The response timeout of 8 s also covered a body that was arriving.

**Fix.** It counts from the last part of the body that has arrived. The call's own timeout still bounds the whole.

**Test.** `ClientTest.waitsBeyondTheResponseTimeoutForABodyThatKeepsArriving`.
