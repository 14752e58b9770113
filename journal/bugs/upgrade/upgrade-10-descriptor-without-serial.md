# upgrade-10: an upgraded carrier and one on 92ab653 rejected each other's descriptors

**Found by** a model tester of upgrades. The old carrier could not rotate its CA, and the upgraded one could publish nothing.

**Cause.** Two descriptors without a serial had no order, so neither could add a CA. The parser of 92ab653 rejects the field `serial`.

**Options.** An export has no recipient, and without `serial` an old file could bring back a retired CA at every upgraded carrier.

**Fix.** `LegacyDescriptors` accepts a CA that was issued after all the trusted ones. For the other direction, the changelog has a step that removes the field.

**Cost and limits.** That step is manual, and a full restart beside 92ab653 needs `carrier resume`, since that release sends no evidence.
`known-bugs/upgrade/old_neighbour_rejects_descriptor.py` and `restart_waits_for_old_neighbour.py` show both.

**Test.** `DescriptorWithoutSerialTest`.

**No fix is possible** for either within this release.

- 92ab653 stores no position, and has no message that returns its records. It therefore sends the same to a domain with intact disks and to one that was rolled back, and serving by itself would oversell in the second case.
- 92ab653 rejects a descriptor with `serial`, and the later releases reject one without it once they have imported a serial. One export cannot satisfy both, and an export for one recipient would be a new option.
