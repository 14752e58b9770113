"""Adds clients that book labelled groups and change them in races, beside the single setups of the workload."""

import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from acceptance.api import DomainClient, Response
from acceptance.cluster import Cluster
from acceptance.times import HOUR_S, format_time, parse_time
from acceptance.topology import Json
from acceptance.workload import CLIENT_TIMEOUTS_S, Workload

CHANGES_PER_MATCH = 3


class ChangeWorkload(Workload):
    # A replacement that arrives after a DELETE gets 400.
    expected_statuses = Workload.expected_statuses | {400}

    def __init__(self, cluster: Cluster) -> None:
        super().__init__(cluster)
        self._repetitions: list[Callable[[], Response]] = []

    def repeat_all_requests(self) -> None:
        super().repeat_all_requests()
        with ThreadPoolExecutor(8) as executor:
            for future in [executor.submit(repeat_call) for repeat_call in self._repetitions]:
                future.result()

    def _run_client(self, seed: int) -> None:
        if seed % 2:
            super()._run_client(seed)
            return
        generator = random.Random(seed)
        while not self._stop_event.wait(generator.uniform(0, 0.5)):
            self._book_and_change_match(generator)

    def _book_and_change_match(self, generator: random.Random) -> None:
        index = next(self._request_indexes)
        body: Json = self._create_body(generator, index) | {"labels": {"match": f"m{index}"}}
        origin = self._cluster.domains[body["source"].removeprefix("site-")]
        bodies = [body | {"mbps": generator.randint(2000, 8000)} for _ in range(generator.randint(1, 3))]
        feeds = self._send_bodies(random.Random(generator.random()), origin, bodies)
        for _ in range(CHANGES_PER_MATCH):
            if feeds and not self._stop_event.is_set():
                feeds = self._run_race(generator, origin, feeds)

    def _run_race(self, generator: random.Random, origin: DomainClient, feeds: list[Json]) -> list[Json]:
        """Returns the reservations that are booked in place of `feeds` afterwards."""
        with ThreadPoolExecutor() as executor:
            futures = []
            for _ in range(generator.randint(1, 3)):
                selection = generator.sample(feeds, generator.randint(1, len(feeds)))
                bodies = [self._create_change(generator, feed) for feed in selection]
                futures.append(executor.submit(self._send_bodies, random.Random(generator.random()), origin, bodies))
            if generator.random() < 0.2:
                origin.call_until_final("DELETE", generator.choice(feeds)["request_id"])
            winners = [document for future in futures for document in future.result()]
        documents = [origin.call_until_final("GET", feed["request_id"]).body for feed in feeds]
        return winners + [document for document in documents if document["state"] == "scheduled"]

    def _create_change(self, generator: random.Random, feed: Json) -> Json:
        other_sites = [f"site-{name}" for name in self._site_domain_ids if f"site-{name}" != feed["source"]]
        changes: list[Json] = [
            {"start": format_time(parse_time(feed["start"]) + generator.randint(-2 * HOUR_S, 2 * HOUR_S))},
            {"duration_s": generator.randint(HOUR_S, 4 * HOUR_S)},
            {"mbps": generator.randint(2000, 16_000)},
            {"destination": generator.choice(other_sites)},
            {"labels": feed["labels"] | {"revision": feed["request_id"]}},
        ]
        fields = {name: value for change in generator.sample(changes, 2) for name, value in change.items()}
        return {"replaces": feed["request_id"]} | fields

    def _send_bodies(self, generator: random.Random, origin: DomainClient, bodies: list[Json]) -> list[Json]:
        """Sends a group, or sometimes a single PUT, first with a short timeout. Returns the confirmed documents."""
        name = f"change-{next(self._request_indexes)}"
        timeout_s = generator.choice(CLIENT_TIMEOUTS_S)
        if len(bodies) == 1 and generator.random() < 0.8:
            origin.call_once("PUT", name, bodies[0], timeout_s=timeout_s)
            repeat_call = partial(origin.call_until_final, "PUT", name, bodies[0])
        else:
            members = {f"{name}-{index}": body for index, body in enumerate(bodies)}
            origin.put_group_once(name, members, timeout_s=timeout_s)
            repeat_call = partial(origin.put_group_until_final, name, members)
        self._repetitions.append(repeat_call)
        response = repeat_call()
        documents: list[Json] = response.body.get("reservations", [response.body])
        return documents if response.status == 201 else []
