"""Adds clients that protect, revise and release feeds, on the links and days that the other clients compete for."""

import random
from functools import partial

from acceptance.api import DomainClient
from acceptance.disruption_workload import DisruptionWorkload
from acceptance.times import HOUR_S, format_time, parse_time
from acceptance.topology import Json
from acceptance.workload import CLIENT_TIMEOUTS_S

REVISIONS_PER_FEED = 4


class MixedWorkload(DisruptionWorkload):
    expected_statuses = DisruptionWorkload.expected_statuses | {410}

    def _run_client(self, seed: int) -> None:
        if seed % 3:
            super()._run_client(seed)
            return
        generator = random.Random(seed)
        while not self._stop_event.wait(generator.uniform(0, 0.5)):
            request_id = self._create_request(generator)
            origin, body = self.requests[request_id]
            response = origin.call_until_final("PUT", request_id, body)
            if response.status == 201:
                self._change_feed(generator, origin, response.body)

    def _change_feed(self, generator: random.Random, origin: DomainClient, first: Json) -> None:
        """Each change gets its final answer before the next is sent, so the record determines the feed's values."""
        feed_id = first["request_id"]
        if generator.random() < 0.3:
            body = {name: first[name] for name in ("source", "destination", "mbps", "start", "end")}
            self.requests[f"{feed_id}-backup"] = (origin, body | {"diverse_from": feed_id})
            origin.call_until_final("PUT", f"{feed_id}-backup", body | {"diverse_from": feed_id})
        changes: list[tuple[str | None, Json | None]] = [
            (f"r{index}", self._create_revision(generator, first)) for index in range(REVISIONS_PER_FEED)
        ]
        if generator.random() < 0.4:
            changes.insert(generator.randint(1, len(changes)), (None, None))
        for revision_id, revision in changes:
            origin.call_feed_once(feed_id, revision_id, revision, timeout_s=generator.choice(CLIENT_TIMEOUTS_S))
            self._repetitions.append(partial(origin.call_feed_until_final, feed_id, revision_id, revision))
            if origin.call_feed_until_final(feed_id, revision_id, revision).status == 400 or self._stop_event.is_set():
                return

    def _create_revision(self, generator: random.Random, first: Json) -> Json:
        revisions: list[Json] = [
            {},
            {"backup": generator.random() < 0.8},
            {"mbps": generator.randint(2000, 16_000)},
            {"start": format_time(parse_time(first["start"]) + generator.randint(-HOUR_S, HOUR_S))},
            {"duration_s": generator.randint(HOUR_S, 4 * HOUR_S)},
            {"extend_s": generator.randint(60, HOUR_S)},
            {"labels": {"round": str(generator.randrange(1000))}},
        ]
        return generator.choice(revisions)
