# A JSON merge patch (RFC 7396) of the brokers' openapi.yaml. The gateway serves the result, without the operators' calls.
info:
  description: |
    One customer's calls for all its origins, through `bwbroker gateway`. The header `Broker-Origin` names the origin of a
    response. In a request it selects the origin of an ID that several have.
tags:
  - {name: customer, description: Needs a token of the gateway.}
  - {name: general, description: "Needs a token of the gateway, or none."}
paths:
  /metrics: null
  /v1/events:
    get:
      summary: List the events of all origins, each origin's in order
      parameters:
        - {name: after, in: query, schema: {type: string, default: "0"}, description: The next of the previous page.}
        - {$ref: "#/components/parameters/Wait"}
  /v1/statement:
    get:
      operationId: getStatement
      tags: [customer]
      summary: Get the charges and credits of a period
      description: The parameters are the options of `bwbroker statement`.
      parameters:
        - {name: from, in: query, schema: {type: string}, description: A time or a date.}
        - {name: to, in: query, schema: {type: string}, description: "A time or a date, exclusive."}
        - {name: timezone, in: query, schema: {type: string}, description: The zone of dates.}
        - {name: label, in: query, schema: {type: string}, description: "Only with this label, as NAME:VALUE."}
        - {name: group_by, in: query, schema: {type: string, default: carrier}, description: "carrier, date, or the name of a label."}
        - {name: by_service_date, in: query, schema: {type: boolean}, description: Date each amount by the start of its feed.}
        - {name: itemized, in: query, schema: {type: boolean}, description: Add each charge and credit.}
      responses:
        "200":
          description: The statement.
          content: {application/json: {schema: {$ref: "#/components/schemas/Statement"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/subscriptions:
    get:
      operationId: listSubscriptions
      tags: [customer]
      summary: List the subscriptions
      responses:
        "200":
          description: All of them.
          content: {application/json: {schema: {$ref: "#/components/schemas/SubscriptionList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/subscriptions/{id}:
    parameters: [{$ref: "#/components/parameters/Id"}]
    put:
      operationId: putSubscription
      tags: [customer]
      summary: Deliver the events as Standard Webhooks
      description: Repeating the call changes the URL and the secret, and keeps the position. Up to 64 subscriptions can exist.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SubscriptionRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Subscription"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getSubscription
      tags: [customer]
      summary: Get a subscription's position and last failure
      responses:
        "200": {$ref: "#/components/responses/Subscription"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteSubscription
      tags: [customer]
      summary: End a subscription
      responses:
        "200": {$ref: "#/components/responses/Subscription"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/console-link:
    get:
      operationId: getConsoleLink
      tags: [customer]
      summary: Get a link that signs one browser in to the console
      responses:
        "200":
          description: The link.
          content: {application/json: {schema: {$ref: "#/components/schemas/ConsoleLink"}}}
        default: {$ref: "#/components/responses/Problem"}
components:
  responses:
    Subscription:
      description: The subscription, without its secret.
      content: {application/json: {schema: {$ref: "#/components/schemas/Subscription"}}}
  schemas:
    MissingOrigins:
      type: array
      items: {type: string}
      description: The origins that did not answer, and that this result therefore lacks.
    Reservation: {properties: {origin: {type: string, description: Only in a listing.}}}
    Feed: {properties: {origin: {type: string, description: Only in a listing.}}}
    ReservationPage: {properties: {missing_origins: {$ref: "#/components/schemas/MissingOrigins"}}}
    FeedPage: {properties: {missing_origins: {$ref: "#/components/schemas/MissingOrigins"}}}
    TransitLookupResult: {properties: {missing_origins: {$ref: "#/components/schemas/MissingOrigins"}}}
    Event:
      properties:
        origin: {type: string, description: The domain whose seq this is.}
        labels: {$ref: "#/components/schemas/Labels", description: "The feed's labels when the event is read."}
    EventPage:
      properties:
        next: {type: string, format: null}
        missing_origins: {$ref: "#/components/schemas/MissingOrigins"}
    SubscriptionRequest:
      type: object
      additionalProperties: false
      required: [url, secret]
      properties:
        url: {type: string, description: "https, or http for a loopback or private address."}
        secret: {type: string, description: "whsec_ and 24 to 64 random bytes in base64."}
        after: {type: string, description: "A cursor of the events, where a new subscription starts. Default: now."}
    Subscription:
      type: object
      additionalProperties: true
      required: [id, url, after]
      properties:
        id: {type: string}
        url: {type: string}
        after: {type: string, description: The events up to this cursor are delivered.}
        failure: {type: string, description: "Why the last delivery has failed, if it has."}
    SubscriptionList:
      type: object
      additionalProperties: true
      required: [subscriptions]
      properties:
        subscriptions: {type: array, items: {$ref: "#/components/schemas/Subscription"}}
    ConsoleLink:
      type: object
      additionalProperties: true
      required: [url]
      properties:
        url: {type: string}
    Statement:
      type: object
      additionalProperties: true
      required: [currency, lines, total, unsettled_count, missing_origins]
      properties:
        currency: {type: string}
        lines: {type: array, items: {$ref: "#/components/schemas/StatementLine"}}
        total: {$ref: "#/components/schemas/StatementLine"}
        entries: {type: array, items: {$ref: "#/components/schemas/StatementEntry"}}
        unsettled_count: {type: integer, description: "The pending and releasing reservations, which may still change it."}
        missing_origins: {$ref: "#/components/schemas/MissingOrigins"}
    StatementLine:
      type: object
      additionalProperties: true
      required: [group, charge_count, charge_micros, credit_count, credit_micros, net_micros]
      properties:
        group: {type: string}
        charge_count: {type: integer, format: int64}
        charge_micros: {type: integer, format: int64}
        credit_count: {type: integer, format: int64}
        credit_micros: {type: integer, format: int64}
        net_micros: {type: integer, format: int64}
    StatementEntry:
      type: object
      additionalProperties: true
      required: [time, reservation_id, carrier, group, credit, micros]
      properties:
        time: {$ref: "#/components/schemas/Time"}
        reservation_id: {type: string}
        carrier: {type: string}
        group: {type: string}
        credit: {type: boolean}
        micros: {type: integer, format: int64}
