# console-4: a refusal is lost if its panel was closed

**Found by** a model tester of the booking desk.

**How it showed.** The pending line of an extension vanished as after a confirmation, and the feed ended early.

**Cause.** The record was deleted on any answer, and the error went to a panel that was no longer in the document.

**Fix.** The record stays, with its message, unless the form can show the answer. The results of releases and other actions of a closed panel appear
at the top too.

**Cost.** None.

**Tests.** `InterruptedPurchaseScenarios.showsARefusalThatArrivesAfterItsPanelWasClosed`.
