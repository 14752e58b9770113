"""Seeded histories of calls that afa51d9 and today's release both accept. Each has a day of its own."""

import random
import time
from collections.abc import Callable

from acceptance.release_data import CREATION_TIME_S, ReleaseCluster, create_body, get_archive_file
from acceptance.times import DAY_S, HOUR_S, format_time, parse_time, wait_until
from acceptance.topology import Json

ARCHIVE_FILE = get_archive_file("afa51d9-feeds")
MIGRATED_ARCHIVE_FILE = get_archive_file("adc90eb-migrated-feeds")
SEEDS = range(60)
# A receipt has the time of a release only in seconds, so it orders no call of the same second.
RECOVERABLE_SEEDS = SEEDS[::2]
VALUE_NAMES = ("source", "destination", "mbps", "start", "end")


class FeedHistory:
    """A release may give an extension other values than another does, so `calls` lists what each call has booked."""

    def __init__(self, cluster: ReleaseCluster, customer: str, seed: int, first_day: int) -> None:
        self.calls: list[Json] = []
        self.request_ids: list[str] = []
        self._cluster = cluster
        self._customer = customer
        self._seed = seed
        self._day = first_day + seed
        self._random = random.Random(seed)
        self._booked: list[Json] = []
        self._release_delay_s = 0.0

    def run_calls(self, release_delay_s: float) -> None:
        self._release_delay_s = release_delay_s
        limit = {} if self._random.randrange(3) else {"max_price_micros": 900_000_000}
        self._reserve(create_body(self._day, 10, destination="hub", labels={"match": "first"}, **limit))
        steps: list[Callable[[Json], object]] = [self._extend_part, self._add_backup, self._replace_part] * 2
        steps += [self._release_part, self._terminate_part, self._reroute_part, self._reroute_part]
        for _ in range(self._random.randint(2, 7)):
            if self._booked:
                self._random.choice(steps)(self._random.choice(self._booked))

    def _call_origin(self, method: str, request_id: str, body: Json | None = None) -> Json:
        return self._cluster.domains["north"].call_until_final(method, request_id, body, customer=self._customer).body

    def _add_part(self, kind: str, part: Json) -> None:
        self._booked.append(part)
        self.request_ids.append(part["request_id"])
        self._record_call(kind, part)

    def _record_call(self, kind: str, part: Json) -> None:
        day_s = CREATION_TIME_S + self._day * DAY_S
        times = {name: parse_time(part[name]) - day_s for name in ("start", "end")}
        self.calls.append({kind: self.request_ids.index(part["request_id"]), "mbps": part["mbps"]} | times)

    def _has_call(self, kind: str) -> bool:
        return any(name.startswith(kind) for call in self.calls for name in call)

    def _reserve(self, body: Json) -> None:
        part = self._call_origin("PUT", f"{self._seed}-{self._random.randrange(10**6)}", body)
        if part.get("outcome") == "confirmed":
            self._booked = [other for other in self._booked if other["request_id"] != body.get("replaces")]
            kinds = [f"{name} {self.request_ids.index(body[name])}" for name in body if body[name] in self.request_ids]
            self._add_part("".join(kinds) or "book", part)

    def _extend_part(self, part: Json) -> None:
        self._reserve({"extends": part["request_id"], "duration_s": 1800})

    def _add_backup(self, part: Json) -> None:
        if self._has_call("reroutes"):
            return
        own_values = {} if self._random.randrange(3) else {"mbps": 5}
        self._reserve({name: part[name] for name in VALUE_NAMES} | own_values | {"diverse_from": part["request_id"]})

    def _replace_part(self, part: Json) -> None:
        changes: list[Json] = [
            {"mbps": part["mbps"] + 10},
            {"start": format_time(parse_time(part["start"]) + HOUR_S)},
            {"duration_s": 900},
            {"labels": {"match": "second"}},
            {"max_price_micros": 800_000_000},
        ]
        self._reserve({"replaces": part["request_id"]} | self._random.choice(changes))

    def _release_part(self, part: Json) -> None:
        assert self._call_origin("DELETE", part["request_id"])["state"] == "released"
        self._remove_part("release", part)

    def _terminate_part(self, part: Json) -> None:
        body = {"reservation_id": part["reservation_id"], "reason": "unpaid"}
        self._cluster.call_operator("middle", "POST", "terminations", body)
        self._remove_part("terminate", part)

    def _remove_part(self, kind: str, part: Json) -> None:
        self._booked.remove(part)
        self._record_call(kind, part)
        time.sleep(self._release_delay_s)
        if not self._booked:
            self._add_backup(part)

    def _reroute_part(self, part: Json) -> None:
        """A feed with a backup would get further reroutes, which depend on the random links of its legs."""
        overlap_count = sum(other["start"] < part["end"] and part["start"] < other["end"] for other in self._booked)
        if overlap_count > 1 or self._has_call("diverse_from"):
            return
        outage = {"link": part["path"][0], "start": part["start"], "end": part["end"]}
        self._cluster.call_operator("north", "PUT", "outages/cut", outage)
        wait_until(
            "the reroute ends", lambda: bool(self._call_origin("GET", part["request_id"])["state"] == "released")
        )
        reroute_id = self._call_origin("GET", part["request_id"])["replaced_by"]
        wait_until(
            "the reroute is confirmed", lambda: bool(self._call_origin("GET", reroute_id)["outcome"] == "confirmed")
        )
        self._cluster.call_operator("north", "DELETE", "outages/cut")
        self._booked.remove(part)
        self._add_part(f"reroutes {self.request_ids.index(part['request_id'])}", self._call_origin("GET", reroute_id))


def run_histories(cluster: ReleaseCluster, customer: str, first_day: int, release_delay_s: float = 0) -> list[Json]:
    histories = [FeedHistory(cluster, customer, seed, first_day) for seed in SEEDS]
    for seed, history in zip(SEEDS, histories):
        history.run_calls(release_delay_s if seed in RECOVERABLE_SEEDS else 0)
    return [
        {"customer": customer, "day": first_day + seed, "calls": history.calls, "request_ids": history.request_ids}
        for seed, history in zip(SEEDS, histories)
    ]
