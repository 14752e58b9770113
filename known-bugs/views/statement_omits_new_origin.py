"""M17, C32: a statement has the charges of every feed in the list, or its total is marked as incomplete.

Steps:
1. The carrier east has no site. Book a feed at west, open the console, and show a statement. --control shows none yet.
2. east adds its first site, and the other carriers import its descriptor. Book a feed from that site through the API.
3. The list shows both feeds. Show the statement again.

Expected: the TOTAL equals the sum of the list's costs, or the dialog says that it is incomplete. docs/console.md asks for a
restart to see a new site, but the list already has the feed.
At adc90eb: the TOTAL reads 23.60 instead of 47.20, without a warning.
Cause: `Statement.addFromOrigins` calls the origins of `FederationClient.listOrigins`, which are determined once. `ConsoleApi`
builds the list from every domain with a token.
"""

import re

from console import Browser, Console, book_feed, create_federation, holds_within, parse_micros
from federation import run_script


def publish_descriptor(federation):
    descriptor = federation.call_checked("east", "GET", "domain/descriptor")
    for domain_id in ("west", "hub"):
        federation.call_checked(domain_id, "PUT", "domain/descriptors/east", descriptor)


def check_statement(is_control):
    with create_federation() as federation:
        federation.call_checked("east", "DELETE", "domain/sites/dome")
        publish_descriptor(federation)
        book_feed(federation, "cam1")
        browser = Browser(federation)
        browser.open_console(Console(federation))
        browser.wait_for_list(1)
        if not is_control:
            browser.show_statement("match")
            browser.click_element("#close-statement")
        federation.call_checked("east", "PUT", "domain/sites/pitch", {"capacity_mbps": 100_000})
        publish_descriptor(federation)
        book_feed(federation, "cam2", "east", source="pitch")
        holds_within(lambda: "cam2" in browser.list_rows(), 10)
        expected_micros = sum(parse_micros(cells[-1]) for cells in browser.list_rows().values())
        total_text = browser.show_statement("match")["TOTAL"]
        dialog_text = browser.get_text("#statement-result")
        print(f"sum of the list: {expected_micros} micros; dialog={dialog_text!r}")
        return parse_micros(total_text) == expected_micros or bool(
            re.search(r"\+|east|incomplete|missing|restart", dialog_text, re.I)
        )


if __name__ == "__main__":
    run_script(check_statement)
