# console-3: a rejected Repeat drops a confirmed purchase

**Found by** a model tester of the booking desk.

**How it showed.** On a read-only console, or with a replaced token, Repeat said "Nothing was bought" and deleted the record. The next click bought it
again.

**Cause.** The page took any rejection for the outcome. The server also reported a 401 as 422, even one from the reads that follow the confirmation.

**Fix.** Only the first call of a group can be ended by a rejection. A rejected token is never final, because the client may have repeated the call. A
failed read after the answer no longer replaces it.

**Cost.** A first call with a revoked token reads `unknown` until the token works or the user dismisses it.

**Tests.** `InterruptedPurchaseScenarios.keepsAPurchaseWhoseRepetitionIsRejected`.
