# cli-1: commands release feeds that they do not own

**Found by** a model tester of the clients.

**How it showed.** A sync released a hand-made feed with the row's ID at another origin. An excerpt with a Cyrillic or long name released the rest of
its schedule. A repeated `release cup` released the row `cup:r1`.

**Cause.** Ownership was guessed three times: from an equal ID, from a file name that had lost its non-ASCII letters and its tail, and from the suffix
`:rN`.

**Fix.** `book.row` now has a hash of the row's ID, and `RowFeeds` decides for every command which feeds are a row's. A feed at another origin counts
only with the schedule's label, or if the previous results list it. A schedule's name has a hash of the file name wherever normalizing loses more than
case and spaces.

**Options and cost.** A third reserved label would have taken one of the 14 label columns, so the label's format changed instead; the command of
`adc90eb` cannot read it. Feeds of `adc90eb` have no row ID. There `ID:rN` counts as a retry only if it was requested after its predecessor was
refused or released, which is still a guess.

**Test.** `SyncIT`: `keepsAnUnrelatedFeedWithTheSameIdAtAnotherOrigin`, `releasesNothingFromAnExcerptWithASimilarName` and
`releasesNoRowWhoseIdLooksLikeARetry`; and `SyncModelIT`.

A model reviewer showed that `Fixtures (final).csv` then lost its earlier schedule unless it had its results file. An earlier name now counts if it has
every letter and digit of the file name. Otherwise an excerpt cannot be told from the original, and the sync names `--schedule`.
