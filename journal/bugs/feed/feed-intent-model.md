# Two more calls changed a feed's interval without naming it

**Found by** `FeedIntentModelTest`, which derives the intent from the customer's calls alone.

**Cause.** After the termination of a middle part, a replacement of a later one ended the feed at the gap. After a revision had moved the start of a running
feed to now, an extension moved it back, because the first reservation had stayed.

**Fix.** The time before a replaced part counts as covered, and no single request moves the start of a running feed to an earlier time.

**Test.** `FeedIntentModelTest` fails without the fix.
