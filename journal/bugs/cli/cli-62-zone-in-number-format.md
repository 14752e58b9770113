# cli-62: a zone in a number format was ignored unless it was one final word in capitals

**Found by** a model tester of the clients.

**How it showed.** `hh:mm" UTC +2"`, `"UTC "hh:mm` and `hh:mm" Eastern"` were read in `--timezone`.

**Cause.** Only the format's last text was examined, with one pattern.

**Fix.** Each text of the format is searched as a heading is, in any case. A zone in words is an error, apart from `UK`. Other words, such as a bare city, are still taken for no zone.

**Test.** `WorkbookTest.readsTheSuffixOfATimeFormat`.
