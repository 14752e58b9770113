# guard-11: a connection outlived its token

**Found by** a model's reading of the docs. Its calls got 401, but it stayed on the threads of authenticated callers.

**Cause.** A connection was checked only before it left the edge loop.

**Options.** Closing at the first 401 would fail the calls of other tokens on it, such as those that a follower forwards.

**Fix.** The timeout check closes a connection that has carried no valid token for three quarters of the request timeout.

**Cost and limits.** One token lookup for each connection every 2.5 s. The secret in a backup can [now be rotated](../../decisions/secret-rotation.md).
The forged refusal, which `DishonestNeighbourTest` shows, is open: it needs end-to-end signatures.
Without them the origin receives the same bytes from an honest and a dishonest relay. It is no inherent limit: a neighbour's own refusal excludes only the routes through it, but one in the last domain's name can end the search.
Asking again over a disjoint route would need no new format. It would double the attempts of each final refusal, and still name the wrong domain where only one route exists.

**Test.** `TokenValidityTest.connectionClosesOnceItCarriesNoValidToken`.
