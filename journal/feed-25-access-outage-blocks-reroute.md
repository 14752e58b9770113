# feed-25: an outage of an access link prevented a reroute in silence

**Found by** a model tester of the core. A minute's outage of the studio's link kept a feed on another link that was out for two hours, without a `refused`
event.

**Cause.** A reservation with any failed access link was no candidate for a reroute.

**Fix.** It is a candidate if any inter-domain link is out, so the customer gets the refusal and its reason. This is only a part: the reroute still succeeds
only once the access link is back, because nothing is sold on a link during its outage. Buying only the time around that outage was rejected, since the feed
would keep a gap after a withdrawal.

**Test.** `FeedRoutingTest.rerouteBesideAnOutageOfAnAccessLinkIsRefusedUntilThatHasEnded`.
