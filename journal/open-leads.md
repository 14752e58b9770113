# Leads that nobody has followed

Model testers saw these once or read them in the code. None has a reproduction, and a later fix may have removed some.

| Area | Lead |
| --- | --- |
| Feeds | One `ok` feed's last event was `unprotected`. Tightened admission rules refuse reroutes of booked feeds. |
| Restores | A run of mixed calls with restores and rollbacks failed 22 checks, of which only a few were traced, to known losses. A restore shifts a feed's `created_at` by seconds, and `changed_by` can name an older change. |
| Restores | An old copy of a carrier's directory would publish a retired CA again. A neighbour that is imported after `resume` is scanned while the domain serves. |
| Audit | For released and ended reservations it now skips the checks of sites and links, even if nothing was removed. That is looser than operator-4 needs. |
| Guards | Large bodies with unknown tokens could fill the buffer of callers that have not authenticated. |
| Replicas | A single node's advice to delete the progress file may not work. `ForkDetector` has had no independent test on real nodes. |
| Operations | An interrupted `token rotate` may not be repeatable. No alert covers an isolated follower. The systemd unit has never run under systemd. |
| Money | A revision that a new leader continues over 60 s after the end of its running part may be refused with `interval_ended`. |
| Holds | `chaos rolled-back-disk-worst-case` once kept holds for 13.5 s, with a clean audit, at a load average of 70 to 90 on 32 cores. That resembles replica-8, but the cause was not traced. |
| Feeds | In one of four fault runs, the listing of feeds had a rerouted backup as `releasing`, and that of reservations as `released`. The reroute was 2 s old, so the two reads may have raced. |
| Upgrades | `acceptance.rolling_upgrade` fails `check_charges`: once by a setup fee from `adc90eb`, and 18 times from `afa51d9`. The checker may know only the new credit rules. An `adc90eb` origin misstates `cost_micros` beside an upgraded carrier. |
| Upgrades | The migration can drop a limit or labels that the replacement of a later part had set, or a backup's own destination. Its repair splits off a rebooking, which changes that feed's ID. It is skipped if a deposit precedes it. |
| Restores | Neighbours keep deposits without a quota. |
| Checks | `ChangeFaultTest` once had a reservation `releasing` after its replacement's 201, at a load average of 100. |
| Checks | A model reviewer judged these looser than before. `audit` skips the links of every past route, and accepts records of a customer without a token. |
