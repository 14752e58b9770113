# cli-71: during extra time, `--sync --overwrite` is rejected (open)

**Found by** a model tester of the clients.

**Cause.** The revision has the row's end, which is in the past, so the origin answers 400. The command exits with 2, and the extra time stays booked.

**Options.** A release of the feed would make the delivered row read `released` in every later run. An end of "now" is in the past once the user has answered the question.
Releasing each leg's extra time by its ID is not atomic with the row's group. None was tried.

**Test.** `known-bugs/clients/overwrite_rejected_in_extra_time.py` is expected to fail.
