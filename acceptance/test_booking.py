"""The booking commands with revised sheets, large sums, several customers and carriers that are down."""

import csv
import json
import shutil
import time
import zipfile
from contextlib import contextmanager
from signal import SIGCONT, SIGKILL, SIGSTOP

from acceptance.case import ClusterTestCase, create_request_id
from acceptance.cluster import pause_nodes, run_command, signal_nodes
from acceptance.operator_calls import call_operator
from acceptance.times import format_time, wait_until
from acceptance.topology import Topology, create_domain, create_link, create_site

LARGE_FEE_MICROS = 10**17
HEADER = "request_id,source,destination,gbps,backup,start,end"


class BookingTest(ClusterTestCase):
    # The carrier a has no site, and comes first in cluster.json.
    topology = Topology(
        [
            create_domain("a", 1, 1, 1000),
            create_domain("b", 1, 1, 1000),
            create_domain("c", 1, 1, 1000),
            create_domain("d", 1, LARGE_FEE_MICROS, 0),
        ],
        [
            create_link("ab", "a", "b", "a", 100_000),
            create_link("ac", "a", "c", "a", 100_000),
            create_link("bc", "b", "c", "b", 100_000),
            create_link("cd", "c", "d", "c", 100_000),
        ],
        [
            create_site("stadium-b", "b", 20_000),
            create_site("stadium-c", "c"),
            create_site("studio", "c"),
            create_site("stadium-d", "d"),
            create_site("studio-d", "d"),
        ],
    )
    default_sites = ("stadium-b", "studio")

    def setUp(self):
        super().setUp()
        self.request_id = create_request_id()

    def assert_command(self, expected_code, *arguments, customer="jelvane"):
        result = self.cluster.run_command(*arguments, *(("--customer", customer) if customer else ()))
        self.assertEqual(result.returncode, expected_code, result.stdout)
        return result.stdout

    def write_sheet(self, *rows):
        interval = f"{format_time(self.start_s)},{format_time(self.start_s + 3600)}"
        sheet_file = self.cluster.work_directory / "sheet.csv"
        sheet_file.write_text("\n".join([HEADER, *(f"{row},{interval}" for row in rows)]))
        return sheet_file

    def book_row(self, expected_code, cells, *options):
        """Returns the results of a sheet with one row, whose `cells` follow the request ID."""
        results_file = self.cluster.work_directory / "results.csv"
        sheet_file = self.write_sheet(f"{self.request_id},{cells}")
        self.assert_command(expected_code, "book", sheet_file, "--results", results_file, *options)
        return list(csv.DictReader(results_file.read_text().splitlines()))

    def assert_unknown_at(self, domain_id):
        self.assert_status(self.domains[domain_id].call_until_final("GET", self.request_id), 404)

    @contextmanager
    def pause_domain(self, domain_id):
        signal_nodes(self.cluster.list_nodes(domain_id), SIGSTOP)
        try:
            yield
        finally:
            signal_nodes(self.cluster.list_nodes(domain_id), SIGCONT)

    def test_several_customers_need_the_option(self):
        sheet_file = self.write_sheet(f"{self.request_id},stadium-b,studio,1,no")
        feed = ("--source", "stadium-b", "--destination", "studio", "--gbps", 1, "--duration", "1h")
        for arguments in (("book", sheet_file), ("reserve", self.request_id, *feed), ("list",), ("statement",)):
            self.assertIn("pass --customer", self.assert_command(2, *arguments, customer=None))
        self.assert_unknown_at("b")
        self.assertIn("stadium-b", self.assert_command(0, "directory", customer=None))

    def test_sums_exceed_64_bits(self):
        sheet_file = self.write_sheet(*(f"large-{index},stadium-d,studio-d,1,no" for index in range(100)))
        for _ in range(2):
            summary = self.assert_command(0, "book", sheet_file, customer="rival")
            self.assertIn("Total price: 10000000000000.00", summary)
        statement = self.assert_command(0, "statement", customer="rival")
        self.assertIn(f"TOTAL,100,{10**19},0,0,{10**19},10000000000000.00", statement)

    def test_row_moved_to_another_carrier_is_not_booked_twice(self):
        self.book_row(0, "stadium-b,studio,1,no")
        for options in (("--dry-run",), ()):
            [result] = self.book_row(2, "stadium-c,studio,1,no", *options)
            self.assertEqual(result["outcome"], "changed")
            self.assertIn("source stadium-b, not stadium-c", result["detail"])
        with self.pause_domain("b"):
            for timeout_s in (4, 30):
                [result] = self.book_row(2, "stadium-c,studio,1,no", "--timeout", timeout_s)
                self.assertEqual(result["outcome"], "not_sent")
                self.assertIn("b did not answer", result["detail"])
        self.assert_unknown_at("c")

        self.assert_call(200, "DELETE", self.request_id)
        [result] = self.book_row(0, "stadium-c,studio,1,no")
        self.assertEqual(result["reservation_id"], f"c/jelvane/{self.request_id}")

    def test_moved_row_without_results_waits_for_its_old_origin(self):
        retried_id, local_id, kept_id, new_id = (create_request_id() for _ in range(4))
        schedule = ("--sync", "--yes", "--schedule", self.request_id)
        kept_row = f"{kept_id},stadium-c,studio,1,no"
        # The first ID of this row is refused by its origin, so no other carrier learns of it.
        self.assert_command(1, "book", self.write_sheet(f"{retried_id},stadium-b,studio,21,no"), *schedule)
        rows = [f"{self.request_id},stadium-b,studio,1,no", f"{retried_id},stadium-b,studio,1,no", kept_row]
        self.assert_command(0, "book", self.write_sheet(*rows, f"{local_id},stadium-d,studio-d,1,no"), *schedule)
        moved_rows = [row.replace("stadium-b", "stadium-c") for row in rows]
        sheet_file = self.write_sheet(
            *moved_rows, f"{local_id},stadium-c,studio-d,1,no", f"{new_id},stadium-c,studio,1,no"
        )
        results_file = sheet_file.with_name("sheet.results.csv")
        with self.pause_domain("b"), self.pause_domain("d"):
            for options in (schedule[2:], schedule):
                results_file.unlink()
                self.assert_command(2, "book", sheet_file, *options)
                outcomes = [result["outcome"] for result in csv.DictReader(results_file.read_text().splitlines())]
                self.assertEqual(outcomes, ["not_sent", "not_sent", "confirmed", "not_sent", "confirmed"])
            # Neither a results file nor a reachable feed shows that this file has been booked before.
            results_file.unlink()
            self.assertIn("1 not_sent", self.assert_command(2, "book", self.write_sheet(moved_rows[0])))
        self.assert_unknown_at("c")
        for request_id in (self.request_id, retried_id, local_id):
            self.assert_command(0, "release", request_id)

    def test_superscript_is_no_digit(self):
        sheet_file = self.write_sheet(f"{self.request_id},stadium-c,studio,6\u00b2,no")
        self.assertIn("gbps", self.assert_command(2, "book", sheet_file))
        self.assert_unknown_at("c")

    def test_released_row_is_not_confirmed(self):
        self.book_row(0, "stadium-b,studio,1,no")
        self.assert_call(200, "DELETE", self.request_id)
        for options in (("--dry-run",), ()):
            [result] = self.book_row(1, "stadium-b,studio,1,no", *options)
            self.assertEqual((result["outcome"], result["price"]), ("released", ""))

    def test_dry_run_compares_with_the_bookings(self):
        # The primary and its backup fill the access link.
        self.book_row(0, "stadium-b,studio,10,yes")
        results = self.book_row(0, "stadium-b,studio,10,yes", "--dry-run")
        self.assertEqual([result["outcome"] for result in results], ["confirmed", "confirmed"])
        self.assert_call(200, "DELETE", f"{self.request_id}:backup")
        [result] = self.book_row(2, "stadium-b,studio,2,no", "--dry-run")
        self.assertEqual(result["outcome"], "changed")
        self.assertIn("gbps 10, not 2", result["detail"])

    def test_release_of_one_reservation_names_what_stays_booked(self):
        self.book_row(0, "stadium-b,studio,1,yes")
        self.assert_command(0, "reserve", "extra-time", "--extends", self.request_id, "--duration", "30m")
        self.assertRegex(
            self.assert_command(0, "get", self.request_id), r"extensions +extra-time\n +backups +\w+:backup"
        )
        self.assertIn(
            f"release them too: extra-time, {self.request_id}:backup",
            self.assert_command(0, "release", self.request_id, "--reservation"),
        )

    def test_only_a_carrier_with_sites_must_answer(self):
        self.book_row(0, "stadium-b,studio,1,no")
        with self.pause_domain("a"):
            self.assert_command(0, "get", self.request_id)
            self.assertIn(self.request_id, self.assert_command(0, "list"))
            self.assert_command(0, "reserve", create_request_id(), "--extends", self.request_id, "--duration", "5m")
            self.book_row(0, "stadium-b,studio,1,no")

    def test_an_origin_that_is_down_stops_only_its_own_feeds(self):
        other_id, new_id = create_request_id(), create_request_id()
        rows = [f"{self.request_id},stadium-b,studio,1,no", f"{other_id},stadium-d,studio-d,1,no"]
        self.assert_command(0, "book", self.write_sheet(*rows), "--schedule", self.request_id)
        sheet_file = self.write_sheet(rows[0].replace(",1,", ",2,"), rows[1], f"{new_id},stadium-c,studio,1,no")
        with self.pause_domain("d"):
            summary = self.assert_command(2, "book", sheet_file, "--sync", "--yes", "--schedule", self.request_id)
            self.assertIn("2 confirmed, 1 not_sent", summary)
            output = self.assert_command(0, "extend", "extra", self.request_id, "--duration", "5m")
            self.assertIn(f"d did not answer, so {self.request_id} stands for b/jelvane/{self.request_id}", output)
            self.assertIn("scheduled", self.assert_command(0, "get", f"b/jelvane/{self.request_id}"))
            self.assertRegex(self.assert_command(2, "list"), f"(?s){new_id}.*incomplete, because d did not answer")
            self.assertIn("domain d gave no final answer", self.assert_command(2, "release", other_id, "--timeout", 5))
            self.assertIn("Released: 2", self.assert_command(0, "release", self.request_id))
        self.assert_command(0, "release", other_id)

    def test_only_a_statement_fails_if_a_carrier_without_sites_is_silent(self):
        label = f"match:{self.request_id}"
        self.assert_call(201, "PUT", self.request_id, self.create_body() | {"labels": {"match": self.request_id}})
        with self.pause_domain("a"):
            output = self.assert_command(2, "statement", "--timeout", 4)
            self.assertRegex(output, "(?s)TOTAL.*incomplete, because a did not answer")
            for arguments, expected_text in (
                (("extend", "extra", "--label", label, "--duration", "5m"), self.request_id),
                (("release", "--label", label), "Released: 2"),
            ):
                output = self.assert_command(0, *arguments, "--timeout", 4)
                self.assertIn(expected_text, output)
                self.assertIn("a did not answer, and was skipped", output)

    def test_a_group_of_two_origins_is_not_reported_as_unchanged(self):
        interval = f"{format_time(self.start_s)},{format_time(self.start_s + 3600)}"
        sheet_file = self.cluster.work_directory / "group.csv"
        rows = [f"{self.request_id},stadium-b,studio,30,no", f"{create_request_id()},stadium-c,studio,1,no"]
        sheet_file.write_text("\n".join([f"{HEADER},match", *(f"{row},{interval},final" for row in rows)]))
        summary = self.assert_command(1, "book", sheet_file, "--group-by", "match")
        self.assertIn("final: incomplete: its rows from c are not refused, but those from b were not applied", summary)

    def test_statement_names_a_carrier_without_sites_that_rejects_the_token(self):
        manifest_file = self.cluster.directory / "cluster.json"
        manifest_text = manifest_file.read_text()
        self.addCleanup(manifest_file.write_text, manifest_text)
        manifest = json.loads(manifest_text)
        tokens = next(domain for domain in manifest["domains"] if domain["id"] == "a")["customer_tokens"]
        tokens["jelvane"] = "revoked"
        manifest_file.write_text(json.dumps(manifest))
        self.assertIn("incomplete, because a rejected the customer's token", self.assert_command(2, "statement"))
        del tokens["jelvane"]
        manifest_file.write_text(json.dumps(manifest))
        self.assert_command(0, "statement")

    def test_one_directory_holds_those_of_several_carriers(self):
        directory = self.cluster.work_directory / "carriers"
        for domain in (self.domains["b"], self.domains["c"]):
            (directory / domain.id).mkdir(parents=True)
            shutil.copy(domain.ca_file, directory / domain.id / "ca.pem")
            tokens = {"jelvane": domain.customer_tokens["jelvane"]}
            entry = {
                "id": domain.id,
                "ca_file": "ca.pem",
                "customer_tokens": tokens,
                "nodes": [{"url": domain.urls[0]}],
            }
            (directory / domain.id / "cluster.json").write_text(json.dumps({"domains": [entry]}))
        sheet_file = self.write_sheet("from-b,stadium-b,studio,1,no", "from-c,stadium-c,studio,1,no")
        result = run_command("book", sheet_file, "--dir", directory)
        self.assertIn("2 confirmed", result.stdout)

    def test_books_a_workbook(self):
        date = format_time(self.start_s)[:10]
        rows = [
            ["Request ID", "Source", "Destination", "Mbps", "Date", "Start (UTC)", "Duration"],
            [self.request_id, "stadium-b", "studio", "1000", date, "00:00", "1h"],
        ]
        workbook_file = self.cluster.work_directory / "sheet.xlsx"
        write_workbook(workbook_file, rows)
        self.assert_command(0, "book", workbook_file)
        self.assert_call(201, "PUT", self.request_id, self.create_body())


