# An outside test of the federation's and the season's features

A model that wrote none of the code tested cf57fd2a from the manual, on JVM nodes. The machine's load average was 20 to 130, so no time here is a measurement.
Most parts ran under 10 to 80 bookings a second. Each ran once, and the audit was clean wherever the table names it.

## Found

| Trigger and effect | Cause | Fix and test |
| --- | --- | --- |
| `remove-node` exited with 2 at each of 8 first attempts that the domain accepted. It had removed the member but not its files, so a later `cluster up` waited for that node and failed. | The response waits for the witnesses, and the removal's election comes first. The retry gets 404. The test killed every first attempt. | The command reads the outcome from the descriptor. `MemberTest.test_removal_needs_no_repetition_and_its_id_returns_only_at_the_same_address` |
| A removed node still ran, and its ID was added at another address. The old process became the voter, and `add-node` reported success. | A certificate names only the ID. | `add-node` rejects that. The same test |
| `stage-ca` in an outdated copy of the carrier's directory published the retired CA again, and withdrew the current one. | The command published its own files unchecked. Cross-certificates let the old copy connect. | `stage-ca`, `retire-ca` and `add-node` fail if the domain has a later CA. `DescriptorSpreadTest.test_outdated_copy_of_the_directory_publishes_no_retired_authority` |
| A single node with a damaged log gave advice that did not work. | [replica-2](../bugs/replica/replica-2-single-node-log-end.md) | The message |

A restore cannot ask the domain, so it still trusts an outdated copy. Repeating a finished `retire-ca` fails, and tells the operator to run `activate-ca`.

## Without a finding

| Part | What was done |
| --- | --- |
| Mixed releases | A leader on 4c695a28 rejects roles, expiries, site customers, link delays, members, secrets and preferred leaders with 400 or 404. Its node stops once an upgraded one leads, so it ignores none of them. No guard was added. |
| Descriptors (audited) | Four separate carriers: a new carrier and sites, a withdrawn site whose ID another took, two CA replacements while a neighbour was down, and a restore from before all of that |
| Members (audited) | Wrong arguments, a port in use, concurrent and killed commands, a dead majority, a new node in each stage of a CA replacement, and a lost disk with the first `node.json`. Nine CA steps were killed at random times. |
| Secrets (audited) | Six rotations with a killed leader, three of them killed after writing their file, and then a restore from before them |
| Roles | Three restricted roles against every call of OpenAPI through a follower, expiry during an event poll, and site customers in requests, quotes, revisions and groups |
| Metrics and traces | `promtool` accepts the metrics, and they include each one that the alerts and the dashboard name. No alert was made to fire. Traces of confirmed and refused setups, and after a failover |
| Nodes 20 ms apart (audited) | About 25 kills, pauses and lost disks, with preferred leaders |
| Four borders of 150 ms (audited) | The booking commands, a sync of 40 protected feeds, an outage and a termination. Not the console or the gateway. |
| Calendars (audited) | Up to 967 live reservations, up to 700 days ahead. After restarts, kills, a resync and three restores, every link's peak equalled a model's, and quotes fitted to the exact Mbps. |
| Outages (audited) | Two links with 20 running and several hundred future reservations, a killed leader and a restart of all nodes |
| Disks (audited) | Real volumes of 400 MiB, nearly full and then full |
| A border that the backup lacks (audited) | Imported after a forced resume, it is scanned while the domain serves, and its reservation returns. Until then that ID gets 404. |
| `cluster up` | No false warning of a missing import in 8 first starts on two busy cores, and no incomplete listing of the neighbours meanwhile |
