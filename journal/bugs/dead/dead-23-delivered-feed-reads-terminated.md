# dead-23: the release of a delivered feed was reported as a termination

**Found by** a model tester of the core.

**Symptom.** After the write-off of a transit carrier, the `DELETE` of an ended feed gave the event `terminated`, and a disruption after its end. The amounts were right.

**Cause.** A presumed release carries the write-off, and the origin copied it to the reservation.

**Options.** Without the write-off in the signal, a returning carrier would take a release time of its own.

**Fix.** The origin omits a write-off that starts at or after the reservation's end.

**Test.** `WriteOffTest.releaseOfADeliveredReservationIsNoTermination`.
