# operator-6: `reserve` asks the former carrier of a site

**Found by** a model tester of the operators' tools.

**How it showed.** After a site had moved, `reserve` got 421 until `cluster.json` was edited.

**Cause.** `sites` in that file overruled the directory.

**Fix.** `FederationClient` reads the directory, first from the domain that the file names, and takes another origin if that domain confirms the site.
This costs the Java client one call at its first request.

**Options.** Updating the file in `carrier add-site` would not reach the customers' copies. Following only the 421 fails once the former carrier is
gone.

**Test.** `CommandFaultsIT.followsAMovedSiteAndStillBillsItsFormerOrigin`.
