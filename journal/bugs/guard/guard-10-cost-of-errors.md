# guard-10: an accepted rule took 10 ms for each request

**Found by** a model's measurement of the largest accepted rules (rule-cost.md).

**Cause.** The cost bound has no types, so it took comparisons and additions for infallible. `||` absorbs their errors, and each error is an exception.

**Options.** Applying a higher cost to stored rules would make a domain refuse every request after its upgrade.

**Fix.** New terms get a second bound on the type-checked rule: 300 units for a call on a `dyn` value, and 50 for arithmetic, an index or a conversion. Both follow from the times in rule-cost.md.

**Cost.** New terms with more than about 30 calls on `dyn` values, or 130 arithmetic operations, for each request are rejected. Stored rules keep their cost.

**Test.** `RuleSetTest.rejectsNewRuleThatAbsorbsManyErrors`.
