# Replacing a reservation

Commit `2760e3a`.

| Question | Options | Taken |
| --- | --- | --- |
| How the old capacity counts as free | Release first, and rebook on failure: loses the old one to a racer. Hold only the difference: a hold is then no rectangle. | Hold the whole new reservation, and subtract the overlap while both exist. One hold at a time may share an allocation. |
| Who may replace an allocation | Only the same upstream neighbour: fails on every reroute that rejoins the old path. Any neighbour that names it: theft of capacity. | A MAC keyed with the domain's old offer. Whoever knows it could release the reservation anyway. |
| When the old one is freed | By the later `RELEASE`: the link would show both as committed. | In the entry that commits the new one. |
| Money | A discount on the new price: the new reservation's charges would not stand alone. | The full new charge, and a credit for the old one. |
| Refund tiers | Waive them: replace by a far date, then release. Apply them: a move by a minute costs the price twice. | Credit what the tiers would keep of the common bandwidth and time, and make that share of the new price non-refundable. |

Extensions and backups do not move with a replacement, because each may be refused by itself. The answer names them in `left_behind`, and a group moves
them together.

## The proof of a replacement

A replacement names the old attempt, and proves its right to each old domain with a MAC whose key is that domain's old offer. Only the domains upstream know
that key, and they could release the old reservation anyway.
