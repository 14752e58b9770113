# Modules and layers

Commit `c2f2229`. Before it, 31 of 44 packages were in import cycles, and a node ran from the jar with the fault injection.

The move was one scripted commit, because any branch across it conflicts everywhere. `ArchitectureTest` has one total order of packages, not a graph of
allowed edges: it is shorter, and it excludes cycles by construction.

Dropped messages and clock offsets were switches in the node's signal path. They are now `lab.chaos.FaultyNodeMain`, which wraps the node through
`NodePlatform`. The launcher uses it only when a `bwbroker.test.*` property is set.
