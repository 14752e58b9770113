# Modules and layers

Commit `c2f2229`. Before it, 31 of 44 packages were in import cycles, and a node ran from the jar with the fault injection.

The move was one scripted commit, because any branch across it conflicts everywhere. `ArchitectureTest` has one total order of packages, not a graph of
allowed edges: it is shorter, and it excludes cycles by construction.

Dropped messages and clock offsets were switches in the node's signal path. They are now `lab.chaos.FaultyNodeMain`, which wraps the node through
`NodePlatform`. The launcher uses it only when a `bwbroker.test.*` property is set.

## Vocabulary

`5ee6b64` calls a replicated record "durable" everywhere outside `raft`, which keeps the library's "committed". Single verbs stay where the
receiver is the noun, as in `calendar.prune` or `client.reserve`.

## The manual

The pages under `docs/` had grown to 29,000 words. Most of the excess repeated another source: the fields in `openapi.yaml`, the options in `--help`,
the tables in `StoreKeys`, internal timers that a named constant already explains, and measurements that are in this journal. Those now have that one source.
A page keeps the model, and the limits and settings that a user can meet.
