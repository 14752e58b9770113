# console-16: the console cannot buy at an origin on adc90eb (open)

**Found** as the cost of the fix of [console-5](console-5-cost-above-quote.md).

**Symptom.** A quoted purchase gets 400, because `max_cost_micros` is not a known field. Nothing is bought.

**Options.** adc90eb can limit only the charges, or store a price limit with the feed. A fallback to those would bring back console-5 and console-9, so none was written.
The changelog says to keep the old console until the origins are upgraded.

**Test.** `known-bugs/upgrade/console_rejected_by_old_origin.py`.
