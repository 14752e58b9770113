# money-4: a refund used the average rate

**Found by** a model tester of feeds.

**Symptom.** With time-of-day rates, a release after the peak refunded most of the peak, and a reroute at equal rates was refused for its price.

**Cause.** An offer had one usage price, and every credit took a share of it by seconds.

**Options.** Only the seller could keep its rates. But the upstream domains compute previews, reroute limits and presumed credits, and the last domain recovers its
offer from them. Sending the tariff would make credits depend on each domain's time zone database. Encoding the rates in unreachable refund tiers would pass
earlier releases, which would show them to customers.

**Fix.** `Offer.parts` lists blocks of bandwidth and time with their daily rates in UTC, tiers and carried share. `Purchase` computes every amount from them. A uniform
offer has no parts. An earlier release drops the field, so a second MAC covers it, and a domain whose `COMMIT` arrives without parts drops its own. All domains of a
path thus compute from the same offers.

**Cost and limits.** A `HELD` and `COMMIT` with parts use protobuf instead of the flat layout. The average remains for what an earlier release has booked, downstream of a
carrier on one, and for parts beyond their size limit. A dishonest upstream neighbour can drop them too.

**Test.** `MoneyModelTest` compares each amount with a model that prices every second and Mbps; 97 of its 100 seeds failed without the fix. `PriceTest` covers restores, a domain that drops
the parts, and altered parts. `PriceChecker` replaces the simulation's check of the average price, which allowed 2 micros either way. It allows none below, and one above for each earlier rounding.
