# Roles, expiry, and the customers of a site

## Problem

A trial as a carrier found that a backup job needed a token that could also write off a neighbour, and that a wall display could release a season. No token expired.
Another customer booked all 400 Gbps of a broadcaster's studio, 99.9% refundable.

## Roles

Each route has an effect: read, backup or write. It follows from the method, so a new call that changes something is closed to limited tokens by default. Three POSTs only read, and the
backup, which is a GET, has the domain's secret. A list of permitted calls for each token was rejected: nobody asked for it, and it would have to follow every new call.
`TokenRoleTest` takes its calls from the OpenAPI document.

- The leader decides an expiry by the domain's majority time, so one wrong clock neither extends nor ends a token.
- A token that expires cannot create one that lasts longer. Otherwise the expiry would bind only an honest holder.
- The last permanent operator token with the full role cannot be revoked.

## Customers of a site

| Option | Verdict |
| --- | --- |
| An admission rule in the terms | It was already possible. But a script that puts its own copy of the terms removes the rule in silence, and the site is open between two calls. |
| A field of the descriptor | Origins could refuse without a round trip. It would publish who a carrier's customers are, and the previous release rejects the field. |
| A private list in the configuration, set in the change that adds the site | Chosen. The owner refuses with `policy`, on every path alike. |

The owner sees the customer's name as the origin states it. An origin that lies can be excluded with `denied_origins`.
