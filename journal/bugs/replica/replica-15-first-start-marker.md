# replica-15: `cluster up` initialized a replaced machine

**Found by** a model's reading of the docs, which asked the operator to delete the markers.

**Cause.** A copy of the cluster directory has the `first-start` markers, so the node got an initial state and voted as if it had lost nothing.

**Fix.** `cluster up` writes that state only if no node of the domain is ready. Otherwise the node starts empty and resyncs.

**Cost.** One status call for each node at the first start with `--data-root`.

**Test.** `ClusterCommandIT.firstStartBesideAServingDomainResyncs`.