class NewSiteTest(ClusterTestCase):
    topology = Topology(
        [create_domain(domain_id, 1, 1, 1000) for domain_id in "ab"],
        [create_link("ab", "a", "b", "a", 100_000)],
        [create_site("stadium", "a"), create_site("studio", "b")],
    )
    default_sites = ("stadium", "studio")

    def tearDown(self):
        """The check of the promises knows only the sites of `topology`."""
        self.run_successfully("audit")

    def run_successfully(self, *arguments):
        result = self.cluster.run_command(*arguments)
        self.assertEqual(result.returncode, 0, result.stdout)
        return result.stdout

    def test_the_commands_find_a_site_that_only_its_own_directory_has(self):
        manifest_file = self.cluster.directory / "cluster.json"
        manifest_text = manifest_file.read_text()
        self.run_successfully("carrier", "add-site", "arena", "--mbps", 10_000, "--domain", "b")
        manifest_file.write_text(manifest_text)
        sheet_file = self.cluster.work_directory / "sheet.csv"
        start = format_time(self.start_s)
        sheet_file.write_text(f"id,source,destination,gbps,start,duration\nrow,arena,studio,1,{start},1h")

        feed = ("--source", "arena", "--destination", "studio", "--gbps", 1, "--duration", "1h")
        for arguments in (("reserve", "single", *feed), ("book", sheet_file)):
            self.assertIn("confirmed", self.run_successfully(*arguments, "--customer", "jelvane"))
        self.assertIn("arena", self.run_successfully("directory"))


