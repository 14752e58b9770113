# Listings for generated clients

Clients from OpenAPI Generator have no reader for newline-delimited JSON. At 92ab653 the generated `listCharges` returned one
`Charge`. The Python client also applied the `pattern` of `Time` to a parsed `datetime` and raised.

| Option | Verdict |
| --- | --- |
| Declare the body as a string | Not built. Users would parse the lines themselves, without the generated types. |
| An array for `Accept: application/json` | Generated and read, not deployed. The clients select it, but many HTTP libraries send that header by default, and programs that read lines today would break. |
| An array for `Accept: application/vnd.bwbroker.array+json` | Chosen (559a820). Both generators treat `+json` as JSON and send the first such type, so it must come first in `content`. |

`path` and `diverse_from_path` are nullable in requests, since the Java generator initializes any other array as empty. The Python
client sends query times with the offset `+0000`, which the server now accepts.

Response schemas keep `additionalProperties: false`, on which the contract tests rely. The generated Java client therefore rejects a
field that a later release adds. The backup stays newline-delimited only, so a generated client cannot download it.
