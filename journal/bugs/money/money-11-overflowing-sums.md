# money-11: sums of valid prices overflowed

**Found by** a model tester of guards.

**Symptom.** The cost of a group, and the net amount and refund of a feed, became negative.

**Cause.** Only the total of one reservation was bounded. A reroute's limit also saturated before its division by 100.

**Options.** Unbounded numbers would not fit the clients' 64-bit fields.

**Fix.** `AmountRange` refuses a change or quote with `price` if a sum would not fit.

**Cost and limits.** A feed that has overflowed already stays so until it is released.

**Test.** `AmountRangeTest`.
