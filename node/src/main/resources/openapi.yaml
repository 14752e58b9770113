openapi: 3.1.0
info:
  title: bwbroker
  version: "1"
  description: |
    Reserves bandwidth across independently run networks. Any node of a domain accepts any call, over HTTP/1.1 or
    HTTP/2 with TLS, and a follower forwards it to the leader. Every response has the header `Broker-Leader` with the
    leader's URL when the node knows it. Bandwidth is in Mbps and money in micros. Intervals are `[start, end)`.
    In a request, a null field counts as absent, and an unknown or repeated field is an error. An integer may have any
    notation, such as `6000.0`. Unknown or repeated query
    parameters, and a body for an operation that takes none, get 400 and have no effect. A later release may add fields
    to any response.

    Operator listings are newline-delimited JSON. With `Accept: application/vnd.bwbroker.array+json`, which generated
    clients send, they are one JSON array instead.
security:
  - bearer: []
tags:
  - {name: customer, description: Needs a customer token of the domain that owns the source site.}
  - {name: operator, description: "Needs an operator token, and concerns the called domain only."}
  - {name: general, description: "Open to both kinds of token, or needs none."}
paths:
  /v1/reservations/{request_id}:
    parameters: [{$ref: "#/components/parameters/RequestId"}]
    put:
      operationId: putReservation
      tags: [customer]
      summary: Set up a reservation
      description: |
        The origin remembers the request ID forever, so repeating the call returns the original outcome. Cancelling
        the call does not cancel the setup.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ReservationRequest"}}}
      responses:
        "201":
          description: Confirmed. Final.
          content: {application/json: {schema: {$ref: "#/components/schemas/Reservation"}}}
        "202":
          description: Pending after 5 s. Repeat the call.
          content: {application/json: {schema: {$ref: "#/components/schemas/Reservation"}}}
        "409":
          description: Refused. Final.
          content: {application/json: {schema: {$ref: "#/components/schemas/Reservation"}}}
        "410": {$ref: "#/components/responses/WrittenOff"}
        "421":
          description: The source site belongs to another domain.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "422":
          description: The request ID was used with different parameters.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getReservation
      tags: [customer]
      summary: Get a reservation
      responses:
        "200":
          description: The reservation.
          content: {application/json: {schema: {$ref: "#/components/schemas/Reservation"}}}
        "404":
          description: The customer has no such request ID here.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "410": {$ref: "#/components/responses/WrittenOff"}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: releaseReservation
      tags: [customer]
      summary: Release the rest of a confirmed reservation
      responses:
        "200":
          description: Every domain has released it.
          content: {application/json: {schema: {$ref: "#/components/schemas/Reservation"}}}
        "202":
          description: The release is still under way after 5 s.
          content: {application/json: {schema: {$ref: "#/components/schemas/Reservation"}}}
        "404":
          description: The customer has no such request ID here.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "409":
          description: The reservation is pending or refused.
          content: {application/json: {schema: {$ref: "#/components/schemas/Reservation"}}}
        "410": {$ref: "#/components/responses/WrittenOff"}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/reservations/{request_id}/refund:
    parameters: [{$ref: "#/components/parameters/RequestId"}]
    get:
      operationId: getRefund
      tags: [customer]
      summary: Get the credits that a release would give now, or that it has given
      responses:
        "200":
          description: The credits.
          content: {application/json: {schema: {$ref: "#/components/schemas/Refund"}}}
        "404":
          description: The customer has no such request ID here.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "409":
          description: The reservation is pending or refused.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/reservations/{request_id}/trace:
    parameters: [{$ref: "#/components/parameters/RequestId"}]
    get:
      operationId: getSetupTrace
      tags: [customer]
      summary: Get where a recent setup has spent its time
      responses:
        "200":
          description: The trace. The origin waits up to 2 s for the times of the other domains.
          content: {application/json: {schema: {$ref: "#/components/schemas/SetupTrace"}}}
        "404":
          description: It is not among the last 10,000 or so setups that the origin's leader has begun.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/groups/{group_id}:
    parameters: [{$ref: "#/components/parameters/GroupId"}]
    put:
      operationId: putGroup
      tags: [customer]
      summary: Set up all of several reservations, or none
      description: The body may have 256 KiB. Repeating the call returns the original outcome.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/GroupRequest"}}}
      responses:
        "201":
          description: Every member is confirmed. Final.
          content: {application/json: {schema: {$ref: "#/components/schemas/Group"}}}
        "202":
          description: Pending after 5 s. Repeat the call.
          content: {application/json: {schema: {$ref: "#/components/schemas/Group"}}}
        "409":
          description: Every member is refused, and nothing is charged or replaced. Final.
          content: {application/json: {schema: {$ref: "#/components/schemas/Group"}}}
        "410": {$ref: "#/components/responses/WrittenOff"}
        "421":
          description: A source site belongs to another domain.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "422":
          description: The group ID or a request ID was used with different parameters.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getGroup
      tags: [customer]
      summary: Get a group
      responses:
        "200":
          description: The group.
          content: {application/json: {schema: {$ref: "#/components/schemas/Group"}}}
        "404":
          description: The customer has no such group ID here.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "410": {$ref: "#/components/responses/WrittenOff"}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/reservations:
    get:
      operationId: listReservations
      tags: [customer]
      summary: List the caller's reservations by request ID
      description: |
        A call examines at most 20,000 reservations, so a filtered page may be short or empty. Continue until `next`
        is null.
      parameters:
        - {name: after, in: query, schema: {type: string}, description: "The next of the previous page."}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}, description: "The page size."}
        - {name: outcome, in: query, schema: {$ref: "#/components/schemas/Outcome"}, description: "Only this outcome."}
        - {name: state, in: query, schema: {$ref: "#/components/schemas/State"}, description: "Only this state."}
        - {name: source, in: query, schema: {type: string}, description: "Only from this site."}
        - {name: destination, in: query, schema: {type: string}, description: "Only to this site."}
        - {name: from, in: query, schema: {$ref: "#/components/schemas/RequestTime"}, description: "Only ending after this."}
        - {name: to, in: query, schema: {$ref: "#/components/schemas/RequestTime"}, description: "Only starting before this."}
        - {name: label, in: query, schema: {type: string}, description: "Only with this label, as NAME:VALUE."}
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/ReservationPage"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/feeds:
    get:
      operationId: listFeeds
      tags: [customer]
      summary: List the caller's feeds by feed ID
      description: A page may be short or empty, as in the listing of reservations. Continue until `next` is null.
      parameters:
        - {name: after, in: query, schema: {type: string}, description: "The next of the previous page."}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}, description: "The page size."}
        - {name: state, in: query, schema: {$ref: "#/components/schemas/FeedState"}, description: "Only this state."}
        - {name: source, in: query, schema: {type: string}, description: "Only from this site."}
        - {name: destination, in: query, schema: {type: string}, description: "Only to this site."}
        - {name: from, in: query, schema: {$ref: "#/components/schemas/RequestTime"}, description: "Only ending after this."}
        - {name: to, in: query, schema: {$ref: "#/components/schemas/RequestTime"}, description: "Only starting before this."}
        - {name: label, in: query, schema: {type: string}, description: "Only with this label, as NAME:VALUE."}
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/FeedPage"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/feeds/{feed_id}:
    parameters: [{$ref: "#/components/parameters/FeedId"}]
    get:
      operationId: getFeed
      tags: [customer]
      summary: Get a feed
      responses:
        "200":
          description: The feed.
          content: {application/json: {schema: {$ref: "#/components/schemas/Feed"}}}
        "404":
          description: The customer has no such feed here.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: releaseFeed
      tags: [customer]
      summary: Release every reservation of a feed
      responses:
        "200":
          description: Every domain has released them.
          content: {application/json: {schema: {$ref: "#/components/schemas/Feed"}}}
        "202":
          description: A release is still under way after 5 s.
          content: {application/json: {schema: {$ref: "#/components/schemas/Feed"}}}
        "404":
          description: The customer has no such feed here.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "409":
          description: The request with this ID is pending or refused.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "410":
          description: A write-off ended the request. Final.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/feeds/{feed_id}/refund:
    parameters: [{$ref: "#/components/parameters/FeedId"}]
    get:
      operationId: getFeedRefund
      tags: [customer]
      summary: Get the credits that releasing a feed would give now
      responses:
        "200":
          description: The credits.
          content: {application/json: {schema: {$ref: "#/components/schemas/Refund"}}}
        "404":
          description: The customer has no such feed here.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "409":
          description: The request with this ID is pending or refused.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/feeds/{feed_id}/quotes:
    parameters: [{$ref: "#/components/parameters/FeedId"}]
    post:
      operationId: quoteRevision
      tags: [customer]
      summary: Get the price of a revision without holding anything
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RevisionRequest"}}}
      responses:
        "200":
          description: The sums of its charges and credits, with the path of its first new reservation.
          content: {application/json: {schema: {$ref: "#/components/schemas/Quote"}}}
        "404":
          description: The customer has no such feed here.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/feeds/{feed_id}/revisions/{revision_id}:
    parameters: [{$ref: "#/components/parameters/FeedId"}, {$ref: "#/components/parameters/RevisionId"}]
    put:
      operationId: putRevision
      tags: [customer]
      summary: Change a whole feed, or nothing
      description: Repeating the call returns the original outcome, with the feed as it is now.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RevisionRequest"}}}
      responses:
        "201":
          description: Confirmed. Final.
          content: {application/json: {schema: {$ref: "#/components/schemas/Revision"}}}
        "202":
          description: Pending after 5 s. Repeat the call.
          content: {application/json: {schema: {$ref: "#/components/schemas/Revision"}}}
        "404":
          description: The customer has no such feed here.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "409":
          description: Refused, and the feed is unchanged. Final.
          content: {application/json: {schema: {$ref: "#/components/schemas/Revision"}}}
        "410":
          description: A write-off ended the request. Final.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "421":
          description: A source site belongs to another domain.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "422":
          description: The revision ID was used with different parameters.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getRevision
      tags: [customer]
      summary: Get the outcome of a revision
      responses:
        "200":
          description: The revision.
          content: {application/json: {schema: {$ref: "#/components/schemas/Revision"}}}
        "404":
          description: The customer has no such feed or revision here.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "410":
          description: A write-off ended the request. Final.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/quotes:
    post:
      operationId: createQuote
      tags: [customer]
      summary: Get the route and price without holding anything
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ReservationRequest"}}}
      responses:
        "200":
          description: What a setup would give now.
          content: {application/json: {schema: {$ref: "#/components/schemas/Quote"}}}
        "421":
          description: The source site belongs to another domain.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/transit-lookups:
    post:
      operationId: lookUpTransit
      tags: [customer]
      summary: Get those of the caller's requests at another origin that this domain holds, carries or has carried
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/TransitLookup"}}}
      responses:
        "200":
          description: The request IDs that were found.
          content: {application/json: {schema: {$ref: "#/components/schemas/TransitLookupResult"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/events:
    get:
      operationId: listEvents
      tags: [customer]
      summary: List the caller's events in order
      description: After a restore, seq jumps forward and events may repeat.
      parameters:
        - {$ref: "#/components/parameters/AfterSeq"}
        - {$ref: "#/components/parameters/Wait"}
      responses:
        "200":
          description: Up to 1,000 events.
          content: {application/json: {schema: {$ref: "#/components/schemas/EventPage"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/directory:
    get:
      operationId: getDirectory
      tags: [general]
      summary: Get the public directory
      responses:
        "200":
          description: The domains, links and sites.
          content: {application/json: {schema: {$ref: "#/components/schemas/Directory"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/status:
    get:
      operationId: getStatus
      tags: [general]
      summary: Describe the called node
      security: []
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: getMetrics
      tags: [general]
      summary: Get the called node's metrics
      security: []
      responses:
        "200":
          description: Prometheus text.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/openapi.yaml:
    get:
      operationId: getOpenApiDocument
      tags: [general]
      summary: Get this document
      security: []
      responses:
        "200":
          description: This document.
          content: {application/yaml: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/metrics:
    get:
      operationId: getDomainMetrics
      tags: [operator]
      summary: Get the called node's metrics, with those of links, outages and feeds
      responses:
        "200":
          description: Prometheus text.
          content: {text/plain: {schema: {type: string}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/links:
    get:
      operationId: listLinks
      tags: [operator]
      summary: List the links with their peak load from now on
      parameters:
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200":
          description: One object a line, or an array.
          content:
            application/vnd.bwbroker.array+json: {schema: {type: array, items: {$ref: "#/components/schemas/LinkLoad"}}}
            application/x-ndjson: {schema: {$ref: "#/components/schemas/LinkLoad"}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/holds:
    get:
      operationId: listHolds
      tags: [operator]
      summary: List the tentative holds
      parameters:
        - {$ref: "#/components/parameters/Link"}
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200":
          description: One object a line, or an array.
          content:
            application/vnd.bwbroker.array+json: {schema: {type: array, items: {$ref: "#/components/schemas/Hold"}}}
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Hold"}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/allocations:
    get:
      operationId: listAllocations
      tags: [operator]
      summary: List the committed reservations that are not ended or released
      parameters:
        - {$ref: "#/components/parameters/Link"}
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200":
          description: One object a line, or an array.
          content:
            application/vnd.bwbroker.array+json: {schema: {type: array, items: {$ref: "#/components/schemas/Allocation"}}}
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Allocation"}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/decisions:
    get:
      operationId: listDecisions
      tags: [operator]
      summary: List the admit and refuse decisions
      parameters:
        - {$ref: "#/components/parameters/AfterSeq"}
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200":
          description: One object a line, or an array.
          content:
            application/vnd.bwbroker.array+json: {schema: {type: array, items: {$ref: "#/components/schemas/Decision"}}}
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Decision"}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/charges:
    get:
      operationId: listCharges
      tags: [operator]
      summary: List the charges
      parameters:
        - {$ref: "#/components/parameters/AfterSeq"}
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200":
          description: One object a line, or an array.
          content:
            application/vnd.bwbroker.array+json: {schema: {type: array, items: {$ref: "#/components/schemas/Charge"}}}
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Charge"}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/credits:
    get:
      operationId: listCredits
      tags: [operator]
      summary: List the credits
      parameters:
        - {$ref: "#/components/parameters/AfterSeq"}
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200":
          description: One object a line, or an array.
          content:
            application/vnd.bwbroker.array+json: {schema: {type: array, items: {$ref: "#/components/schemas/Credit"}}}
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Credit"}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/adjustments:
    get:
      operationId: listAdjustments
      tags: [operator]
      summary: List the adjustments of credits
      description: >-
        Add them to the credits. Their amounts can be negative. If a credit gets another billing time, one entry reverses it
        and the next has its new amounts.
      parameters:
        - {$ref: "#/components/parameters/AfterSeq"}
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200":
          description: One object a line, or an array.
          content:
            application/vnd.bwbroker.array+json: {schema: {type: array, items: {$ref: "#/components/schemas/Credit"}}}
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Credit"}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/reconciliations:
    post:
      operationId: reconcile
      tags: [operator]
      summary: Compare the ledgers with a neighbour, and leave both domains a signed statement
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ReconciliationRequest"}}}
      responses:
        "201":
          description: Both domains have stored the statement, which may list differences.
          content: {application/json: {schema: {$ref: "#/components/schemas/Reconciliation"}}}
        "202":
          description: Still running after 5 s. Repeat the call with this ID.
          content: {application/json: {schema: {$ref: "#/components/schemas/PendingReconciliation"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listReconciliations
      tags: [operator]
      summary: List the signed statements, by neighbour and then by time
      parameters:
        - {name: neighbour, in: query, schema: {type: string}, description: Only those with this domain.}
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200":
          description: One object a line, or an array.
          content:
            application/vnd.bwbroker.array+json: {schema: {type: array, items: {$ref: "#/components/schemas/Reconciliation"}}}
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Reconciliation"}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/changes:
    get:
      operationId: listChanges
      tags: [operator]
      summary: List the configuration changes
      parameters:
        - {$ref: "#/components/parameters/AfterSeq"}
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200":
          description: One object a line, or an array.
          content:
            application/vnd.bwbroker.array+json: {schema: {type: array, items: {$ref: "#/components/schemas/Change"}}}
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Change"}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/recovery:
    get:
      operationId: getRecovery
      tags: [operator]
      summary: Show how far the domain has recovered from a restore or a rollback
      responses:
        "200":
          description: The progress.
          content: {application/json: {schema: {$ref: "#/components/schemas/Recovery"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/resume:
    post:
      operationId: resumeAdmission
      tags: [operator]
      summary: Admit new reservations again after a restore or a rollback
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ResumeRequest"}}}
      responses:
        "200":
          description: The domain admits new reservations.
          content: {application/json: {schema: {$ref: "#/components/schemas/Recovery"}}}
        "409":
          description: A neighbour is not recovered, and `force` is not set. Or deposits are missing, and `abandon_deposits` is not set.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/witnesses:
    get:
      operationId: getWitnesses
      tags: [operator]
      summary: Show the neighbours that store the domain's deposits
      responses:
        "200":
          description: The witnesses.
          content: {application/json: {schema: {$ref: "#/components/schemas/Witnesses"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: pinWitnesses
      tags: [operator]
      summary: Choose the witnesses
      description: The answer does not wait until the new witnesses have caught up.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/WitnessesRequest"}}}
      responses:
        "200":
          description: The witnesses.
          content: {application/json: {schema: {$ref: "#/components/schemas/Witnesses"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/secrets:
    post:
      operationId: addSecrets
      tags: [operator]
      summary: Rotate the secret behind offers and receipts
      description: >-
        The domain adds the secrets that it lacks, and activates the last of those, so a repetition changes nothing. Store a secret before the call,
        because a recovery from an earlier state needs it. The answer is 409 if one of the `missing_secret_ids` of a recovery would stay missing.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SecretsRequest"}}}
      responses:
        "200":
          description: The secret is active.
          content: {application/json: {schema: {$ref: "#/components/schemas/ActiveSecret"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/last-backup:
    put:
      operationId: recordBackup
      tags: [operator]
      summary: Record the time of a backup that is stored safely
      description: "`bwbroker carrier backup` calls it. An earlier time than the recorded one changes nothing."
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/LastBackupRequest"}}}
      responses:
        "200":
          description: The witnesses.
          content: {application/json: {schema: {$ref: "#/components/schemas/Witnesses"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/backup:
    get:
      operationId: getBackup
      tags: [operator]
      summary: Download a consistent copy of the domain's state
      description: The response is the input of `bwbroker carrier restore`. It contains the domain's MAC key, so keep it secret.
      responses:
        "200":
          description: One object a line.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/BackupLine"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/neighbours:
    get:
      operationId: listNeighbours
      tags: [operator]
      summary: List the leader's sessions with neighbours
      parameters:
        - name: billed_since
          in: query
          description: Also lists each former neighbour whose border has a charge or credit that is billed at or after this time.
          schema: {type: string, format: date-time}
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200":
          description: One object a line, or an array.
          content:
            application/vnd.bwbroker.array+json: {schema: {type: array, items: {$ref: "#/components/schemas/Neighbour"}}}
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Neighbour"}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/links/{id}:
    parameters: [{$ref: "#/components/parameters/Id"}]
    patch:
      operationId: setCapacity
      tags: [operator]
      summary: Change the capacity of a link or site, or the delay and risk groups of a link
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/LinkChangeRequest"}}}
      responses:
        "200":
          description: The change is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/LinkChange"}}}
        "404":
          description: The domain has nothing with this ID.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "409":
          description: Committed plus held load would exceed the capacity.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: addLink
      tags: [operator]
      summary: Add an inter-domain link that this domain owns
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/LinkRequest"}}}
      responses:
        "200":
          description: The change is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/Capacity"}}}
        "409":
          description: The ID is in use.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: removeLink
      tags: [operator]
      summary: Remove an inter-domain link that this domain owns
      responses:
        "200":
          description: The change is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/Removal"}}}
        "404":
          description: The domain has nothing with this ID.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "409":
          description: The link has holds or allocations.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/links/{id}/calendar:
    parameters: [{$ref: "#/components/parameters/Id"}]
    get:
      operationId: listCalendar
      tags: [operator]
      summary: List a link's peak load in equal parts of an interval
      parameters:
        - {name: from, in: query, schema: {$ref: "#/components/schemas/RequestTime"}, description: "Default: now."}
        - {name: to, in: query, schema: {$ref: "#/components/schemas/RequestTime"}, description: "Default: a day after from."}
        - {name: steps, in: query, schema: {type: integer, minimum: 1, maximum: 2000, default: 96}, description: "The most parts."}
      responses:
        "200":
          description: One object a line, or an array.
          content:
            application/vnd.bwbroker.array+json: {schema: {type: array, items: {$ref: "#/components/schemas/CalendarStep"}}}
            application/x-ndjson: {schema: {$ref: "#/components/schemas/CalendarStep"}}
        "404":
          description: The domain has nothing with this ID.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/sites/{id}:
    parameters: [{$ref: "#/components/parameters/Id"}]
    put:
      operationId: addSite
      tags: [operator]
      summary: Add a site and its access link
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CapacityRequest"}}}
      responses:
        "200":
          description: The change is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/Capacity"}}}
        "409":
          description: The ID is in use.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: removeSite
      tags: [operator]
      summary: Remove a site
      responses:
        "200":
          description: The change is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/Removal"}}}
        "404":
          description: The domain has nothing with this ID.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "409":
          description: The site has holds or allocations.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/sites/{id}/customers:
    parameters: [{$ref: "#/components/parameters/Id"}]
    put:
      operationId: setSiteCustomers
      tags: [operator]
      summary: Name the only customers that may book to or from a site
      description: What is booked stays. Any other customer is refused with the reason policy and the rule site_customers.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SiteCustomersRequest"}}}
      responses:
        "200":
          description: The change is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/SiteCustomers"}}}
        "404":
          description: The domain has no such site.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/site-customers:
    get:
      operationId: listSiteCustomers
      tags: [operator]
      summary: List the sites that name their customers
      parameters:
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200":
          description: One object a line, or an array.
          content:
            application/vnd.bwbroker.array+json: {schema: {type: array, items: {$ref: "#/components/schemas/SiteCustomers"}}}
            application/x-ndjson: {schema: {$ref: "#/components/schemas/SiteCustomers"}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/terms:
    get:
      operationId: getTerms
      tags: [operator]
      summary: Get the prices, admission rules and refund tiers
      responses:
        "200":
          description: The terms.
          content: {application/json: {schema: {$ref: "#/components/schemas/Terms"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: setTerms
      tags: [operator]
      summary: Replace the terms
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Terms"}}}
      responses:
        "200":
          description: The change is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/Terms"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/maintenance:
    get:
      operationId: listMaintenanceWindows
      tags: [operator]
      summary: List the maintenance windows
      parameters:
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200":
          description: One object a line, or an array.
          content:
            application/vnd.bwbroker.array+json: {schema: {type: array, items: {$ref: "#/components/schemas/MaintenanceWindow"}}}
            application/x-ndjson: {schema: {$ref: "#/components/schemas/MaintenanceWindow"}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/maintenance/{id}:
    parameters: [{$ref: "#/components/parameters/Id"}]
    put:
      operationId: putMaintenanceWindow
      tags: [operator]
      summary: Lower a link's capacity for an interval
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/MaintenanceRequest"}}}
      responses:
        "200":
          description: The change is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/MaintenanceWindow"}}}
        "409":
          description: Committed plus held load would exceed the capacity.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: removeMaintenanceWindow
      tags: [operator]
      summary: Remove a maintenance window
      responses:
        "200":
          description: The change is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/Removal"}}}
        "404":
          description: The domain has nothing with this ID.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/events:
    get:
      operationId: listAllocationEvents
      tags: [operator]
      summary: List the changes of the allocations in order
      description: After a restore, seq jumps forward and events may repeat.
      parameters:
        - {$ref: "#/components/parameters/AfterSeq"}
        - {$ref: "#/components/parameters/Wait"}
      responses:
        "200":
          description: Up to 1,000 events.
          content: {application/json: {schema: {$ref: "#/components/schemas/AllocationEventPage"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/outages:
    get:
      operationId: listOutages
      tags: [operator]
      summary: List the outages
      responses:
        "200":
          description: The outages.
          content: {application/json: {schema: {$ref: "#/components/schemas/OutageList"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/outages/{id}:
    parameters: [{$ref: "#/components/parameters/Id"}]
    put:
      operationId: putOutage
      tags: [operator]
      summary: Take a link, or all own links of a risk group, out of service for an interval, whatever is booked
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/OutageRequest"}}}
      responses:
        "200":
          description: The change is durable. The origins of the affected reservations are told.
          content: {application/json: {schema: {$ref: "#/components/schemas/Outage"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getOutage
      tags: [operator]
      summary: Get an outage with the allocations that it still affects
      responses:
        "200":
          description: The outage.
          content: {application/json: {schema: {$ref: "#/components/schemas/Outage"}}}
        "404":
          description: The domain has nothing with this ID.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: withdrawOutage
      tags: [operator]
      summary: End or cancel an outage
      responses:
        "200":
          description: The change is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/Removal"}}}
        "404":
          description: The domain has nothing with this ID.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/terminations:
    post:
      operationId: terminateReservation
      tags: [operator]
      summary: End a reservation that crosses this domain, in every domain
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/TerminationRequest"}}}
      responses:
        "200":
          description: Every domain has ended it.
          content: {application/json: {schema: {$ref: "#/components/schemas/Termination"}}}
        "202":
          description: Not every domain has ended it yet. Repeat the call.
          content: {application/json: {schema: {$ref: "#/components/schemas/Termination"}}}
        "404":
          description: The domain has nothing with this ID.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/write-offs:
    post:
      operationId: writeOffNeighbour
      tags: [operator]
      summary: Free the holds and allocations of a neighbour that will not return
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/WriteOffRequest"}}}
      responses:
        "200":
          description: The change is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/WriteOff"}}}
        "202":
          description: The write-off is durable and still under way. Repeat the call.
          content: {application/json: {schema: {$ref: "#/components/schemas/WriteOff"}}}
        "404":
          description: The directory has no other domain with this ID.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "409":
          description: The neighbour is connected.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/tokens:
    get:
      operationId: listTokens
      tags: [operator]
      summary: List the IDs of the valid tokens
      parameters:
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200":
          description: One object a line, or an array.
          content:
            application/vnd.bwbroker.array+json: {schema: {type: array, items: {$ref: "#/components/schemas/Token"}}}
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Token"}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: createToken
      tags: [operator]
      summary: Create a token
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/TokenRequest"}}}
      responses:
        "201":
          description: The only response that shows the token.
          content: {application/json: {schema: {$ref: "#/components/schemas/NewToken"}}}
        "409":
          description: The ID is in use.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/tokens/{id}:
    parameters: [{$ref: "#/components/parameters/Id"}]
    delete:
      operationId: revokeToken
      tags: [operator]
      summary: Revoke a token
      responses:
        "200":
          description: The change is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/Removal"}}}
        "404":
          description: The domain has nothing with this ID.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "409":
          description: It is the last operator token.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/descriptor:
    get:
      operationId: getDescriptor
      tags: [operator]
      summary: Get what this domain publishes
      responses:
        "200":
          description: The descriptor.
          content: {application/json: {schema: {$ref: "#/components/schemas/Descriptor"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/descriptors:
    get:
      operationId: listDescriptors
      tags: [operator]
      summary: List the other domains' descriptors, and what the directory omits of them
      parameters: [{$ref: "#/components/parameters/Limit"}]
      responses:
        "200":
          description: One object a line, or an array.
          content:
            application/vnd.bwbroker.array+json: {schema: {type: array, items: {$ref: "#/components/schemas/DescriptorStatus"}}}
            application/x-ndjson: {schema: {$ref: "#/components/schemas/DescriptorStatus"}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/descriptors/{domain}:
    parameters: [{$ref: "#/components/parameters/Domain"}]
    put:
      operationId: putDescriptor
      tags: [operator]
      summary: Import or replace another domain's descriptor
      description: >-
        The body may have 3 MiB. 409 if its serial is below that of the imported descriptor, or equals it while the
        descriptor adds a CA. It replaces a learned descriptor whatever its serial.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Descriptor"}}}
      responses:
        "200":
          description: The change is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/Descriptor"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: removeDescriptor
      tags: [operator]
      summary: Remove another domain's descriptor
      responses:
        "200":
          description: The change is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/Removal"}}}
        "404":
          description: The domain has nothing with this ID.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "409":
          description: Reservations cross the border with that domain.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/nodes/{id}:
    parameters: [{$ref: "#/components/parameters/Id"}]
    put:
      operationId: setNodeAddress
      tags: [operator]
      summary: Change a node's published address
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/AddressRequest"}}}
      responses:
        "200":
          description: The change is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/NodeAddress"}}}
        "404":
          description: The domain has nothing with this ID.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/members:
    get:
      operationId: getMembers
      tags: [operator]
      summary: Get the leader's members, which follow the published nodes
      responses:
        "200":
          description: The members.
          content: {application/json: {schema: {$ref: "#/components/schemas/Membership"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/members/{id}:
    parameters: [{$ref: "#/components/parameters/Id"}]
    put:
      operationId: addMember
      tags: [operator]
      summary: Publish a new node, which votes once it has caught up
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/AddressRequest"}}}
      responses:
        "200":
          description: The change is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/NodeAddress"}}}
        "409":
          description: The node has another address.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: removeMember
      tags: [operator]
      summary: Withdraw a node, which the leader then removes from the members
      responses:
        "200":
          description: The change is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/Removal"}}}
        "404":
          description: The domain has nothing with this ID.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "409":
          description: The other voters would have no available majority.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/ca-certificates:
    put:
      operationId: setCaCertificates
      tags: [operator]
      summary: Replace the published CA certificates
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CaCertificates"}}}
      responses:
        "200":
          description: The change is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/CaCertificates"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/preferred-leaders:
    get:
      operationId: getPreferredLeaders
      tags: [operator]
      summary: Get the nodes that are preferred as the leader
      responses:
        "200":
          description: The preference.
          content: {application/json: {schema: {$ref: "#/components/schemas/PreferredLeaders"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: setPreferredLeaders
      tags: [operator]
      summary: Replace the nodes that are preferred as the leader
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/PreferredLeaders"}}}
      responses:
        "200":
          description: The change is durable. Leadership moves afterwards.
          content: {application/json: {schema: {$ref: "#/components/schemas/PreferredLeaders"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/domain/leader-transfer:
    post:
      operationId: transferLeadership
      tags: [operator]
      summary: Hand leadership to a follower
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/TransferRequest"}}}
      responses:
        "202":
          description: The transfer has begun. The body describes the old leader.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        "409":
          description: The domain has one node, or the target is not connected or is recovering.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Retry"}
        "503": {$ref: "#/components/responses/Retry"}
        default: {$ref: "#/components/responses/Problem"}
components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
  parameters:
    RequestId:
      name: request_id
      in: path
      required: true
      schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._:-]{0,127}$"}
    FeedId:
      name: feed_id
      description: The request ID of any confirmed reservation of the feed.
      in: path
      required: true
      schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._:-]{0,127}$"}
    RevisionId:
      name: revision_id
      description: Unique within its feed.
      in: path
      required: true
      schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._:-]{0,127}$"}
    GroupId:
      name: group_id
      in: path
      required: true
      schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._:-]{0,127}$"}
    Id: {name: id, in: path, required: true, schema: {type: string}}
    Domain: {name: domain, in: path, required: true, schema: {type: string}}
    AfterSeq: {name: after, in: query, schema: {type: integer, format: int64, default: 0}, description: Only a greater seq.}
    Wait: {name: wait_s, in: query, schema: {type: integer, minimum: 0, maximum: 60, default: 0}, description: Seconds to wait for an event.}
    Link:
      name: link
      in: query
      schema: {type: string}
      description: Only rows that use this link or site. 400 if the domain does not own it.
    Limit: {name: limit, in: query, schema: {type: integer, minimum: 1}, description: "The most lines; default: all."}
  responses:
    Problem:
      description: |
        400 invalid, 401 no valid token, 403 the wrong kind of token, 404 unknown, 405 the wrong method, 408 too slow,
        413, 414 and 431 too large. Nothing is recorded. 500 is a defect of the node.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    WrittenOff:
      description: A write-off ended the request before its outcome was established. Nothing stays booked. Final.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Retry:
      description: No outcome is known. Repeat the call, with the same request ID.
      headers:
        Retry-After: {required: true, schema: {type: integer}, description: "Seconds to wait: 1, or up to 10 under overload."}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
  schemas:
    Time: {type: string, format: date-time, description: "UTC, whole seconds."}
    RequestTime: {type: string, format: date-time, description: RFC 3339 with an offset. Fractions are dropped.}
    Outcome: {type: string, enum: [pending, confirmed, refused]}
    State: {type: string, enum: [scheduled, active, impaired, ended, releasing, released]}
    Problem:
      type: object
      description: RFC 9457 problem details.
      additionalProperties: true
      required: [type, title, status, detail]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer, format: int64}
        detail: {type: string}
        field: {type: string, description: "The offending field or parameter."}
    ReservationRequest:
      type: object
      description: >-
        Needs duration_s or end, and either extends or all of source, destination and mbps. With replaces, every other
        field is optional.
      additionalProperties: false
      properties:
        source: {type: string}
        destination: {type: string}
        mbps: {type: integer, format: int64}
        duration_s: {type: integer, format: int64}
        start:
          $ref: "#/components/schemas/RequestTime"
          description: "Default: now. From 15 minutes ago to two years ahead."
        end: {$ref: "#/components/schemas/RequestTime", description: "Replaces duration_s. An interval that has ended gets 400."}
        path:
          type: [array, "null"]
          items: {type: string}
          description: "Inter-domain link IDs in order. Absent or empty: the origin routes."
        max_price_micros: {type: integer, format: int64}
        extends:
          type: string
          description: |
            A request ID. Continues from the end of that reservation or of its latest extension, on its path and with its
            bandwidth. Racing extensions wait for each other, and get 503 after 5 s.
        diverse_from:
          type: string
          description: "A request ID. Avoids the inter-domain links, risk groups and transit domains of that reservation. 400 after the DELETE of its feed."
        diverse_from_path:
          type: [array, "null"]
          items: {type: string}
          description: "As diverse_from, for a path from the same source that is not booked."
        protectable:
          type: boolean
          description: |
            Takes a route that leaves a diverse route with capacity for the same request, if such a pair exists. It does not
            hold the second route.
        replaces:
          type: string
          description: |
            A request ID. That reservation's capacity counts as free, and it is released if this one is confirmed.
            Omitted fields are inherited, and start alone keeps the duration. A running reservation is replaced from now.
        labels: {$ref: "#/components/schemas/Labels"}
        reroute_percent: {$ref: "#/components/schemas/ReroutePercent"}
        optimize: {$ref: "#/components/schemas/Optimize"}
        max_delay_us: {$ref: "#/components/schemas/MaxDelay"}
        max_delay_difference_us: {$ref: "#/components/schemas/MaxDelayDifference"}
        exclude_domains: {type: [array, "null"], items: {type: string}, description: "Up to 256 domains that the path must avoid. In a replacement, an empty list clears the feed's."}
        alternatives: {type: boolean, description: "Only in a quote. If capacity is lacking, reports what would fit."}
    Labels:
      type: object
      description: |
        At most 16, which stay at the origin. A name has no colon, and a value has 1 to 256 bytes. An extension,
        replacement or retry without labels inherits them.
      additionalProperties: {type: string}
    GroupRequest:
      type: object
      additionalProperties: false
      description: It needs a reservation or a revision, and may buy up to 256 reservations in all.
      properties:
        reservations: {type: array, maxItems: 256, items: {$ref: "#/components/schemas/GroupMember"}}
        revisions: {type: array, maxItems: 256, items: {$ref: "#/components/schemas/GroupRevision"}}
    MaxCost:
      type: integer
      format: int64
      description: |
        Limits the charges less the credits of this revision or member, and may be negative. It is not stored with the
        feed. The members of one feed share the sum of their limits.
    GroupMember:
      type: object
      description: A ReservationRequest with its ID. diverse_from may name another member.
      additionalProperties: false
      required: [request_id]
      properties:
        request_id: {type: string}
        source: {type: string}
        destination: {type: string}
        mbps: {type: integer, format: int64}
        duration_s: {type: integer, format: int64}
        start: {$ref: "#/components/schemas/RequestTime"}
        end: {$ref: "#/components/schemas/RequestTime"}
        path: {type: [array, "null"], items: {type: string}}
        max_price_micros: {type: integer, format: int64}
        max_cost_micros: {$ref: "#/components/schemas/MaxCost"}
        expected_path: {type: [array, "null"], items: {type: string}, description: "As path, but later changes of the feed may leave it. Not with path, extends or replaces."}
        expected_terms_digest: {type: string, description: "The terms_digest of the quote of expected_path. Other refund terms are refused with the reason price and the rule expected_terms."}
        extends: {type: string}
        diverse_from: {type: string}
        diverse_from_path: {type: [array, "null"], items: {type: string}}
        protectable: {type: boolean}
        reroute_percent: {$ref: "#/components/schemas/ReroutePercent"}
        optimize: {$ref: "#/components/schemas/Optimize"}
        max_delay_us: {$ref: "#/components/schemas/MaxDelay"}
        max_delay_difference_us: {$ref: "#/components/schemas/MaxDelayDifference"}
        exclude_domains: {type: [array, "null"], items: {type: string}}
        replaces: {type: string}
        labels: {$ref: "#/components/schemas/Labels"}
    Group:
      type: object
      additionalProperties: true
      required: [group_id, outcome, reservations]
      properties:
        group_id: {type: string}
        outcome: {$ref: "#/components/schemas/Outcome"}
        reservations: {type: array, items: {$ref: "#/components/schemas/Reservation"}}
        feeds: {type: array, items: {$ref: "#/components/schemas/Feed"}, description: "The revised feeds, if it is confirmed."}
        omitted_feed_ids: {type: array, items: {type: string}, description: "The feeds that would make the answer too large. They are not in feeds, and their members lack extensions and backups."}
        cost_micros: {type: integer, format: int64, description: "Its charges less its credits."}
        refused_feed_id: {type: string}
        refused_request_id: {type: string, description: "The member whose refusal ended the group."}
        refusal: {$ref: "#/components/schemas/Refusal"}
    ReroutePercent:
      type: integer
      description: How much more than the booked price an automatic reroute may cost, from 0 to 10,000.
    Optimize:
      type: string
      enum: [hops, price, delay]
      description: |
        hops, the default: the cheapest route with the fewest domains. price: the cheapest of all. delay: the fastest. It belongs to the
        feed, as do the limits on its routes. A revision that changes it routes the feed again.
    MaxDelay:
      type: integer
      format: int64
      description: The limit on the sum of the path's delays, in microseconds. A link without a delay does not meet it.
    MaxDelayDifference:
      type: integer
      format: int64
      description: The limit on the difference between the delays of a feed's legs, in microseconds.
    PathDelay:
      type: integer
      format: int64
      description: If confirmed or available, and every link of the path has a delay, their present sum in microseconds.
    Role: {type: string, enum: [primary, backup]}
    FeedState: {type: string, enum: [scheduled, active, ended, released]}
    Feed:
      type: object
      additionalProperties: true
      required:
        [feed_id, origin, source, destination, mbps, start, end, backup, labels, state, health, net_micros, changed_by,
         created_at, left_behind, reservations]
      properties:
        feed_id: {type: string}
        origin: {type: string}
        source: {type: string}
        destination: {type: string}
        mbps: {type: integer, format: int64}
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        start_shift_s: {type: integer, format: int64, description: "The sum of the seconds by which revisions have changed start."}
        moved_s: {type: integer, format: int64, description: "The part of start_shift_s by which they have also changed end."}
        backup: {type: boolean}
        backup_source: {type: string, description: "Present if the backup has its own, as are the next two."}
        backup_destination: {type: string}
        backup_mbps: {type: integer, format: int64}
        segments:
          type: array
          description: The time that the customer's calls ask for, by leg and start. Empty once the feed is released.
          items:
            type: object
            additionalProperties: true
            required: [role, kind, start, end]
            properties:
              role: {type: string, enum: [primary, backup]}
              kind: {type: string, enum: [main, extra]}
              request_id: {type: string, description: "The ID that stands for this extra time. It can be absent if the previous release has moved the feed."}
              start: {$ref: "#/components/schemas/Time"}
              end: {$ref: "#/components/schemas/Time"}
        path: {type: array, items: {type: string}, description: "Present if the customer has fixed the primary's links."}
        uncertain: {type: boolean, description: "Only in a listing: a commit that continues the feed, or that a recovery repeats, is under way."}
        max_price_micros: {type: integer, format: int64}
        reroute_percent: {$ref: "#/components/schemas/ReroutePercent"}
        optimize: {$ref: "#/components/schemas/Optimize"}
        max_delay_us: {$ref: "#/components/schemas/MaxDelay"}
        max_delay_difference_us: {$ref: "#/components/schemas/MaxDelayDifference"}
        exclude_domains: {type: array, items: {type: string}}
        labels: {$ref: "#/components/schemas/Labels"}
        retained_labels: {$ref: "#/components/schemas/Labels", description: "The book. labels that a replacement of all labels has removed. They keep the feed in its schedule."}
        removed_labels:
          type: object
          additionalProperties: {$ref: "#/components/schemas/Time"}
          description: "When each label was last removed, by its name. Removals beyond 16 names are listed as *."
        state: {$ref: "#/components/schemas/FeedState"}
        health: {type: string, enum: [ok, unprotected, impaired], description: "That of the worst second of the remaining time."}
        net_micros: {type: integer, format: int64, description: "All charges less all credits."}
        changed_by: {type: string, description: "The ID of the customer's last confirmed request, revision or revising group."}
        booked_count: {type: integer, format: int64, description: "The number of reservations whose release has not begun."}
        created_at: {$ref: "#/components/schemas/Time"}
        left_behind: {type: array, items: {type: string}, description: "The reservations that do not match the feed."}
        reservations: {type: array, items: {$ref: "#/components/schemas/Reservation"}, description: "Those that are not released."}
    FeedPage:
      type: object
      additionalProperties: true
      required: [feeds, next]
      properties:
        feeds: {type: array, items: {$ref: "#/components/schemas/Feed"}}
        next: {type: [string, "null"], description: "The after parameter of the next page."}
    RevisionRequest:
      type: object
      additionalProperties: false
      description: Omitted fields stay. It takes at most one of end, duration_s and extend_s.
      properties:
        start: {$ref: "#/components/schemas/RequestTime", description: "Alone, it keeps the duration."}
        end: {$ref: "#/components/schemas/RequestTime"}
        duration_s: {type: integer, format: int64}
        extend_s: {type: integer, format: int64, description: "Adds this time after the end, in new reservations."}
        source: {type: string}
        destination: {type: string}
        mbps: {type: integer, format: int64}
        path: {type: [array, "null"], items: {type: string}, description: "Fixes the links of the primary."}
        backup: {type: boolean}
        backup_source: {type: string}
        backup_destination: {type: string}
        backup_mbps: {type: integer, format: int64}
        labels: {type: [object, "null"], additionalProperties: {type: string}, description: "Replaces all labels."}
        max_price_micros: {type: integer, format: int64, description: "Limits each reservation, from this revision on."}
        reroute_percent: {$ref: "#/components/schemas/ReroutePercent"}
        optimize: {$ref: "#/components/schemas/Optimize"}
        max_delay_us: {$ref: "#/components/schemas/MaxDelay"}
        max_delay_difference_us: {$ref: "#/components/schemas/MaxDelayDifference"}
        exclude_domains: {type: [array, "null"], items: {type: string}, description: "Replaces the list. An empty one clears it."}
        max_total_micros: {type: integer, format: int64, description: "Limits the sum of the totals of this revision's new reservations."}
        max_cost_micros: {$ref: "#/components/schemas/MaxCost"}
        expected_paths: {type: [array, "null"], items: {type: array, items: {type: string}}, description: "The path of each new reservation, in the order of the quote. Later changes may leave them."}
        expected_terms_digests: {type: [array, "null"], items: {type: string}, description: "The terms_digest that each of expected_paths must have."}
        expected_changed_by: {type: string, description: "The revision gets 400 if the feed's changed_by differs."}
        expected_start: {$ref: "#/components/schemas/RequestTime", description: "The same for the feed's start."}
        expected_end: {$ref: "#/components/schemas/RequestTime", description: "The same for the feed's end."}
        expected_booked_count: {type: integer, format: int64, description: "The same for the feed's booked_count."}
        release: {type: boolean, description: "Releases the feed. It takes only preconditions, such as expected_changed_by, beside it."}
        clear:
          type: [array, "null"]
          items: {type: string}
          description: >-
            Fields to unset: path, backup_source, backup_destination, backup_mbps, max_price_micros, reroute_percent, optimize,
            max_delay_us, max_delay_difference_us, exclude_domains.
    GroupRevision:
      type: object
      additionalProperties: false
      description: A RevisionRequest with the ID of its feed.
      required: [feed_id]
      properties:
        feed_id: {type: string}
        revision_id: {type: string, description: "Default: the group's ID."}
        start: {$ref: "#/components/schemas/RequestTime"}
        end: {$ref: "#/components/schemas/RequestTime"}
        duration_s: {type: integer, format: int64}
        extend_s: {type: integer, format: int64}
        source: {type: string}
        destination: {type: string}
        mbps: {type: integer, format: int64}
        path: {type: [array, "null"], items: {type: string}}
        backup: {type: boolean}
        backup_source: {type: string}
        backup_destination: {type: string}
        backup_mbps: {type: integer, format: int64}
        labels: {type: [object, "null"], additionalProperties: {type: string}}
        max_price_micros: {type: integer, format: int64}
        reroute_percent: {$ref: "#/components/schemas/ReroutePercent"}
        optimize: {$ref: "#/components/schemas/Optimize"}
        max_delay_us: {$ref: "#/components/schemas/MaxDelay"}
        max_delay_difference_us: {$ref: "#/components/schemas/MaxDelayDifference"}
        exclude_domains: {type: [array, "null"], items: {type: string}}
        max_total_micros: {type: integer, format: int64}
        max_cost_micros: {$ref: "#/components/schemas/MaxCost"}
        expected_paths: {type: [array, "null"], items: {type: array, items: {type: string}}, description: "The path of each new reservation, in the order of the quote. Later changes may leave them."}
        expected_terms_digests: {type: [array, "null"], items: {type: string}, description: "The terms_digest that each of expected_paths must have."}
        expected_changed_by: {type: string, description: "The revision gets 400 if the feed's changed_by differs."}
        expected_start: {$ref: "#/components/schemas/RequestTime", description: "The same for the feed's start."}
        expected_end: {$ref: "#/components/schemas/RequestTime", description: "The same for the feed's end."}
        expected_booked_count: {type: integer, format: int64, description: "The same for the feed's booked_count."}
        release: {type: boolean}
        clear:
          type: [array, "null"]
          items: {type: string}
    Revision:
      type: object
      additionalProperties: true
      required: [outcome, cost_micros]
      properties:
        outcome: {$ref: "#/components/schemas/Outcome"}
        cost_micros: {type: integer, format: int64, description: "Its charges less its credits."}
        feed: {$ref: "#/components/schemas/Feed"}
        refused_request_id: {type: string}
        refused_feed_id: {type: string}
        refusal: {$ref: "#/components/schemas/Refusal"}
    Refund:
      type: object
      additionalProperties: true
      required: [credit_micros, credit_micros_by_domain]
      properties:
        credit_micros: {type: integer, format: int64}
        credit_micros_by_domain: {type: object, additionalProperties: {type: integer, format: int64}}
    SetupTrace:
      type: object
      additionalProperties: true
      required: [finished, total_ms, queue_ms, attempt_count, attempts]
      properties:
        finished: {type: boolean}
        total_ms: {type: integer, format: int64, description: "From the call's arrival at the leader until the outcome, or until now."}
        queue_ms: {type: integer, format: int64, description: Until the origin recorded the request.}
        attempt_count: {type: integer, format: int32}
        attempts: {type: array, items: {$ref: "#/components/schemas/TracedAttempt"}, description: The first eight and the last eight.}
    TracedAttempt:
      type: object
      additionalProperties: true
      required: [type, start_ms, duration_ms, result, hops, unknown_ms]
      properties:
        type: {type: string, enum: [hold, probe, quote], description: A probe or a quote checks a route without holding it.}
        start_ms: {type: integer, format: int64}
        duration_ms: {type: integer, format: int64, description: The sum of the hops and unknown_ms.}
        result: {type: string, enum: [committed, held, clear, refused, busy, overloaded, unreachable, unanswered]}
        hops: {type: array, items: {$ref: "#/components/schemas/TracedHop"}, description: As far as the attempt may have come.}
        unknown_ms: {type: integer, format: int64, description: "The time of the unknown hops, and of the way back from them."}
    TracedHop:
      type: object
      additionalProperties: true
      required: [domain, duration_ms]
      properties:
        domain: {type: string}
        duration_ms:
          type: [integer, "null"]
          format: int64
          description: |
            From each signal's departure toward the domain until that has sent the next, by the domains' own word. The origin's includes
            the wait for the rest of a group. Null from the first domain that is down, runs the previous release or has forgotten the attempt.
    Alternatives:
      type: object
      additionalProperties: true
      required: [max_mbps, earlier_start, later_start]
      properties:
        max_mbps: {type: integer, format: int64, description: "The most that fits in the requested interval."}
        earlier_start: {type: [string, "null"], format: date-time, description: "The nearest earlier start at which all fits."}
        later_start: {type: [string, "null"], format: date-time, description: "The nearest later start at which all fits."}
    Reservation:
      type: object
      additionalProperties: true
      required:
        [reservation_id, request_id, outcome, source, destination, mbps, start, end, path, hops, total_micros, created_at]
      properties:
        reservation_id: {type: string, description: "ORIGIN/CUSTOMER/REQUEST_ID."}
        request_id: {type: string}
        outcome: {$ref: "#/components/schemas/Outcome"}
        state: {$ref: "#/components/schemas/State", description: "Present if confirmed. A terminated reservation is released."}
        uncertain: {type: boolean, description: "The commit is under way. In a listing, the request may already be confirmed."}
        written_off: {type: boolean, description: "In a listing: the request has ended with 410, and has no outcome."}
        source: {type: string}
        destination: {type: string}
        mbps: {type: integer, format: int64}
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        path: {type: array, items: {type: string}, description: "Empty while pending."}
        delay_us: {$ref: "#/components/schemas/PathDelay"}
        hops:
          type: array
          items: {$ref: "#/components/schemas/Hop"}
          description: "In path order. Empty while pending; the last attempt if refused."
        total_micros: {type: integer, format: int64, description: "0 unless confirmed or available."}
        refusal: {$ref: "#/components/schemas/Refusal"}
        earlier_refusals:
          type: array
          items: {$ref: "#/components/schemas/Refusal"}
          description: "The first 16 refusals that the origin routed around, if any."
        credit_micros: {type: integer, format: int64, description: "The sum of the credits. Provisional while releasing."}
        credit_micros_by_domain:
          type: object
          additionalProperties: {type: integer, format: int64}
          description: "Each domain's credit, once releasing."
        presumed_domains:
          type: array
          items: {type: string}
          description: "The domains whose credit was set without their answer, as beyond a written-off carrier. The amounts are final."
        released_at_by_domain:
          type: object
          additionalProperties: {$ref: "#/components/schemas/Time"}
          description: "The billing time of each domain's credit that differs from released_at."
        feed_id: {type: string}
        role: {$ref: "#/components/schemas/Role"}
        released_at: {$ref: "#/components/schemas/Time", description: "Present once released."}
        extends: {type: string}
        diverse_from: {type: string}
        replaces: {type: string}
        replaced_by: {type: string}
        frees:
          type: array
          items: {type: string}
          description: "In the first member of a group or revision: the request IDs that it releases, and whose capacity counts as free for its members."
        left_behind:
          type: array
          items: {type: string}
          description: "The extensions and backups of the replaced reservation that no longer fit this one. They stay booked."
        impaired: {type: boolean, description: "Present while an outage overlaps the remaining time."}
        disruptions: {type: array, items: {$ref: "#/components/schemas/Disruption"}}
        group_id: {type: string}
        labels: {$ref: "#/components/schemas/Labels"}
        extensions:
          type: array
          items: {type: string}
          description: "The request IDs of its confirmed, unreleased extensions, in order. Absent if there is none."
        backups:
          type: array
          items: {type: string}
          description: "The request IDs of the confirmed, unreleased backups. Absent if none. Neither list changes after its release."
        created_at: {$ref: "#/components/schemas/Time", description: "When the request arrived, or was negotiated again over 60 s later."}
    TransitLookup:
      type: object
      additionalProperties: false
      required: [origin, request_ids]
      properties:
        origin: {type: string}
        request_ids: {type: array, minItems: 1, maxItems: 1500, items: {type: string}}
    TransitLookupResult:
      type: object
      additionalProperties: true
      required: [request_ids]
      properties:
        request_ids: {type: array, items: {type: string}}
    Quote:
      type: object
      additionalProperties: true
      required: [available, source, destination, mbps, start, end, path, hops, total_micros]
      properties:
        available: {type: boolean}
        terms_digest: {type: string, description: "If available: identifies the refund_tiers of hops."}
        reservations: {type: array, items: {$ref: "#/components/schemas/Quote"}, description: "For a revision: what it would buy, each with its role."}
        role: {$ref: "#/components/schemas/Role"}
        replaced_credit_micros: {type: integer, format: int64, description: "What the replaced reservation would be credited."}
        alternatives: {$ref: "#/components/schemas/Alternatives"}
        source: {type: string}
        destination: {type: string}
        mbps: {type: integer, format: int64}
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        path: {type: array, items: {type: string}}
        delay_us: {$ref: "#/components/schemas/PathDelay"}
        hops: {type: array, items: {$ref: "#/components/schemas/Hop"}, description: "In path order."}
        total_micros: {type: integer, format: int64, description: "0 unless confirmed or available."}
        refusal: {$ref: "#/components/schemas/Refusal"}
        earlier_refusals:
          type: array
          items: {$ref: "#/components/schemas/Refusal"}
          description: "The first 16 refusals that the origin routed around, if any."
    Hop:
      type: object
      additionalProperties: true
      required: [domain, decision]
      properties:
        domain: {type: string}
        decision: {type: string, enum: [admit, refuse]}
        charge_micros: {type: integer, format: int64, description: "Absent in a refusal."}
        refundable_micros: {type: integer, format: int64, description: "In a quote: the part of the charge that the tiers apply to."}
        carried_micros: {type: integer, format: int64, description: "In the quote of a replacement: the part of refundable_micros that no release refunds, because the tiers would have kept it of the old reservation."}
        refund_tiers: {type: array, items: {$ref: "#/components/schemas/RefundTier"}, description: "In a quote."}
    Refusal:
      type: object
      additionalProperties: true
      required: [reason, domain, detail]
      properties:
        reason:
          type: string
          enum: [capacity, policy, price, no_route, unreachable, timeout]
          description: |
            capacity, policy and price mean that no route would have been admitted; capacity counts only committed
            reservations. timeout includes a route search that ended while a route may remain.
        domain: {type: string}
        link: {type: string}
        rule: {type: string, description: "The admission rule that refused."}
        detail: {type: string}
    ReservationPage:
      type: object
      additionalProperties: true
      required: [reservations, next]
      properties:
        reservations: {type: array, items: {$ref: "#/components/schemas/Reservation"}}
        next: {type: [string, "null"], description: "The after parameter of the next page."}
    Status:
      type: object
      additionalProperties: true
      required: [node, domain, role, leader, ready, term]
      properties:
        node: {type: string}
        domain: {type: string}
        role: {type: string, enum: [leader, follower, candidate, recovering]}
        leader: {type: [string, "null"], description: "The leader's node ID."}
        ready: {type: boolean, description: "The node leads, or has caught up with the leader."}
        term: {type: integer, format: int64}
        version: {type: string, description: "The node's release, such as 0.5.0. Earlier releases omit it."}
    Directory:
      type: object
      additionalProperties: true
      required: [currency, domains, links, sites]
      properties:
        currency: {type: string}
        domains: {type: array, items: {$ref: "#/components/schemas/DirectoryDomain"}}
        links: {type: array, items: {$ref: "#/components/schemas/DirectoryLink"}}
        sites: {type: array, items: {$ref: "#/components/schemas/DirectorySite"}}
    DirectoryDomain:
      type: object
      additionalProperties: true
      required: [id, nodes, ca_certificates]
      properties:
        id: {type: string}
        nodes: {type: array, items: {$ref: "#/components/schemas/DirectoryNode"}}
        ca_certificates: {type: array, items: {type: string}, description: "PEM."}
    DirectoryNode:
      type: object
      additionalProperties: true
      required: [id, url]
      properties:
        id: {type: string}
        url: {type: string}
    DirectoryLink:
      type: object
      additionalProperties: true
      required: [id, a, b, owner, one_way]
      properties:
        id: {type: string}
        a: {type: string}
        b: {type: string}
        owner: {type: string}
        one_way: {type: boolean}
        delay_us: {$ref: "#/components/schemas/LinkDelay"}
        risk_groups: {$ref: "#/components/schemas/RiskGroups"}
    LinkDelay: {type: integer, format: int64, minimum: 0, maximum: 60000000, description: "The link's one-way delay in microseconds."}
    RiskGroups:
      type: array
      maxItems: 32
      items: {type: string}
      description: "Names of what the link shares with other links, such as a cable. They are compared across carriers."
    DirectorySite:
      type: object
      additionalProperties: true
      required: [id, domain]
      properties:
        id: {type: string}
        domain: {type: string}
    LinkLoad:
      type: object
      additionalProperties: true
      required: [id, capacity_mbps, peak_committed_mbps, peak_total_mbps]
      properties:
        id: {type: string}
        capacity_mbps: {type: integer, format: int64}
        peak_committed_mbps: {type: integer, format: int64}
        peak_total_mbps: {type: integer, format: int64, description: "Committed plus held."}
    CalendarStep:
      type: object
      additionalProperties: true
      required: [time, committed_mbps, total_mbps]
      properties:
        time: {$ref: "#/components/schemas/Time", description: "The step lasts until the next one."}
        committed_mbps: {type: integer, format: int64}
        total_mbps: {type: integer, format: int64, description: "Committed plus held."}
    Hold:
      type: object
      additionalProperties: true
      required: [reservation_id, links, mbps, start, end, age_ms]
      properties:
        reservation_id: {type: string}
        links: {type: array, items: {type: string}, description: "The links of the path that this domain owns."}
        mbps: {type: integer, format: int64}
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        ingress: {type: string, description: "The link or site through which the feed enters this domain. Older records lack it."}
        egress: {type: string, description: "The link or site through which the feed leaves this domain. Older records lack it."}
        age_ms: {type: integer, format: int64}
    Allocation:
      type: object
      additionalProperties: true
      required: [reservation_id, links, mbps, start, end]
      properties:
        reservation_id: {type: string}
        links: {type: array, items: {type: string}, description: "The links of the path that this domain owns."}
        mbps: {type: integer, format: int64}
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        ingress: {type: string, description: "The link or site through which the feed enters this domain. Older records lack it."}
        egress: {type: string, description: "The link or site through which the feed leaves this domain. Older records lack it."}
    Event:
      type: object
      additionalProperties: true
      required: [seq, type, request_id, time]
      properties:
        seq: {type: integer, format: int64}
        type: {type: string, enum: [confirmed, refused, released, replaced, impaired, terminated, restored, unprotected, protected, revised]}
        request_id: {type: string, description: "The feed's ID in restored, unprotected, protected and revised."}
        feed_id: {type: string}
        cause: {type: string, enum: [outage, outage_ended, reroute, termination, risk_group], description: "Absent if the customer is the cause."}
        domain: {type: string, description: "The carrier that declared the outage or the termination."}
        link: {type: string, description: "The link of the outage."}
        time: {$ref: "#/components/schemas/Time"}
    EventPage:
      type: object
      additionalProperties: true
      required: [events, next]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        next: {type: integer, format: int64, description: "The after parameter of the next call."}
    AllocationEvent:
      type: object
      additionalProperties: true
      required: [seq, type, time, reservation_id, links, mbps, start, end]
      properties:
        seq: {type: integer, format: int64}
        type: {type: string, enum: [allocated, freed]}
        time: {$ref: "#/components/schemas/Time"}
        reservation_id: {type: string}
        links: {type: array, items: {type: string}}
        mbps: {type: integer, format: int64}
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        ingress: {type: string, description: "The link or site through which the feed enters this domain. Older records lack it."}
        egress: {type: string, description: "The link or site through which the feed leaves this domain. Older records lack it."}
    AllocationEventPage:
      type: object
      additionalProperties: true
      required: [events, next]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/AllocationEvent"}}
        next: {type: integer, format: int64, description: "The after parameter of the next call."}
    Disruption:
      type: object
      description: An outage has link and end, and a termination has reason.
      additionalProperties: true
      required: [type, domain, start]
      properties:
        type: {type: string, enum: [outage, termination]}
        domain: {type: string}
        link: {type: string}
        reason: {type: string}
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
    OutageRequest:
      type: object
      additionalProperties: false
      description: It has either link or risk_group.
      required: [start, end]
      properties:
        link: {type: string}
        risk_group: {type: string, description: "All links that this domain owns in that group at the time of the call."}
        start: {$ref: "#/components/schemas/RequestTime"}
        end: {$ref: "#/components/schemas/RequestTime"}
    Outage:
      type: object
      additionalProperties: true
      description: The list of outages has one element for each link of a risk group. Elsewhere such an outage has links in place of link.
      required: [id, start, end]
      properties:
        id: {type: string}
        link: {type: string}
        risk_group: {type: string}
        links: {type: array, items: {type: string}}
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        affected: {type: array, items: {$ref: "#/components/schemas/Allocation"}, description: "In the order of their start. Absent in the list of outages."}
    OutageList:
      type: object
      additionalProperties: true
      required: [outages]
      properties:
        outages: {type: array, items: {$ref: "#/components/schemas/Outage"}}
    TerminationRequest:
      type: object
      additionalProperties: false
      required: [reservation_id, reason]
      properties:
        reservation_id: {type: string}
        reason: {type: string}
    Termination:
      type: object
      additionalProperties: true
      required: [reservation_id, reason, actor, time, complete]
      properties:
        reservation_id: {type: string}
        reason: {type: string}
        actor: {type: string, description: "The ID of the operator's token."}
        time: {$ref: "#/components/schemas/Time"}
        complete: {type: boolean}
    WriteOffRequest:
      type: object
      additionalProperties: false
      required: [neighbour, reason]
      properties:
        neighbour: {type: string}
        reason: {type: string}
    WriteOff:
      type: object
      additionalProperties: true
      required: [neighbour, hold_count, allocation_count]
      properties:
        neighbour: {type: string}
        hold_count: {type: integer, format: int64}
        allocation_count: {type: integer, format: int64}
    Decision:
      type: object
      additionalProperties: true
      required: [seq, reservation_id, attempt, decision, reason, time]
      properties:
        seq: {type: integer, format: int64}
        reservation_id: {type: string}
        attempt: {type: string, description: "ORIGIN/TERM/SEQUENCE."}
        decision: {type: string, enum: [admit, refuse]}
        reason: {type: [string, "null"], description: "A refusal's reason, or probe for an admit that held nothing."}
        detail: {type: string}
        time: {$ref: "#/components/schemas/Time"}
    Charge:
      type: object
      additionalProperties: true
      required: [seq, reservation_id, amount_micros, payer, downstream_micros, downstream_domain, time, billing_time]
      properties:
        seq: {type: integer, format: int64}
        reservation_id: {type: string}
        amount_micros: {type: integer, format: int64, description: "This domain's price."}
        payer: {type: string, description: "The upstream domain, or the customer at the origin."}
        downstream_micros: {type: integer, format: int64, description: "What this domain owes downstream_domain."}
        downstream_domain: {type: [string, "null"], description: "Null in the last domain."}
        time: {$ref: "#/components/schemas/Time", description: "When this domain wrote the record."}
        billing_time:
          $ref: "#/components/schemas/Time"
          description: "Assigns the billing period. Equal in every domain."
    Credit:
      type: object
      additionalProperties: true
      required: [seq, reservation_id, amount_micros, payee, downstream_micros, downstream_domain, time, billing_time]
      properties:
        seq: {type: integer, format: int64}
        reservation_id: {type: string}
        amount_micros: {type: integer, format: int64, description: "This domain's refund."}
        payee: {type: string, description: "The upstream domain, or the customer at the origin."}
        downstream_micros: {type: integer, format: int64, description: "What downstream_domain refunds."}
        downstream_domain: {type: [string, "null"], description: "Null in the last domain."}
        time: {$ref: "#/components/schemas/Time", description: "When this domain wrote the record."}
        billing_time:
          $ref: "#/components/schemas/Time"
          description: "Assigns the billing period. This domain's time of release."
        downstream_billing_time:
          $ref: "#/components/schemas/Time"
          description: "The billing_time of downstream_micros in the downstream domain, if it differs."
    ResumeRequest:
      type: object
      additionalProperties: false
      properties:
        abandon_deposits: {type: boolean, description: Gives up the deposits that the witnesses have not returned or have dropped.}
        force:
          type: boolean
          description: Admit although a neighbour is not recovered. Its capacity may then be sold twice.
    SecretsRequest:
      type: object
      additionalProperties: false
      required: [secrets]
      properties:
        secrets:
          type: array
          description: Oldest first. Each is 128 random bits.
          minItems: 1
          maxItems: 256
          items: {type: string, pattern: "^[0-9a-fA-F]{32}$"}
        abandon_missing:
          type: boolean
          description: Gives up the secrets that stay missing, and with them all that they have signed or sealed.
    ActiveSecret:
      type: object
      additionalProperties: true
      required: [active_id, accepts_retired_secret]
      properties:
        active_id: {type: string, description: A fingerprint of the active secret.}
        accepts_retired_secret:
          type: boolean
          description: A recovery from an earlier state is not finished, and still takes records that an earlier secret proves.
    Recovery:
      type: object
      additionalProperties: true
      required: [state, recovered_count, incarnation, configuration_lost, blocked_links, neighbours, conflicts]
      properties:
        state: {type: string, enum: [serving, awaiting_neighbour, recovering, awaiting_resume]}
        incarnation:
          type: integer
          format: int64
          description: Grows with every restore and every detected rollback. 0 before the first.
        configuration_lost:
          type: boolean
          description: A neighbour has seen changes of the configuration that the suspended domain no longer has.
        follows_restore:
          type: boolean
          description: A restore, rather than a rollback, has suspended the domain.
        awaited_witnesses:
          type: array
          description: The witnesses that have not answered, while too few others have.
          items: {type: string}
        deposits_missing_until:
          $ref: "#/components/schemas/Time"
          description: The witnesses have dropped deposits from after the backup until this time.
        missing_secret_ids:
          type: array
          description: The later secrets that the domain lacks. It scans no neighbour until `addSecrets` has them.
          items: {type: string}
        blocked_links:
          type: array
          description: The links that are not sold during the time of a record that cannot be applied yet.
          items: {type: string}
        recovered_count:
          type: integer
          format: int64
          description: The commits and releases that the domain has ever taken from its neighbours.
        resumed_at:
          $ref: "#/components/schemas/Time"
          description: When the last suspension ended. Earlier decisions that led to no charge may be lost.
        neighbours: {type: array, items: {$ref: "#/components/schemas/RecoveryNeighbour"}}
        conflicts:
          type: array
          description: Up to 100 records that cannot be applied or verified.
          items: {$ref: "#/components/schemas/RecoveryConflict"}
    Witnesses:
      type: object
      additionalProperties: true
      required: [has_quorum, witnesses, pinned, absent_neighbours]
      properties:
        has_quorum: {type: boolean, description: Enough witnesses are current for an answer to survive the loss of the domain's disks.}
        witnesses: {type: array, items: {$ref: "#/components/schemas/Witness"}}
        pinned: {type: array, items: {type: string}, description: The operator's choice.}
        absent_neighbours: {type: array, items: {type: string}, description: A restart does not wait for these.}
        last_backup: {$ref: "#/components/schemas/Time"}
    Witness:
      type: object
      additionalProperties: true
      required: [domain, role, state]
      properties:
        domain: {type: string}
        role: {type: string, enum: [member, joining, leaving]}
        state: {type: string, enum: [current, catching_up, stalled, disconnected]}
        window_bytes: {type: integer, format: int64}
        max_window_bytes: {type: integer, format: int64}
        window_start: {$ref: "#/components/schemas/Time", description: The witness has dropped the deposits until this time.}
    WitnessesRequest:
      type: object
      additionalProperties: false
      required: [pinned]
      properties:
        pinned:
          type: array
          maxItems: 3
          items: {type: string}
          description: The only neighbours that may be witnesses. With none, the domain chooses among all.
    LastBackupRequest:
      type: object
      additionalProperties: false
      required: [time]
      properties:
        time: {$ref: "#/components/schemas/RequestTime", description: The time in the backup's header.}
    RecoveryNeighbour:
      type: object
      additionalProperties: true
      required: [domain, state]
      properties:
        domain: {type: string}
        state: {type: string, enum: [unheard, scanning, awaiting_holds, awaiting_neighbour, applying, conflict, unverified, recovered]}
    RecoveryConflict:
      type: object
      additionalProperties: true
      required: [reservation_id, neighbour, detail]
      properties:
        reservation_id: {type: string}
        neighbour: {type: string}
        detail: {type: string}
    ReconciliationRequest:
      type: object
      additionalProperties: false
      required: [neighbour]
      properties:
        neighbour: {type: string}
        from: {$ref: "#/components/schemas/RequestTime", description: "The first billing time. Default: no bound."}
        to: {$ref: "#/components/schemas/RequestTime", description: "Exclusive. Default: no bound."}
        id: {type: string, description: "A repetition with the same ID joins the latest run. Default: a new ID."}
    PendingReconciliation:
      type: object
      additionalProperties: true
      required: [id]
      properties:
        id: {type: string}
    Reconciliation:
      type: object
      additionalProperties: true
      required:
        [id, initiator, responder, created_at, currency, agreed, accounts, difference_count, differences,
         in_flight_count, in_flight, unexamined_bucket_count, findings, signed_content, signatures]
      properties:
        id: {type: string}
        initiator: {type: string}
        responder: {type: string}
        from: {$ref: "#/components/schemas/Time"}
        to: {$ref: "#/components/schemas/Time"}
        created_at: {$ref: "#/components/schemas/Time"}
        currency: {type: string}
        agreed: {type: boolean, description: "Equal totals, and no difference, unexamined bucket, stalled hold or pending credit."}
        accounts:
          type: array
          items: {$ref: "#/components/schemas/BorderFigures"}
          description: "The charges and credits in each direction, without those in flight."
        difference_count: {type: integer, format: int64}
        differences: {type: array, items: {$ref: "#/components/schemas/BorderFigures"}, description: "Up to 184 KiB."}
        in_flight_count: {type: integer, format: int64}
        in_flight: {type: array, items: {$ref: "#/components/schemas/BorderFigures"}, description: "Up to 16 KiB."}
        unexamined_bucket_count: {type: integer, description: "Above 0 if too much differs to compare in one run."}
        findings: {type: array, items: {$ref: "#/components/schemas/Finding"}}
        signed_content: {type: string, description: "Base64 of the serialized Statement of reconcile.proto."}
        signatures: {type: array, items: {$ref: "#/components/schemas/StatementSignature"}}
    BorderFigures:
      type: object
      additionalProperties: true
      required: [kind, upstream, downstream]
      properties:
        reservation_id: {type: string, description: "Absent in an account's totals, as is type."}
        type: {type: string, enum: [missing, doubled, altered]}
        kind: {type: string, enum: [charge, credit]}
        upstream: {$ref: "#/components/schemas/PartyFigures"}
        downstream: {$ref: "#/components/schemas/PartyFigures"}
    PartyFigures:
      type: object
      additionalProperties: true
      required: [domain, count, micros]
      properties:
        domain: {type: string}
        count: {type: integer, format: int64}
        micros: {type: number, description: "A whole number, which can exceed 64 bits."}
    Finding:
      type: object
      additionalProperties: true
      description: What the reporter's own records show about its neighbour's conduct.
      required: [type, reporter, neighbour, count, reservations]
      properties:
        type: {type: string, enum: [stalled_hold, pending_credit, late_charge, late_release, claimed_disruption]}
        reporter: {type: string}
        neighbour: {type: string}
        count: {type: integer, format: int64}
        reservations:
          type: array
          items: {$ref: "#/components/schemas/FindingReservation"}
          description: Up to 10 KiB for all of one reporter's findings.
    FindingReservation:
      type: object
      additionalProperties: true
      required: [reservation_id, delay_s]
      properties:
        reservation_id: {type: string}
        delay_s: {type: integer, format: int64}
        mbps: {type: integer, format: int64, description: Of a stalled hold or a pending credit.}
        micros: {type: integer, format: int64, description: "The charge or credit on this border, otherwise."}
        disruption: {$ref: "#/components/schemas/Disruption"}
    StatementSignature:
      type: object
      additionalProperties: true
      required: [domain, certificate, signature]
      properties:
        domain: {type: string}
        certificate: {type: string, description: "The PEM certificate of the node that signed."}
        signature: {type: string, description: "Base64 of an ECDSA signature in DER over the SHA-256 of the content."}
    Change:
      type: object
      additionalProperties: true
      required: [seq, actor, time, change]
      properties:
        seq: {type: integer, format: int64}
        actor: {type: string, description: "The ID of the operator's token."}
        time: {$ref: "#/components/schemas/Time"}
        change: {type: object, description: "A field such as set_capacity or set_terms, with the new value."}
    DescriptorStatus:
      type: object
      additionalProperties: true
      required: [domain, serial, trust, signed, conflicting_ids, unaccepted_links]
      properties:
        domain: {type: string}
        serial: {type: integer, format: int64}
        trust:
          type: string
          enum: [initial, imported, learned, removed]
          description: A learned descriptor has come from a neighbour, and serves only for routing.
        signed: {type: boolean}
        conflicting_ids: {type: array, items: {type: string}, description: Links and sites that another domain had first.}
        unaccepted_links: {type: array, items: {type: string}, description: Links whose other end has not imported this descriptor.}
    Neighbour:
      type: object
      additionalProperties: true
      required: [domain, connected]
      properties:
        domain: {type: string}
        connected: {type: boolean}
    CapacityRequest:
      type: object
      additionalProperties: false
      required: [capacity_mbps]
      properties:
        capacity_mbps: {type: integer, format: int64}
        customers: {type: [array, "null"], items: {type: string}, description: "Only these may book to or from the site. Default: all."}
    SiteCustomersRequest:
      type: object
      additionalProperties: false
      required: [customers]
      properties:
        customers: {type: array, items: {type: string}, description: An empty list opens the site to all.}
    SiteCustomers:
      type: object
      additionalProperties: true
      required: [id, customers]
      properties:
        id: {type: string}
        customers: {type: array, items: {type: string}}
    Capacity:
      type: object
      additionalProperties: true
      required: [id, capacity_mbps]
      properties:
        id: {type: string}
        capacity_mbps: {type: integer, format: int64}
    LinkChangeRequest:
      type: object
      additionalProperties: false
      description: It needs a field. Omitted fields stay.
      properties:
        capacity_mbps: {type: integer, format: int64}
        delay_us: {$ref: "#/components/schemas/LinkDelay"}
        risk_groups: {type: [array, "null"], maxItems: 32, items: {type: string}, description: "Replaces the list."}
        clear: {type: [array, "null"], items: {type: string}, description: "Fields to unset: delay_us."}
    LinkChange:
      type: object
      additionalProperties: true
      description: The values that the request has set.
      required: [id]
      properties:
        id: {type: string}
        capacity_mbps: {type: integer, format: int64}
        delay_us: {$ref: "#/components/schemas/LinkDelay"}
        risk_groups: {$ref: "#/components/schemas/RiskGroups"}
    LinkRequest:
      type: object
      additionalProperties: false
      required: [a, b, capacity_mbps]
      properties:
        a: {type: string}
        b: {type: string}
        one_way: {type: boolean}
        delay_us: {$ref: "#/components/schemas/LinkDelay"}
        risk_groups: {$ref: "#/components/schemas/RiskGroups"}
        capacity_mbps: {type: integer, format: int64}
    MaintenanceRequest:
      type: object
      additionalProperties: false
      required: [link, start, end, capacity_mbps]
      properties:
        link: {type: string}
        start: {$ref: "#/components/schemas/RequestTime"}
        end: {$ref: "#/components/schemas/RequestTime"}
        capacity_mbps: {type: integer, format: int64}
    MaintenanceWindow:
      type: object
      additionalProperties: true
      required: [id, link, start, end, capacity_mbps]
      properties:
        id: {type: string}
        link: {type: string}
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        capacity_mbps: {type: integer, format: int64}
    TokenRequest:
      type: object
      additionalProperties: false
      properties:
        id: {type: string, description: "Default: a random one."}
        customer: {type: string, description: "Omit it for an operator token."}
        role: {$ref: "#/components/schemas/TokenRole"}
        expires_at: {$ref: "#/components/schemas/RequestTime", description: "Default: never. It cannot exceed that of the caller's token."}
    TokenRole:
      type: string
      enum: [full, viewer, backup]
      description: |
        The default is full. A viewer may quote, look up and make any GET but that of the backup. The role backup, for an operator
        token, may only get the backup and put its time. Any other call gets 403.
    Token:
      type: object
      additionalProperties: true
      required: [id, customer]
      properties:
        id: {type: string}
        customer: {type: [string, "null"], description: "Null for an operator token."}
        role: {$ref: "#/components/schemas/TokenRole"}
        expires_at: {$ref: "#/components/schemas/Time"}
        current: {type: boolean, description: "In the list of tokens: whether the call was made with this one."}
    BackupLine:
      type: object
      additionalProperties: true
      description: The first line has the fields up to `term`, the last has `sha256`, and each other has `rows`.
      properties:
        format: {const: bwbroker-backup}
        format_version: {const: 1}
        domain: {type: string}
        time_s: {type: integer, description: "Unix time of the backup."}
        term: {type: integer}
        rows: {type: string, contentEncoding: base64}
        sha256: {type: string, description: "Covers the first line's values and all rows."}
    NewToken:
      type: object
      additionalProperties: true
      required: [id, customer, token]
      properties:
        id: {type: string}
        customer: {type: [string, "null"]}
        role: {$ref: "#/components/schemas/TokenRole"}
        expires_at: {$ref: "#/components/schemas/Time"}
        token: {type: string}
    Removal:
      type: object
      additionalProperties: true
      required: [id]
      properties:
        id: {type: string}
    Terms:
      type: object
      additionalProperties: true
      required: [pricing]
      properties:
        pricing: {$ref: "#/components/schemas/Pricing"}
        admission: {$ref: "#/components/schemas/Admission"}
        refund_tiers:
          type: array
          items: {$ref: "#/components/schemas/RefundTier"}
          description: "Empty refunds all unused time."
    Pricing:
      type: object
      additionalProperties: true
      required: [setup_fee_micros, micros_per_gbps_hour]
      properties:
        setup_fee_micros: {type: integer, format: int64}
        micros_per_gbps_hour: {type: integer, format: int64}
        rates:
          type: array
          items: {$ref: "#/components/schemas/Rate"}
          description: "The first rate that matches a second prices it."
        time_zone: {type: string, description: "The IANA zone of the rates. Empty means UTC."}
    Rate:
      type: object
      additionalProperties: true
      required: [micros_per_gbps_hour]
      properties:
        neighbour: {type: string, description: "The paying upstream domain. Empty matches all."}
        from: {type: string, description: "HH:MM."}
        to: {type: string, description: "HH:MM."}
        micros_per_gbps_hour: {type: integer, format: int64}
    Admission:
      type: object
      additionalProperties: true
      properties:
        max_request_mbps: {type: integer, format: int64}
        max_duration_s: {type: integer, format: int64}
        denied_customers: {type: array, items: {type: string}}
        denied_origins: {type: array, items: {type: string}}
        rules: {type: array, items: {$ref: "#/components/schemas/AdmissionRule"}}
        max_holds_per_neighbour: {type: integer, format: int64}
        max_held_mbps_per_neighbour: {type: integer, format: int64}
    AdmissionRule:
      type: object
      additionalProperties: true
      required: [name, expression]
      properties:
        name: {type: string}
        expression: {type: string, description: "CEL. A request is refused unless it is true. All rules share a cost limit."}
    RefundTier:
      type: object
      additionalProperties: true
      required: [refund_percent]
      properties:
        min_notice_s: {type: integer, format: int64}
        refund_percent: {type: integer, format: int64}
    Descriptor:
      type: object
      additionalProperties: true
      required: [format_version, id, currency, nodes, ca_certificates]
      properties:
        format_version: {type: integer, format: int64}
        serial: {type: integer, format: int64, description: "Grows with every change. Absent counts as 0."}
        id: {type: string}
        currency: {type: string}
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeAddress"}}
        ca_certificates: {type: array, items: {type: string}, description: "PEM."}
        links:
          type: array
          items: {$ref: "#/components/schemas/DescriptorLink"}
          description: "The links that the domain owns."
        sites: {type: array, items: {type: string}}
    DescriptorLink:
      type: object
      additionalProperties: true
      required: [id, a, b]
      properties:
        id: {type: string}
        a: {type: string}
        b: {type: string}
        one_way: {type: boolean}
        delay_us: {$ref: "#/components/schemas/LinkDelay"}
        risk_groups: {$ref: "#/components/schemas/RiskGroups"}
    AddressRequest:
      type: object
      additionalProperties: false
      required: [host, api_port, peer_port]
      properties:
        host: {type: string}
        api_port: {type: integer, format: int64}
        peer_port: {type: integer, format: int64}
    NodeAddress:
      type: object
      additionalProperties: true
      required: [id, host, api_port, peer_port]
      properties:
        id: {type: string}
        host: {type: string}
        api_port: {type: integer, format: int64}
        peer_port: {type: integer, format: int64}
    TransferRequest:
      type: object
      additionalProperties: false
      properties:
        target: {type: string, description: The ID of the node that is to lead.}
    Membership:
      type: object
      additionalProperties: true
      required: [version, nodes]
      properties:
        version: {type: integer, description: Grows with each change.}
        nodes:
          type: array
          items: {type: string}
          description: The node IDs by member index. An unused index has the empty string.
        learner: {type: string, description: The node that does not vote yet.}
    PreferredLeaders:
      type: object
      additionalProperties: true
      required: [nodes]
      properties:
        nodes:
          type: array
          items: {type: string}
          description: Distinct node IDs. The leader is the first of them that is healthy. An empty list prefers none.
    CaCertificates:
      type: object
      additionalProperties: true
      required: [certificates]
      properties:
        certificates: {type: array, items: {type: string}, description: "PEM."}
