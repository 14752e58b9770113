"""RFC 3339 conversion and polling."""

import time
from collections.abc import Callable
from datetime import datetime, timezone
from typing import TypeVar

HOUR_S = 3600
DAY_S = 24 * HOUR_S

T = TypeVar("T")


def format_time(epoch_s: float) -> str:
    return datetime.fromtimestamp(int(epoch_s), timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


def parse_time(text: str) -> int:
    """Accepts only the form that responses must have: UTC and whole seconds."""
    if len(text) != len("2000-01-01T00:00:00Z") or not text.endswith("Z"):
        raise ValueError(f"time={text!r} is not in UTC with whole seconds")
    return int(datetime.fromisoformat(text).timestamp())


def wait_until(description: str, poll: Callable[[], T | None], timeout_s: float = 90, interval_s: float = 0.05) -> T:
    """Returns the first truthy result of `poll`."""
    deadline = time.monotonic() + timeout_s
    while not (result := poll()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"condition not met within timeout_s={timeout_s}: {description}")
        time.sleep(interval_s)
    return result
