"""docs/console.md: to buy again what a carrier has terminated, "choose Change, and then Book without an edit".

Steps:
1. Book cam1 and cam2 with the label match:cup. A carrier terminates cam1.
   --control first gives cam1 extra time, so that a reservation of it remains.
2. Open the label's panel, and click Change and Book.

Expected: cam1 is bought again, or the form says that it is missing.
Observed: the form answers "These values are already booked.", and cam1 stays off air. Its own panel has no Change button.
Cause: a feed is released when its last reservation is terminated, and `createActions` (feed-actions.js) offers Change only for
`UNFINISHED_STATUSES`. The advice thus fails for every feed without a backup or extra time.
"""

from console import Browser, Console, book_feed, create_federation, holds_within
from federation import run_script, wait_until


def check_purchase(is_control):
    with create_federation() as federation:
        for feed_id in ("cam1", "cam2"):
            book_feed(federation, feed_id, labels={"match": "cup"})
        if is_control:
            federation.call_checked("west", "PUT", "feeds/cam1/revisions/extra", {"extend_s": 1800})
        federation.call_checked(
            "hub", "POST", "domain/terminations", {"reservation_id": "west/jelvane/cam1", "reason": "fault"}
        )
        browser = Browser(federation)
        browser.open_console(Console(federation))
        browser.wait_for_list(2)
        wait_until("the list shows the termination", lambda: browser.list_rows()["cam1"][0] != "scheduled")
        browser.click_button("list", "match:cup")
        browser.click_element("#change")
        browser.click_element("#book")
        is_booked = holds_within(
            lambda: [cells[0] for cells in browser.list_rows().values()].count("scheduled") == 2, 10
        )
        message = browser.get_text("#booking-result")
        print(f"is_booked={is_booked}, message={message!r}")
        return is_booked or "cam1" in message


if __name__ == "__main__":
    run_script(check_purchase)
