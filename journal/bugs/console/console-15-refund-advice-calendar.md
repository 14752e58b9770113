# console-15: a stale refund, useless advice, and wrong times in the calendar

**Found by** a model tester of the booking desk and a model tester of the console's views.

**How it showed.** A release credited 9.00 after showing 12.00. The advice for a terminated backup changed nothing. A feed of 2 h read as 61 h in the
year's values.

**Cause.** The refund was read once before the dialog. The advice was that for an outage. Each value is the peak of a step, but was shown as a change
of load.

**Fix.** The notice of a release gives the credited amount, the advice depends on the cause, and each value names its interval and says that it is a
peak.

**Cost.** One more read for each released feed.

**Tests.** `StaleViewScenarios.advisesHowToBuyATerminatedBackupAndReportsTheRefund`, `labelsTheValuesOfACalendarAsPeaksOfIntervals`.