class WrittenOffRequestTest(ClusterTestCase):
    topology = Topology(
        [create_domain(name, 1, 1, 1000) for name in "abz"],
        [create_link("ab", "a", "b", "a", 100_000), create_link("bz", "b", "z", "b", 100_000)],
        [create_site("stadium", "a"), create_site("studio", "z"), create_site("gallery", "a")],
    )
    default_sites = ("stadium", "studio")

    def run_for_customer(self, expected_code: int, *arguments: str) -> str:
        result = self.cluster.run_command(*arguments, "--customer", "jelvane")
        self.assertEqual(result.returncode, expected_code, result.stdout)
        return result.stdout

    def tearDown(self) -> None:
        """The promises cannot be read from a carrier that stays dead."""

    def pause_transit_in_commit(self, request_id: str) -> bool:
        """Returns False, with every node running, if the answer of b has not reached the origin in time."""
        origin, transit, last = (self.cluster.list_nodes(name) for name in "abz")
        with pause_nodes(last):
            self.origin.call_once("PUT", request_id, self.create_body(), timeout_s=0.5)
            signal_nodes(origin, SIGSTOP)
        time.sleep(0.5)
        signal_nodes(transit, SIGSTOP)
        signal_nodes(origin, SIGCONT)
        time.sleep(0.5)
        if self.assert_call(200, "GET", request_id).get("uncertain"):
            return True
        signal_nodes(transit, SIGCONT)
        return False

    def write_off_request(self) -> str:
        request_id = next(filter(self.pause_transit_in_commit, (f"lost-{index}" for index in range(10))))
        signal_nodes(self.cluster.list_nodes("b"), SIGKILL)
        body = {"neighbour": "b", "reason": "insolvent"}
        for domain in (self.origin, self.domains["z"]):
            wait_until("b is written off", lambda: call_operator(domain, "POST", "write-offs", body).status == 200)
        return request_id

    def test_every_command_reports_the_write_off(self) -> None:
        self.assert_confirmed()
        request_id = self.write_off_request()
        start = format_time(self.start_s)
        feed = ("--source", "stadium", "--destination", "studio", "--gbps", "1", "--start", start, "--duration", "1h")
        for arguments in (
            ("get", request_id),
            ("reserve", request_id, *feed),
            ("release", request_id),
            ("release", request_id, "--dry-run"),
            ("extend", "extra", request_id, "--duration", "5m"),
        ):
            self.assertIn("written off: nothing of this request is booked", self.run_for_customer(1, *arguments))
        self.assertRegex(self.run_for_customer(0, "list"), f"{request_id} +written_off")
        statement = self.run_for_customer(2, "statement")
        self.assertRegex(statement, r"TOTAL,.*\n.*incomplete, because b did not answer")
        self.assertNotIn("may still change", statement)

        sheet_file = self.cluster.work_directory / "sheet.csv"
        sheet_file.write_text(f"id,source,destination,gbps,start,duration\n{request_id},stadium,gallery,1,{start},1h")
        self.assertIn("1 written_off", self.run_for_customer(1, "book", str(sheet_file)))
        self.assertIn("1 confirmed", self.run_for_customer(0, "book", str(sheet_file), "--sync", "--yes"))


