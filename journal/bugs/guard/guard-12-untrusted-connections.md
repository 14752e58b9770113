# guard-12: a connection outlived its certificate

**Found by** a model's reading of the docs, and a model tester of the operators' tools: the members' connections of a retired CA stayed open until an unrelated change.

**Cause.** Certificates were checked again only when the directory changed.

**Fix.** `PeerNetwork` reloads its files and checks every connection once a second.

**Cost.** Three `stat` calls and a cached lookup for each connection, once a second.

**Test.** `GroupConnectionsTest.closesConnectionWhoseCaHasLeftTheCaFile`.
