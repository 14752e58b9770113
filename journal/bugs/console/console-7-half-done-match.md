# console-7: the second try of a half-done change applies twice

**Found by** a model tester of the booking desk.

**How it showed.** After the second origin had refused, the next try extended or moved the first origin's feed again. A booking stopped at "already
used".

**Cause.** Nothing recorded a partial purchase.

**Fix.** It stays at the top and blocks other forms. The form that sent it keeps only the rest. Before a later origin's group is first sent, its new
feeds are quoted within their limits, so that a change of price does not use up their IDs. A first test repeated a move in the same form and passed on
the old code, since that form sent absolute times; the test now opens a second form.

**Cost.** One more quote for each new feed at a later origin.

**Tests.** `InterruptedPurchaseScenarios.booksTheRestOfAHalfBookedMatchUnderItsId`, `extendsEachFeedOnceIfTheSecondOriginRefusesFirst`,
`movesNoFeedTwiceFromASecondForm`.
