# cli-66: a delivered row that an outage has touched reads `released` (open)

**Found by** a model tester of the clients. `adc90eb` has it too.

**Cause.** The origin releases such a reservation at its end, for the credit (M14). `BookingResult.of` takes a leg without booked parts for released.

**Why it is open.** No fix was tried. The command would have to tell that release from the customer's, and find the price of parts that the feed no longer lists.

**Test.** `known-bugs/clients/delivered_row_reads_released.py`.
