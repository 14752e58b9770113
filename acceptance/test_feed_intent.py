"""A feed stays as its customer's calls have left it."""

import time

from acceptance.case import create_request_id
from acceptance.operator_calls import terminate_reservation
from acceptance.test_feeds import FeedTestCase, list_parts
from acceptance.times import HOUR_S, format_time
from acceptance.topology import Json


class FeedIntentTest(FeedTestCase):
    def terminate_part(self, part: Json) -> None:
        self.assert_status(terminate_reservation(self.cluster, "z", part["reservation_id"]), 200)

    def test_deleted_feed_takes_no_backup(self) -> None:
        self.book_feed()
        self.call_api(200, "DELETE", f"reservations/{self.feed_id}")
        self.call_feed(200, "DELETE")
        self.call_api(400, "PUT", f"reservations/{create_request_id()}", self.create_body(diverse_from=self.feed_id))

    def test_released_rest_of_a_backup_is_not_bought_again(self) -> None:
        end_s = int(time.time()) + 10
        self.book_feed(start=format_time(end_s - 600), duration_s=600)
        self.revise_feed(backup=True)
        extra = list_parts(self.revise_feed(extend_s=1800), "backup")[-1]
        time.sleep(max(0, end_s + 2 - time.time()))
        self.call_api(200, "DELETE", f"reservations/{extra['request_id']}")
        self.assertFalse(self.revise_feed(extend_s=600)["backup"])

    def test_replacement_avoids_the_path_of_a_revised_reservation(self) -> None:
        self.assert_call(201, "PUT", self.feed_id, self.create_body())
        old_path = self.revise_feed(mbps=2000)["reservations"][0]["path"]
        moved = self.put_change(replaces=self.feed_id, diverse_from=self.feed_id)
        self.assertEqual(set(moved["path"]) & set(old_path), set())

    def test_replacement_cannot_avoid_an_unknown_reservation(self) -> None:
        self.book_feed()
        body = {"replaces": self.feed_id, "diverse_from": create_request_id()}
        self.call_api(400, "PUT", f"reservations/{create_request_id()}", body)

    def test_extension_keeps_terminated_extra_time(self) -> None:
        self.book_feed()
        self.book_backup()
        self.terminate_part(list_parts(self.revise_feed(extend_s=HOUR_S), "primary")[-1])
        self.put_change(extends=self.feed_id, duration_s=600)
        self.assert_covered(self.revise_feed(), "backup", 0, 2 * HOUR_S)

    def test_short_backup_keeps_the_time_of_a_terminated_primary(self) -> None:
        primary = self.book_feed()
        backup = self.book_backup()
        self.terminate_part(primary)
        self.assert_confirmed(diverse_from=backup["request_id"], duration_s=600)
        self.assertEqual(self.get_feed()["end"], primary["end"])

    def test_released_extra_time_of_a_terminated_primary_is_not_bought_again(self) -> None:
        primary = self.book_feed()
        self.book_backup()
        extra = self.put_change(extends=self.feed_id, duration_s=1800)
        self.terminate_part(primary)
        self.call_api(200, "DELETE", f"reservations/{extra['request_id']}")
        self.assert_covered(self.revise_feed(), "primary", 0, HOUR_S)

    def test_release_of_extra_time_keeps_a_delayed_match(self) -> None:
        self.book_feed()
        path = f"reservations/{self.put_change(extends=self.feed_id, duration_s=1800)['request_id']}"
        net_micros = self.revise_feed(start=format_time(self.start_s + 1800))["net_micros"]
        credit_micros = self.call_api(200, "GET", f"{path}/refund")["credit_micros"]
        for _ in range(2):
            self.call_api(200, "DELETE", path)
            self.assert_covered(self.get_feed(), "primary", 1800, 1800 + HOUR_S)
        self.assertEqual(self.get_feed()["net_micros"], net_micros - credit_micros)

    def test_release_of_the_extra_time_of_a_resizing_revision_keeps_the_match(self) -> None:
        self.book_feed()
        self.call_feed(201, "PUT", "/revisions/extra", {"extend_s": 600, "mbps": 500})
        self.call_api(200, "DELETE", f"reservations/{self.feed_id}:extra")
        self.assert_covered(self.get_feed(), "primary", 0, HOUR_S)

    def test_releases_of_two_extensions_keep_a_moved_match(self) -> None:
        self.book_feed()
        for offset_s in (1200, 25 * HOUR_S):
            extensions = [self.put_change(extends=self.feed_id, duration_s=1800) for _ in range(2)]
            self.revise_feed(start=format_time(self.start_s + offset_s))
            for extension in extensions:
                self.call_api(200, "DELETE", f"reservations/{extension['request_id']}")
            self.assert_covered(self.get_feed(), "primary", offset_s, offset_s + HOUR_S)

    def test_release_of_shortened_extra_time_keeps_a_delayed_match(self) -> None:
        self.book_feed()
        extra = self.put_change(extends=self.feed_id, duration_s=1800)
        self.revise_feed(start=format_time(self.start_s + 1800))
        shorter = self.put_change(replaces=extra["request_id"], duration_s=900)
        self.call_api(200, "DELETE", f"reservations/{shorter['request_id']}")
        self.assert_covered(self.get_feed(), "primary", 1800, 1800 + HOUR_S)

    def test_duration_of_a_replacement_counts_from_the_start_before_a_reroute(self) -> None:
        start_s = int(time.time()) - 600
        self.book_feed(start=format_time(start_s))
        self.cut_route("b")
        self.wait_for_event("replaced")
        self.assertEqual(self.put_change(replaces=self.feed_id, duration_s=3000)["end"], format_time(start_s + 3000))
