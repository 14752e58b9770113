"""Clients that OpenAPI Generator creates, with its default settings, from the document that a node serves."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from acceptance.case import ClusterTestCase
from acceptance.cluster import LAUNCHER
from acceptance.times import format_time
from acceptance.topology import Topology, create_domain, create_link, create_site

GENERATOR_VERSION = "7.27.0"
DEPENDENCY_PLUGIN = "org.apache.maven.plugins:maven-dependency-plugin:3.11.0"
REPOSITORY = LAUNCHER.parent
EXAMPLES = REPOSITORY / "examples" / "generated-clients"
PYTHON_PACKAGES = ("pydantic>=2.11", "urllib3>=2.1", "python-dateutil", "typing-extensions")
PYTHON_CHECK = "import dateutil, pydantic, urllib3; assert pydantic.VERSION >= '2' and urllib3.__version__ >= '2'"


def remove_fields(document, names):
    for name in names:
        document, count = re.subn(rf"(?m)^ {{8}}{name}:.*\n(?: {{10}}.*\n)*|, {name}(?=[],])", "", document)
        assert count, f"the document has no field with name={name}"
    return document


def run_program(*arguments, environment=None):
    """Returns the standard output of a program, which runs with the JDK that the launcher selects."""
    script = 'source packaging/find-java.sh && export_java_home javac && PATH=$JAVA_HOME/bin:$PATH exec "$@"'
    command = ["bash", "-c", script, "bash", *map(str, arguments)]
    result = subprocess.run(command, cwd=REPOSITORY, env=environment, capture_output=True, text=True, timeout=900)
    assert result.returncode == 0, f"{arguments} failed:\n{result.stdout[-3000:]}{result.stderr[-3000:]}"
    return result.stdout


def prepare_python(directory):
    """Returns an interpreter that has PYTHON_PACKAGES. If this one lacks them, they are installed in `directory`."""
    if subprocess.run([sys.executable, "-c", PYTHON_CHECK], capture_output=True).returncode == 0:
        return Path(sys.executable)
    if shutil.which("micromamba"):
        run_program("micromamba", "create", "-y", "-p", directory, "-c", "conda-forge", "python", *PYTHON_PACKAGES)
    else:
        run_program(sys.executable, "-m", "venv", directory)
        run_program(directory / "bin/pip", "install", *PYTHON_PACKAGES)
    return directory / "bin/python"


class GeneratedClientTest(ClusterTestCase):
    topology = Topology(
        [create_domain("a", 3, 11, 1000), create_domain("b", 1, 13, 1000)],
        [create_link("ab", "a", "b", "a", 10_000)],
        [create_site("stadium", "a"), create_site("studio", "b")],
    )
    default_sites = ("stadium", "studio")
    removed_fields: tuple[str, ...] = ()

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        directory = cls.cluster.work_directory
        artifact = f"org.openapitools:openapi-generator-cli:{GENERATOR_VERSION}"
        goal = f"{DEPENDENCY_PLUGIN}:copy"
        run_program("mvn", "-B", "-q", "-N", goal, f"-Dartifact={artifact}", f"-DoutputDirectory={directory}")
        cls.generator_jar = directory / f"openapi-generator-cli-{GENERATOR_VERSION}.jar"
        cls.document_file = directory / "openapi.yaml"
        document = cls.cluster.domains["a"].send_once("GET", "/v1/openapi.yaml", None).text
        cls.document_file.write_text(remove_fields(document, cls.removed_fields))

    def generate_client(self, language):
        directory = self.cluster.work_directory / language
        run_program(
            "java", "-jar", self.generator_jar, "generate", "-i", self.document_file, "-g", language, "-o", directory
        )
        return directory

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