def write_workbook(workbook_file, rows):
    """Writes the smallest workbook that has the text cells `rows`."""
    schemas = "http://schemas.openxmlformats.org"
    relationships = f"{schemas}/officeDocument/2006/relationships"
    namespaces = f'xmlns="{schemas}/spreadsheetml/2006/main" xmlns:r="{relationships}"'
    content_type = "application/vnd.openxmlformats-officedocument.spreadsheetml.sheet.main+xml"
    sheet_data = "".join(
        "<row>" + "".join(f'<c t="inlineStr"><is><t>{cell}</t></is></c>' for cell in row) + "</row>" for row in rows
    )
    with zipfile.ZipFile(workbook_file, "w") as archive:
        archive.writestr(
            "[Content_Types].xml",
            f'<Types><Override PartName="/xl/workbook.xml" ContentType="{content_type}"/></Types>',
        )
        archive.writestr(
            "xl/workbook.xml",
            f'<workbook {namespaces}><sheets><sheet name="Feeds" sheetId="1" r:id="s"/></sheets></workbook>',
        )
        archive.writestr(
            "xl/_rels/workbook.xml.rels",
            f'<Relationships><Relationship Id="s" Type="{relationships}/worksheet" Target="s.xml"/></Relationships>',
        )
        archive.writestr("xl/s.xml", f"<worksheet {namespaces}><sheetData>{sheet_data}</sheetData></worksheet>")
