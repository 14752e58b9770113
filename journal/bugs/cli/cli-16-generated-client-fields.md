# cli-16: a generated Java client rejects added fields

**Found by** the project itself, while it tested generated clients (`generated-clients.md`).

**How it showed.** A Java client that OpenAPI Generator had made from one release's document threw on every answer with a field of
a later release, also on a 201. The caller then took a confirmed reservation for a failure.

**Cause.** Every response schema had `additionalProperties: false`, because the contract tests relied on it to find undeclared fields.

| Option | Verdict |
| --- | --- |
| Delete the keyword | Not tried: the Java generator's default, `disallowAdditionalPropertiesIfNotPresent`, reads its absence as false. |
| Tell users to pass a generator option | A note is no fix. |
| `additionalProperties: true` in every schema that a response reaches | Chosen. |

**Fix.** The response schemas are open. `OpenApiContract` closes them again in memory, so the contract tests still fail on an undeclared field.
They now also cover the three recovery schemas, which had no such keyword.

**Limits.** A client that was generated from an earlier document stays strict, so the changelog asks to generate it again. Enumerations stay closed,
since opening them would change the generated types of existing programs.

**Test.** `acceptance/test_generated_clients.py` generates both clients from a document without `created_at` and `billing_time`. Against `adc90eb` the
Java one fails with "The field `created_at` in the JSON string is not defined".
