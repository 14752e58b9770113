# Testing the data of an earlier release

`acceptance/test_upgrade.py` (`77468cc`) opens directories and a backup that `92ab653` wrote. The difficulty is that such data
ages: a start lies at most two years ahead, a node certificate lasts two years and a CA ten.

| Option | Verdict |
| --- | --- |
| Building the old commit in the test | Needs the git history and a second build. |
| Writing the data with clocks in the far future | No new request could overlap the stored load, so capacity could not be tested. |
| A preloaded library that fakes the time | One more tool in CI. Not tried. |
| The nodes' clock offset, set to a fixed time in the past | Chosen. Every answer can be compared exactly. |

Commands and TLS use the real clock, for which all stored reservations had ended on the day the test was written, so time
changes nothing for them either. The CAs are valid until 9999, and the test renews the node certificates. One consequence:
`audit` does not require the allocations, so the test compares those listings itself.

## Feeds from earlier formats

Format versions 1 and 2 have no [feeds](../../docs/customer/feeds.md). The first upgraded leader builds each by applying its confirmations and releases again, in the order in which they happened, and so does a
recovery that returns such reservations. This also repairs a feed that `adc90eb` has built wrongly, unless its customer has since replaced a reservation, or revised more than its labels and limits.
After a recovery, such a release counts as the last call of its second.
A feed of format version 3 or 4 gets its [segments](../../docs/customer/feeds.md#segments) whenever it is read, from its interval and reservations, and stores them with its next change.
