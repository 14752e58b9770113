# console-1: an old tab acts as another customer

**Found by** a model tester of the console's views.

**How it showed.** After a restart on the same port as another customer and a sign-in in a second tab, the first tab kept its header, and listed and
booked as the new customer.

**Cause.** `callApi` read the session token from `localStorage` for each call, but the page read its context once.

**Fix.** A page keeps the token with which it read its context. After a restart it gets 401, and asks for a reload. Reloading by itself was rejected,
since it would discard a form that the user is filling in.

**Cost.** A tab no longer resumes by itself when another one signs in.

**Tests.** `StaleViewScenarios.takesNoSessionFromAnotherTab`.
