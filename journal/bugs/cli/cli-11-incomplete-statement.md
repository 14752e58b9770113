# cli-11: a statement omits or splits parts of a feed

**Found by** a model tester of the clients.

**How it showed.** An extension with a label of its own, or one that was released before a label was corrected, was billed outside its match. Extra
time after midnight had the next service date. An origin that had removed its sites was omitted.

**Cause.** The statement used each reservation's own labels and start, and only a domain with sites counted as an origin.

**Fix.** The statement joins reservations with their feeds, whose labels and start take precedence. A domain with any reservation of the customer is
an origin.

**Cost.** A statement by label or by service date downloads all of the customer's feeds and reservations; it was not timed. For a domain that does not
answer, see cli-30.

**Test.** `CommandFaultsIT`: `billsAllPartsOfAFeedUnderItsLabelAndItsStart` and `followsAMovedSiteAndStillBillsItsFormerOrigin`.
