# feed-39: an outage of the only route blocked shortening or reducing a feed

**Found by** a model tester of the core, as a twin of [feed-19](feed-19-outage-blocks-shortening.md). The change got 409 `no_route`, but 201 with `path`.

**Cause.** A replacement excluded the failed links of the old reservation in every fallback.

**Options.** Letting every replacement stay there would confirm, on the failed link, one that only asks for another path. It would also turn the `price` or
`no_route` of a change that adds load into `capacity`.

**Fix.** The failed links are the last fallback of a replacement that adds no load during their outages, and changes its time, bandwidth or a site.

**Test.** `OutageReplacementTest.onlyAChangeThatAddsNoLoadKeepsTheOnlyRouteDuringItsOutage`.
