# Running the checks concurrently

## Problem

`.ci/run` took 38 minutes on 32 cores at `92ab653`. Its suites ran one after another, and those with real clusters mostly
wait for timeouts. It also passed without root, `nft` or a browser, because the tests that need them skipped themselves.

## Options

| Option | Result |
| --- | --- |
| One job pool of test classes, started through JUnit's console launcher | Not built. It repeats the POMs' settings, so CI would no longer run the tests as `scripts/test` does. |
| Several Maven processes in one tree | Not built. A goal needs the `compile` phase to find its sibling modules, so they would all write to `target/`. |
| Forks for the unit tests | Not built. `TestDomain.findFreePort` closes a port before its test binds it, which is safe only within one JVM. |
| The simulation beside real clusters | Not built. It saturates every core, and the clusters' tests assert that no election happens. |
| Phases of concurrent lanes, with one Maven process at a time | Chosen, in `03e9790`. |

Within the cluster phase, Failsafe's forks run the `*IT` classes, JUnit's parallel execution runs the scenarios of
`ChaosIT`, and forked Python processes run the acceptance tests. Temporary clusters now lock their ports (`c9d2c02`).
Before, a port was free whenever a scenario had killed its node.

A skip is found in the XML reports, not by a helper that tests must call, so it also covers `@Disabled` and new tests.

The extra seeds follow from `packaging/source-digest`, not from the commit's hash. That needs no `.git`, and a commit
that changes only documents keeps the seeds that were already tried.

## Measurements

The machine had a load of 20 to 40 from other builds, and the whole run was not timed.

| Part | Time |
| --- | --- |
| `build`, with Error Prone and the AOT cache | 131 s |
| `lint` | 9 s |
| `build` and `model` together on 8 cores | 143 s and 135 s |
| `simulation`, then `mutations`, on 8 cores | 71 s and 54 s |
| Two `last-capacity` tests together on 7 cores | 28 s, against 27 s and 28 s each |

## Wrong guesses

- `-DskipTests` does not skip Failsafe 3.6, so the first `build` stage ran every integration test. It also needs `-DskipITs`.
- A failed assumption in `@BeforeAll` was expected to leave an empty report. Failsafe lists each test as skipped.
