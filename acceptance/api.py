"""An HTTP/1.1 client for one domain, which records every call about a reservation."""

import http.client
import json
import random
import select
import ssl
import time
from collections import defaultdict, deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

from acceptance.record import PUT_STATUSES, FeedCall, RecordedCall
from acceptance.times import wait_until
from acceptance.topology import Json

NO_RESPONSE = 0
RETRYABLE_STATUSES = (NO_RESPONSE, 429, 503)


@dataclass
class Response:
    status: int
    headers: dict[str, str] = field(default_factory=dict)
    text: str = ""

    @property
    def body(self) -> Json:
        document: Json = json.loads(self.text)
        return document

    @property
    def lines(self) -> list[Json]:
        return [json.loads(line) for line in self.text.splitlines()]


class DomainClient:
    """Thread-safe. `manifest` is the domain's element of cluster.json, and the lists receive the recorded calls."""

    def __init__(self, manifest: Json, calls: list[RecordedCall], feed_calls: list[FeedCall] | None = None) -> None:
        self.id: str = manifest["id"]
        self.ca_file: str = manifest["ca_file"]
        self.operator_token: str = manifest["operator_token"]
        self.customer_tokens: dict[str, str] = manifest["customer_tokens"]
        self.urls: list[str] = [node["url"] for node in manifest["nodes"]]
        self.headers: dict[str, str] = {}
        self._calls = calls
        self._feed_calls = [] if feed_calls is None else feed_calls
        self._tls_context = ssl.create_default_context(cafile=self.ca_file)
        self._idle_connections: dict[str, deque[http.client.HTTPSConnection]] = defaultdict(deque)

    def close(self) -> None:
        for connections in self._idle_connections.values():
            while connections:
                connections.pop().close()

    def _acquire_connection(self, url: str, timeout_s: float) -> http.client.HTTPSConnection:
        with suppress(IndexError):
            while True:
                connection = self._idle_connections[url].pop()
                # An idle connection is readable only if the node has closed it.
                poller = select.poll()
                poller.register(connection.sock, select.POLLIN)
                if not poller.poll(0):
                    connection.sock.settimeout(timeout_s)
                    return connection
                connection.close()
        return http.client.HTTPSConnection(url.removeprefix("https://"), timeout=timeout_s, context=self._tls_context)

    def send_once(
        self, method: str, path: str, token: str | None, body: Any = None, url: str = "", timeout_s: float = 30
    ) -> Response:
        """Calls `url`, or a random node. A `body` of type str is sent as it is, and any other as JSON."""
        url = url or random.choice(self.urls)
        connection = self._acquire_connection(url, timeout_s)
        headers = self.headers | ({"Authorization": f"Bearer {token}"} if token else {})
        if body is not None:
            headers["Content-Type"] = "application/json"
            body = (body if isinstance(body, str) else json.dumps(body)).encode()
        try:
            connection.request(method, path, body, headers)
            reply = connection.getresponse()
            text = reply.read().decode()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return Response(NO_RESPONSE, text=repr(error))
        if not reply.will_close:
            self._idle_connections[url].append(connection)
        return Response(reply.status, {name.lower(): value for name, value in reply.getheaders()}, text)

    def send_request(self, method: str, path: str, token: str | None, body: Any = None, url: str = "") -> Response:
        """Repeats the call until it has a status that is not retryable."""

        def poll_response() -> Response | None:
            response = self.send_once(method, path, token, body, url)
            return None if response.status in RETRYABLE_STATUSES else response

        return wait_until(f"domain={self.id} answers {method} {path}", poll_response)

    def call_once(
        self, method: str, request_id: str, body: Any = None, customer: str = "jelvane", **options: Any
    ) -> Response:
        """Sends and records one call about a reservation. `options` are those of `send_once`."""
        sent_s = time.monotonic()
        path = f"/v1/reservations/{request_id}"
        response = self.send_once(method, path, self.customer_tokens[customer], body, **options)
        document = None if response.status == NO_RESPONSE else response.body
        reservation_id = f"{self.id}/{customer}/{request_id}"
        self._calls.append(
            RecordedCall(reservation_id, method, body, sent_s, time.monotonic(), response.status, document)
        )
        return response

    def call_until_final(self, method: str, request_id: str, body: Any = None, **options: Any) -> Response:
        """Repeats `call_once` while the status is 202 or retryable."""
        return self._repeat_until_final(
            f"{method} {request_id}", lambda: self.call_once(method, request_id, body, **options)
        )

    def put_group_once(self, group_id: str, members: dict[str, Json], **options: Any) -> Response:
        """Records one call for each of `members`, which are bodies by request ID."""
        sent_s = time.monotonic()
        body = {"reservations": [{"request_id": request_id} | member for request_id, member in members.items()]}
        response = self.send_once("PUT", f"/v1/groups/{group_id}", self.customer_tokens["jelvane"], body, **options)
        received_s = time.monotonic()
        documents = {}
        if response.status in PUT_STATUSES.values():
            assert (response.body["group_id"], PUT_STATUSES[response.body["outcome"]]) == (group_id, response.status)
            documents = {document["request_id"]: document for document in response.body["reservations"]}
            assert documents.keys() == members.keys(), response
        for request_id, member in members.items():
            document = documents.get(request_id)
            status = PUT_STATUSES[document["outcome"]] if document else response.status
            reservation_id = f"{self.id}/jelvane/{request_id}"
            self._calls.append(
                RecordedCall(reservation_id, "PUT", member, sent_s, received_s, status, document, response.status)
            )
        return response

    def put_group_until_final(self, group_id: str, members: dict[str, Json]) -> Response:
        return self._repeat_until_final(f"PUT {group_id}", lambda: self.put_group_once(group_id, members))

    def call_feed_once(self, feed_id: str, revision_id: str | None, body: Json | None, **options: Any) -> Response:
        """Sends and records a revision, or the DELETE of the feed if `revision_id` is None."""
        sent_s = time.monotonic()
        method, suffix = ("PUT", f"/revisions/{revision_id}") if revision_id else ("DELETE", "")
        response = self.send_once(
            method, f"/v1/feeds/{feed_id}{suffix}", self.customer_tokens["jelvane"], body, **options
        )
        document = None if response.status == NO_RESPONSE else response.body
        self._feed_calls.append(
            FeedCall(
                f"{self.id}/jelvane/{feed_id}", revision_id, body, sent_s, time.monotonic(), response.status, document
            )
        )
        return response

    def call_feed_until_final(self, feed_id: str, revision_id: str | None, body: Json | None) -> Response:
        description = f"the change with revision_id={revision_id} of feed={feed_id}"
        return self._repeat_until_final(description, lambda: self.call_feed_once(feed_id, revision_id, body))

    def _repeat_until_final(self, description: str, send_call: Callable[[], Response]) -> Response:
        def poll_response() -> Response | None:
            response = send_call()
            return None if response.status in (202, *RETRYABLE_STATUSES) else response

        return wait_until(f"domain={self.id} gives a final answer to {description}", poll_response)

    def read_listing(self, name: str) -> list[Json]:
        response = self.send_request("GET", f"/v1/domain/{name}", self.operator_token)
        assert response.status == 200, response
        return response.lines

    def read_pages(self, query: str, customer: str = "jelvane", name: str = "reservations") -> list[list[Json]]:
        pages: list[list[Json]] = []
        cursor_parameter = ""
        while True:
            path = f"/v1/{name}?{query}{cursor_parameter}"
            response = self.send_request("GET", path, self.customer_tokens[customer])
            assert response.status == 200, response
            pages.append(response.body[name])
            if response.body["next"] is None:
                return pages
            cursor_parameter = f"&after={response.body['next']}"
