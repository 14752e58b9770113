# cli-74: `Z`, `Zulu` and `+0200` were ignored in a heading or inside a number format

**Found by** a model tester of the clients.

**Cause.** The lists of [cli-59](cli-59-offset-in-heading.md) lacked them, so the times were read in `--timezone`.

**Fix.** In a heading they are errors where they would change the time, as `CET` is, and zones in brackets. In a number format they are applied. A `z` in lower case stays a word.

**Test.** `PublishedSheetTest.rejectsZuluInASelectedHeadingIfItChangesTheTime` and `WorkbookTest.readsTheSuffixOfATimeFormat`, which failed first.
