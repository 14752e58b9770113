# feed-13: a change of sites dropped the fixed path

**Found by** a model tester of the core. After a revision of `source`, the next revision took another link.

**Cause.** The path was inherited only if both sites stayed the same.

**Fix.** A revision or replacement keeps the path while it leads to the destination's domain.

**Test.** `FeedIntentTest.fixedPathAppliesAfterAnExtensionAndAChangeOfSites` fails without the fix.
