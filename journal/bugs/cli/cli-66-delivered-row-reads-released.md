# cli-66: a delivered row that an outage had touched read `released`

**Found by** a model tester of the clients. `adc90eb` has it too.

**Cause.** The origin releases such a reservation at its end, for the credit (M14). `BookingResult.of` took a leg without booked parts for released. A leg with further parts lacked that part's price.

**Options.** The feed's state `ended` alone gives the outcome, but neither the path nor the price.

**Fix.** If the booked parts do not cover a feed that has started, `BookedLeg.fetchWithDeliveredParts` lists the origin's released reservations of that interval. It adds those that
had an outage and no termination, and were not released before their end. That costs one listing for each such leg.

**Test.** `SyncIT.keepsTheHistoryOfRowsAfterTheirEnd`, which failed first.
