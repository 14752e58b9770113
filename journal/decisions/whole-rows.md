# Deposits of whole rows

**Problem.** A deposit had a list of chosen fields, so each new field of a feed needed recovery code, and two had none. After a restore a terminated primary was bought again off its fixed path, and the refund
of released extra time changed from 10,800,000 to 1,800,000 micros. A protected feed that was extended and released also deposited 8.8 KB, of which the release had 6.6 KB: each reservation up to three times.

**Decision.** The list is inverted. A deposit has whole rows, and `DepositedRows` names the fields that a restore derives, which is the progress that it repeats itself. `DepositSchemaTest` fills every field from the schema.

| Step | Sealed bytes for that feed |
| --- | --- |
| Chosen fields | 8,800 in a neighbour's store, with 64 for each row |
| The last value of each row in an entry, DEFLATE, and no deposit at the end of a release, whose receipts have the credits | 1,997 |
| Without the fields of an attempt that its reservation repeats | 1,805 |
| With the segments of a feed | about 75 more |

The steps of the second line were not measured one by one. The five deposits have 4,864 bytes before compression.

**Rejected.**

- Compressing on every replica. The output of zlib may differ between builds, and with it the number of chunks. Only the leader compresses, when it seals.
- The previous deposit as the dictionary. A witness drops its oldest chunks, so each must open alone.
- Restoring `request_ids` and `settled_micros` as deposited. They would count reservations that have not returned, or never will. A restore derives them, and lists a released reservation again if the deposit does.
- The highest deposit ID as the latest row. A recovering domain can deposit the row of its backup, so `changed_ms` decides first.

A node derives the deposits of a log entry of format version 4 by the old rules, because its leader has sent those chunks.

## The content of a deposit

Every replica derives one deposit from a log entry: the last value of each row that the entry writes and that no receipt would return, whole. The leader compresses it with DEFLATE and seals it.
A restore keeps every field, except the progress that it repeats (`DepositedRows`). A protected feed that is extended and released deposits less than 2 KB.
