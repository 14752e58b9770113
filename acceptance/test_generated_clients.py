"""Clients that OpenAPI Generator creates, with its default settings, from the document that a node serves."""

import os
import re

from acceptance.case import ClusterTestCase
from acceptance.programs import DEPENDENCY_PLUGIN, REPOSITORY, generate_client, prepare_python, run_program
from acceptance.times import format_time
from acceptance.topology import Topology, create_domain, create_link, create_site

EXAMPLES = REPOSITORY / "examples" / "generated-clients"


def remove_fields(document, names):
    for name in names:
        document, count = re.subn(rf"(?m)^ {{8}}{name}:.*\n(?: {{10}}.*\n)*|, {name}(?=[],])", "", document)
        assert count, f"the document has no field with name={name}"
    return document


class GeneratedClientTest(ClusterTestCase):
    topology = Topology(
        [create_domain("a", 3, 11, 1000), create_domain("b", 1, 13, 1000)],
        [create_link("ab", "a", "b", "a", 10_000)],
        [create_site("stadium", "a"), create_site("studio", "b")],
    )
    default_sites = ("stadium", "studio")
    removed_fields: tuple[str, ...] = ()

    def generate_client(self, language):
        document = remove_fields(self.origin.send_once("GET", "/v1/openapi.yaml", None).text, self.removed_fields)
        return generate_client(document, language, self.cluster.work_directory / language)

    def assert_example_books_and_lists(self, prefix, *command, **variables):
        environment = os.environ | variables
        environment |= {
            "NODE_URL": self.cluster.list_followers("a")[0].url,
            "CA_FILE": self.origin.ca_file,
            "TOKEN": self.token,
            "OPERATOR_TOKEN": self.origin.operator_token,
        }
        start = format_time(self.start_s)
        lines = run_program(*command, prefix, "stadium", "studio", start, environment=environment).splitlines()

        charges = self.origin.read_listing("charges")
        self.assertEqual(sum(f"/{prefix}-" in charge["reservation_id"] for charge in charges), 3)
        expected_lines = [
            f"reservation {prefix}-extra released",
            f"reservation {prefix}-main scheduled",
            f"reservation {prefix}-tactical scheduled",
            *(f"charge {charge['reservation_id']} {charge['amount_micros']}" for charge in charges),
            "holds 0",
        ]
        self.assertEqual(lines, expected_lines)

    def test_java_client(self):
        directory = self.generate_client("java")
        class_path_file = directory / "class-path"
        goal = f"{DEPENDENCY_PLUGIN}:build-classpath"
        options = ("-DincludeScope=compile", f"-Dmdep.outputFile={class_path_file}")
        run_program("mvn", "-B", "-q", "-f", directory / "pom.xml", goal, *options)
        classes = directory / "classes"
        class_path = f"{classes}:{class_path_file.read_text()}"
        run_program("javac", "-cp", class_path, "-d", classes, *directory.glob("src/main/**/*.java"))
        self.assert_example_books_and_lists("java", "java", "-cp", class_path, EXAMPLES / "BookAndList.java")

    def test_python_client(self):
        directory = self.generate_client("python")
        python = prepare_python(directory / "environment")
        self.assert_example_books_and_lists("python", python, EXAMPLES / "book_and_list.py", PYTHONPATH=str(directory))


class EarlierDocumentClientTest(GeneratedClientTest):
    """The clients are generated without a field of reservations and of charges, as if a later release had added it."""

    removed_fields = ("created_at", "billing_time")
