"""Starts `./bwbroker console` and a headless Chromium, which it drives through chromedriver's WebDriver protocol.

Shared by the scripts beside it. The console listens on BASE_PORT + 90, and chromedriver on BASE_PORT + 91.
"""

import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import time
from decimal import Decimal

from federation import (
    LAUNCHER,
    Federation,
    HarnessError,
    create_domain,
    create_link,
    create_site,
    format_time,
    require,
    wait_until,
)

ELEMENT_KEY = "element-6066-11e4-a52e-4f735466cecf"
MIDNIGHT_S = (int(time.time()) // 86400 + 3) * 86400


def create_federation(customers=("jelvane",)):
    """The origins west and east each have a link to hub, which has the studio. west has two sites."""
    return Federation(
        [create_domain(domain_id) for domain_id in ("west", "east", "hub")],
        [create_link("west-hub", "west", "hub"), create_link("east-hub", "east", "hub")],
        [
            create_site("arena", "west"),
            create_site("gallery", "west"),
            create_site("dome", "east"),
            create_site("studio", "hub"),
        ],
        customers,
    )


def book_feed(federation, feed_id, origin="west", start_s=MIDNIGHT_S + 12 * 3600, token=None, **fields):
    body = {
        "source": {"west": "arena", "east": "dome"}[origin],
        "destination": "studio",
        "mbps": 6000,
        "duration_s": 7200,
    }
    body |= {"start": format_time(start_s)} | fields
    return federation.call_checked(origin, "PUT", f"reservations/{feed_id}", body, (201,), token)


def parse_micros(text):
    return int(Decimal(re.search(r"-?[\d,]+\.\d+", text)[0].replace(",", "")) * 1_000_000)


def holds_within(predicate, timeout_s):
    """Returns whether `predicate` becomes true before timeout_s has passed."""
    deadline_s = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline_s:
            return False
        time.sleep(0.2)
    return True


def stop_process_group(process):
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


class Console:
    """A console process, which stops with `federation`."""

    def __init__(self, federation, *options, directory=None):
        self.log_file = federation.work_directory / f"console-{time.monotonic_ns()}.log"
        command = [
            LAUNCHER,
            "console",
            "--dir",
            directory or federation.directory,
            "--no-browser",
            "--port",
            federation.base_port + 90,
        ]
        with self.log_file.open("w") as log:
            self.process = subprocess.Popen(
                [*map(str, command), *options], stdout=log, stderr=log, start_new_session=True
            )
        federation.resources.callback(self.stop_process)
        wait_until("the console prints its link", lambda: self.process.poll() is not None or self.find_link())
        require(self.find_link(), f"the console has exited: {self.log_file.read_text()}")

    def find_link(self):
        """Returns the latest sign-in link."""
        return (re.findall(r"(http://127\.0\.0\.1:\d+/#key=\S+)\n", self.log_file.read_text()) or [None])[-1]

    def stop_process(self):
        stop_process_group(self.process)


class Browser:
    """A Chromium in the time zone UTC, which stops with `federation`."""

    def __init__(self, federation):
        self.port = federation.base_port + 91
        self.download_directory = federation.work_directory / "downloads"
        self.download_directory.mkdir()
        process = subprocess.Popen(
            ["chromedriver", f"--port={self.port}"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
            env=os.environ | {"TZ": "UTC", "TMPDIR": str(federation.work_directory)},
        )
        federation.resources.callback(stop_process_group, process)
        self.session_path = ""
        wait_until("chromedriver answers", self.is_driver_ready)
        arguments = [
            "--headless",
            "--window-size=1500,1100",
            "--lang=en-US",
            "--disable-gpu",
            "--disable-dev-shm-usage",
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-sync",
            "--no-first-run",
            f"--user-data-dir={federation.work_directory / 'profile'}",
            *["--no-sandbox"] * (os.geteuid() == 0),
        ]
        options = {
            "binary": shutil.which("chromium"),
            "args": arguments,
            "prefs": {"download.default_directory": str(self.download_directory)},
        }
        session = self.send_command(
            "POST", "/session", {"capabilities": {"alwaysMatch": {"goog:chromeOptions": options}}}
        )
        self.session_path = f"/session/{session['sessionId']}"
        federation.resources.callback(self.send_command, "DELETE", "")

    def is_driver_ready(self):
        try:
            return self.send_command("GET", "/status")["ready"]
        except OSError:
            return False

    def send_command(self, method, path, body=None):
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=90)
        try:
            connection.request(method, self.session_path + path, json.dumps(body or {}) if method == "POST" else None)
            response = connection.getresponse()
            value = json.load(response)["value"]
        finally:
            connection.close()
        if response.status != 200:
            raise HarnessError(f"{method} {path} {body}: status={response.status}, {value['message'].splitlines()[0]}")
        return value

    def execute_script(self, script, *arguments):
        return self.send_command("POST", "/execute/sync", {"script": script, "args": arguments})

    def open_console(self, console):
        self.send_command("POST", "/url", {"url": console.find_link()})
        wait_until("the page shows its figures", lambda: re.search(r"\d of \d", self.get_text("#health strong")))

    def wait_for_list(self, row_count):
        wait_until(
            f"the list is current with row_count={row_count}",
            lambda: (
                len(self.list_rows()) == row_count
                and re.fullmatch(r"No feeds|\d+–\d+ of \d+", self.get_text("#list-summary"))
            ),
        )

    def list_texts(self, selector):
        return self.execute_script(
            "return [...document.querySelectorAll(arguments[0])].map((e) => e.innerText.trim())", selector
        )

    def get_text(self, selector):
        return " ".join(" ".join(self.list_texts(selector)).split())

    def list_cells(self, row_selector):
        script = "return [...document.querySelectorAll(arguments[0])].map((row) => [...row.children].map((e) => e.textContent))"
        return self.execute_script(script, row_selector)

    def list_rows(self):
        """Returns the status, label, sites, Gbps, time and cost of each row of the list, by feed ID."""
        return {cells[0]: cells[1:] for cells in self.list_cells("#list tr")}

    def send_to_element(self, selector, command, body=None, timeout_s=10):
        """`selector` is XPath if it starts with a slash, or else CSS. Retries, because each poll can replace the element."""
        deadline_s = time.monotonic() + timeout_s
        while True:
            try:
                query = {"using": "xpath" if selector.startswith("/") else "css selector", "value": selector}
                element_id = self.send_command("POST", "/element", query)[ELEMENT_KEY]
                return self.send_command("POST", f"/element/{element_id}/{command}", body)
            except HarnessError:
                if time.monotonic() > deadline_s:
                    raise
                time.sleep(0.2)

    def click_element(self, selector):
        self.send_to_element(selector, "click")

    def click_button(self, container_id, text):
        self.click_element(f"//*[@id='{container_id}']//button[normalize-space()='{text}']")

    def type_text(self, selector, text):
        self.send_to_element(selector, "clear")
        if text:
            self.send_to_element(selector, "value", {"text": text})

    def type_date(self, selector, iso_date):
        year, month, day = iso_date.split("-")
        self.type_text(selector, month + day + year)
        value = self.execute_script("return document.querySelector(arguments[0]).value", selector)
        require(value == iso_date or len(year) > 4, f"{selector} has value={value}, expected {iso_date}")

    def wait_for_statement(self):
        """Returns the net cell of each row of the statement, by group. It is empty after an error."""
        wait_until(
            "the statement has an answer",
            lambda: not re.search(r"^$|Waiting for", self.get_text("#statement-result")),
            90,
        )
        return {cells[0]: cells[-1] for cells in self.list_cells("#statement-result tr")[1:]}

    def show_statement(self, grouping, label="", first_day=None, last_day=None, by_service_date=False):
        if not self.list_texts("#statement[open]"):
            self.click_element("#open-statement")
            self.wait_for_statement()
        self.type_text("#statement-grouping", grouping)
        self.type_text("#statement-label", label)
        for selector, day in (("#statement-first-day", first_day), ("#statement-last-day", last_day)):
            if day:
                self.type_date(selector, day)
        if by_service_date != bool(self.list_texts("#statement-by-service-date:checked")):
            self.click_element("#statement-by-service-date")
        self.click_element("#show-statement")
        return self.wait_for_statement()

    def download_csv(self):
        """Returns the name and the text of the statement's CSV file, or None if the page offers none."""
        if not self.list_texts("#statement-result a[download]"):
            return None
        self.click_element("#statement-result a[download]")
        (csv_file,) = wait_until(
            "the CSV file is saved", lambda: [f for f in self.download_directory.glob("*.csv") if f.stat().st_size]
        )
        name, text = csv_file.name, csv_file.read_text()
        csv_file.unlink()
        return name, text
