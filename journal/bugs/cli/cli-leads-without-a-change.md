# Leads about the commands that changed no behaviour

Model testers reported these.

| Lead | Finding |
| --- | --- |
| A refused `extend` name is not final | A refused group leaves its revision ID unused, so the name works for another set of feeds. No feed is extended twice, and the output shows the true ends. Only the message claimed more, and it now names the feeds too. |
| A row that moves between two files is confirmed by one sync and released by the other | It is, and each does what its file says. The first notes that the row belongs to another schedule, and its next run books it (`SyncIT.booksARowAgainThatHasMovedToAnotherSchedule`). |
| A row with 14 labels gets 400 after a label was added elsewhere | A feed has room for no more. The row is now `changed`, with that cause (`SyncIT.namesTheCauseIfLabelsFromElsewhereExceedTheLimit`). |
| `book` sends nothing to live origins while another is down | The row's ID may be booked at that origin, with an earlier source, so sending it could book it twice. The rows are `not_sent` with exit code 2, as in `adc90eb`. `MatchDayIT` and `test_booking` require that. |
