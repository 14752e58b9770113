# Three leads about the commands that changed no behaviour

Model testers reported these.

| Lead | Finding |
| --- | --- |
| A refused `extend` name is not final | A refused group leaves its revision ID unused, so the name works for another set of feeds. No feed is extended twice, and the output shows the true ends. Only the message claimed more, and it now names the feeds too. |
| A row that was released elsewhere, deleted and added again stays `released` | It does, with exit code 1 and the remedy, as `RowModel` expects. A released feed cannot be revised, so the origin cannot record the deletion. The results file could, but after a killed run or a run on another worksheet it also lacks rows, and the sync would buy a cancelled feed. |
| `book` sends nothing to live origins while another is down | The row's ID may be booked at that origin, with an earlier source, so sending it could book it twice. The rows are `not_sent` with exit code 2, as in `adc90eb`. `MatchDayIT` and `test_booking` require that. |
