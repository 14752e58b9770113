# feed-25: an outage of an access link prevented a reroute in silence

**Found by** a model tester of the core. A minute's outage of the studio's link kept a feed on another link that was out for two hours, without a `refused`
event.

**Cause.** A reservation with any failed access link was no candidate for a reroute.

**Fix.** It is a candidate if any inter-domain link is out. The reroute adds no load to the access link, so it is
admitted there; see [feed-29](feed-29-outage-blocks-release.md).

**Test.** `OutageReplacementTest.rerouteKeepsAnAccessLinkDuringItsOutage`.
