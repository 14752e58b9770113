# money-2: a second replacement charged the delivered time again

**Found by** a model tester of feeds. A replacement that repeated the `start` of a running, rerouted feed bought its past again.

**Cause.** It took over from now only if its start lay within the old reservation, which itself began at the earlier replacement.

**Fix.** Every replacement of a running reservation starts no earlier than now.

**Test.** `NamedPartTest.replacementsThatRepeatTheStartBuyNoDeliveredTime` fails without the fix.
