# A time zone that one node lacked stopped it as leader

**Found by** a model that read the code for exceptions on the state thread. It was not seen on real processes.

**Cause.** The leader that accepts terms validates their zone with its own runtime. A later leader with an older time zone database threw in
`Tariff.parse` at its first `HOLD`.

**Fix.** That leader refuses with the rule `time_zone`, as for a stored rule that it cannot compile. Pricing in UTC instead would charge wrong
amounts. The same reading found that `awaitOtherChange` could throw `InvalidInputException` in a listener, without a known trigger; every listener of
a call now runs in `PendingCall.runHandler`.

**Test.** `UnknownTimeZoneTest` throws without the fix.
