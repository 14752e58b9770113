# console-16: the console cannot buy at an origin on adc90eb (open)

**Found** as the cost of the fix of [console-5](console-5-cost-above-quote.md).

**Symptom.** A quoted purchase gets 400, because `max_cost_micros` is not a known field. Nothing is bought.

**Fixed for revisions without a credit,** such as extra time and a new backup. Their cost is their charges, which `max_total_micros` of adc90eb limits without storing it.
`LegacyPurchases` sends that under the same group ID, also for a repetition after the origin's upgrade. adc90eb has no preconditions, so the console compares the feed just before the call.

**What stays open, and why.** Both cases now fail with a message that names the cause.

| Purchase | Why adc90eb cannot hold it to its quote |
| --- | --- |
| A change with a credit | Its only limits are on charges. The credit depends on the route and the time of the purchase, and may be 0. A limit that is safe then refuses the quoted change itself. |
| A new feed | The only limit of a request is `max_price_micros`, which the feed stores, and a group cannot revise a feed that it books. A second call could remove it, but is lost if the console stops between the two, which was console-9. |

**Test.** `known-bugs/upgrade/console_rejected_by_old_origin.py` requires the extension, and shows the rest. No browser test covers the fix, since CI has no origin on adc90eb.
