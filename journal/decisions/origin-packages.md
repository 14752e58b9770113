# Packages of the origin

## Problem

`core/origin` had 61 files and 12,068 lines in one package. `Coordinator` was a service locator: 33 classes named it, with 224 calls of its getters, so no class showed what it depended on, and no rule could order them.

## Options

| Option | Verdict |
| --- | --- |
| Move the files, and keep the locator | Every package would import it, and it every package. |
| Pass each class all of its dependencies | Right for the services. A `Transaction` would take 14 arguments and as many fields, once per request. |
| **Services take their dependencies; an object per request shares those of its owner** | Chosen. `Transactions`, `Negotiations`, `Releases` and `Attempts` expose them only within their own package. |

`Origin` only creates the services, and `ArchitectureTest` orders the eleven packages. Two cycles needed an interface: a release starts the resumer's sweep (`Releases.Resumption`), and the probe queue starts a setup's probe (`ProbeQueue.Prober`).
A third ran through the check for neighbours on `afa51d9`, which was deleted.

## Cost

The handlers of calls have constructors with up to 15 parameters, which shows that `CustomerHandler` and `Rerouter` each have several jobs. Many members became public. No speed was measured for this change alone.

## The packages

| Package of `origin`, lowest first | Job |
| --- | --- |
| `flow` | Waiting calls, and their admission |
| `routing` | The route search of one request, and the prices and full links that all share |
| `feeds`, `requests` | Reading and writing feeds; validating a request and resolving it to a reservation |
| `attempts`, `negotiation` | Open signals and deadlines; setups and quotes across routes |
| `releases`, `transactions` | Driving a release, or a request or group, to its end, also after a failover |
| `reroutes` | Outages and terminations at the origin |
| `calls` | The customers' calls |
| `rebuild` | Restoring the origin's rows in a recovery |

`Origin` creates these components and passes each its dependencies. An object that exists once per request, such as a `Transaction`, shares those of its owner, `Transactions`.
