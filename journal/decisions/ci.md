# CI as one queue of jobs on pinned cores

It replaces the phases of [concurrent-ci.md](concurrent-ci.md). [ci-processor-time.md](ci-processor-time.md) has the later changes.

## Problem

`.ci/run` took 48 to 72 minutes on 32 cores, and refused two of four submissions. It recorded no times, so a run of `4c695a28` was timed first, at a load of 10 to 50:

| Phase | Time | Work |
| --- | --- | --- |
| Build with Error Prone, beside the model | 220 s | Nothing else could start, although only the jars were needed. |
| Acceptance, four clusters at a time | 646 s | 83 clusters and 2,435 s in total; the longest took 101 s |
| Integration, six classes at a time | 367 s | 17 classes and 1,690 s in total; the longest took 272 s |
| Fault scenarios, two at a time | Stopped after 26 of 32, in 12 minutes | 36 JVMs each |

Five more phases would have followed. A cluster of JVMs uses 0.6 to 1.6 cores on average, so most of the machine idled while the tests waited for timeouts.
Failures by chance had four sources: time bounds on starved cores, races in `known-bugs/` that did not show, new seeds for each commit, and real bugs whose clusters had been deleted.

## Options

| Option | Result |
| --- | --- |
| More clusters in each phase | Not built. Every phase still ends with its longest test, and nothing keeps one cluster's start from starving another's failover. |
| One phase for the compilers and simulations, then one queue of clusters | Not built. The estimate was 27 minutes, of which the first phase takes 6. |
| That work at idle priority, beneath one queue of clusters on pinned cores | Chosen. The fault scenarios, whose bounds failed on starved cores, wait until it has ended. |
| Splitting `SyncIT` | Not needed. It takes 4 to 6 minutes and starts first, in a queue of about 15. |
| Core counts derived from the last run's CPU time | Not built. A closed-loop workload uses what it gets, so the counts would drift. |
| A Maven process for each job | Not built. They would all write to `target/`. JUnit's console launcher reads the class path and the JVM flags from the build, and the stage `quick` still runs Surefire. |

The cores that a job used on average, at a load of 50 to 100 from other work:

| Job | Cores used | Cores given |
| --- | --- | --- |
| Acceptance on the image, without a workload | 0.2 to 0.3 | 2 |
| Acceptance and integration on JVMs | 0.6 to 1.6 | 3, or 4 with a workload or 18 nodes |
| `SyncIT` and `FeedCommandsIT`, with few nodes | 0.6 to 0.9 | 2 |
| Rolling upgrade | 2.5 to 3.6 | 4. It was no faster with 6. |
| Power loss | 3.5 of 4, in 188 s instead of 66 s | 8 |
| A fault scenario on the image, such as `leader-kill` | 2.6, with 65 CPU-seconds | 8. With fewer, `chaos` would lower its rate. |
| `charge-drift`, which restarts its 36 nodes as JVMs | 5 | 16, as before |

The background needs about 12,000 CPU-seconds: over 5,200 for the random simulations, 2,200 for the image, 1,100 for the quick tests, 900 for the scenarios and 530 for the model.
With the clusters' own CPU time that fills the machine for about 15 minutes, and the fault scenarios and the full federation add about 7. That estimate leaves little margin,
so a new cluster test costs its duration times its cores, and more seeds cost their CPU time.

## The quick tests

`scripts/test-quick` took 334 s, of which the simulation's scenarios ran for 299 s on one thread.

| Change | Effect by itself |
| --- | --- |
| JUnit's parallel execution on 32 threads | The scenarios took 73 s, but the command used 950 CPU-seconds. It now uses 8 threads. |
| Maven without the optimizing compiler | A clean `test-compile` used 48 CPU-seconds instead of 106, and took 37 s instead of 27 s. |
| 20 instead of 100 seeds of two tests, and no `OutageBudgetTest`; the stage `simulation` runs them all | Those three classes took 111 of the 299 s. |

## Wrong guesses

- `SCHED_IDLE` was expected to suffice. With autogroups it applies only within a session, so all background jobs share one.
- Idle-priority work was expected to be invisible to the nodes. They pace their replication by the machine's load, up to 40 ms for each entry.
  `ProcessorLoad` now reads only the node's cores, and ignores time with a positive nice value.
- The same pacing stretched the training of the AOT cache beyond 230 s on a busy machine. With a limit of 1 ms it took about 130 s, at a load of over 100.
- `simulation.extraSeed` was thought to be the only source of new seeds. jqwik also drew them, for 17 test classes.
- `mvn -Plint` checks nothing after an ordinary build, because Maven finds the classes up to date. CI lints an unbuilt copy.
- A job's own `TMPDIR` gave each job its own lock file for the fixed addresses of the stored data. That path is now absolute.
