"""Runs the programs with which tests use the product as its users would."""

import shutil
import subprocess
import sys
from pathlib import Path

from acceptance.cluster import LAUNCHER

GENERATOR_ARTIFACT = "org.openapitools:openapi-generator-cli:7.27.0"
DEPENDENCY_PLUGIN = "org.apache.maven.plugins:maven-dependency-plugin:3.11.0"
REPOSITORY = LAUNCHER.parent
PYTHON_PACKAGES = ("pydantic>=2.11", "urllib3>=2.1", "python-dateutil", "typing-extensions")
PYTHON_CHECK = "import dateutil, pydantic, urllib3; assert pydantic.VERSION >= '2' and urllib3.__version__ >= '2'"


def run_program(*arguments: object, environment: dict[str, str] | None = None) -> str:
    """Returns the standard output of a program, which runs with the JDK that the launcher selects."""
    script = 'source packaging/find-java.sh && export_java_home javac && PATH=$JAVA_HOME/bin:$PATH exec "$@"'
    command = ["bash", "-c", script, "bash", *map(str, arguments)]
    result = subprocess.run(command, cwd=REPOSITORY, env=environment, capture_output=True, text=True, timeout=900)
    assert result.returncode == 0, f"{arguments} failed:\n{result.stdout[-3000:]}{result.stderr[-3000:]}"
    return result.stdout


def prepare_python(directory: Path) -> Path:
    """Returns an interpreter that has PYTHON_PACKAGES. If this one lacks them, they are installed in `directory`."""
    if subprocess.run([sys.executable, "-c", PYTHON_CHECK], capture_output=True).returncode == 0:
        return Path(sys.executable)
    if shutil.which("micromamba"):
        run_program("micromamba", "create", "-y", "-p", directory, "-c", "conda-forge", "python", *PYTHON_PACKAGES)
    else:
        run_program(sys.executable, "-m", "venv", directory)
        run_program(directory / "bin/pip", "install", *PYTHON_PACKAGES)
    return directory / "bin/python"


def download_jar(artifact: str, directory: Path) -> Path:
    """`artifact` is GROUP:NAME:VERSION."""
    goal = f"{DEPENDENCY_PLUGIN}:copy"
    run_program("mvn", "-B", "-q", "-N", goal, f"-Dartifact={artifact}", f"-DoutputDirectory={directory}")
    _, name, version = artifact.split(":")
    return directory / f"{name}-{version}.jar"


def generate_client(document: str, language: str, directory: Path) -> Path:
    """Runs OpenAPI Generator with its default settings, and returns `directory`."""
    jar = download_jar(GENERATOR_ARTIFACT, directory.parent)
    document_file = directory.with_suffix(".yaml")
    document_file.write_text(document)
    run_program("java", "-jar", jar, "generate", "-i", document_file, "-g", language, "-o", directory)
    return directory
