"""The stages of CI, and their jobs. journal/decisions/ci.md has the measurements behind the core counts."""

import os
import subprocess
import sys
from collections.abc import Callable, Iterator
from fnmatch import fnmatchcase
from pathlib import Path
from xml.etree import ElementTree

from scheduler import BACKGROUND, DIRECTORY_PLACEHOLDER, SKIPPED_EXIT_CODE, Job

CORE_COUNT = len(os.sched_getaffinity(0))
JAVA = f"{os.environ['JAVA_HOME']}/bin/java"
MAVEN = ["mvn", "-B", "--no-transfer-progress"]
CHAOS_CLASS = "io.bwbroker.lab.chaos.ChaosIT"
PREVIOUS_RELEASE = "4c695a28"
# By module. The nodes of an earlier release's stored data have fixed addresses.
ADDRESS_LOCKS = {
    "test_upgrade": "release-data",
    "test_feed_upgrade": "release-data",
    "test_stopped_upgrade": "release-data",
    "test_diamond_upgrade": "diamond-data",
    "test_moved_extension_upgrade": "moved-data",
}
RELEASES_DIRECTORY = Path("lab/target/releases").resolve()
ON_IMAGE = {"BWBROKER_NODE_RUNTIME": "image"}
# The cores of a job that depends on timeouts. The first pattern that matches its name applies.
CORE_COUNTS = {
    # These restart all nodes as JVMs.
    "chaos/charge-drift": 16,
    "chaos/other": 16,
    "chaos/*": 8,
    # These saturate their cores with a closed-loop workload or a flood.
    "power-loss/*.test_promises_hold": 8,
    "power-loss/*": 4,
    "upgrade/*": 4,
    "training": 8,
    "*acceptance/*Fault*": 4,
    "*acceptance/test_event_followers.*": 4,
    "*acceptance/test_floods.*": 4,
    "*acceptance/test_large_listings.*": 4,
    # `bwbroker node` has I/O threads only from 4 cores on.
    "acceptance/test_commands.*": 4,
    "integration/ClusterCommandIT": 4,
    # These have 18 JVMs, or a browser.
    "integration/BenchIT": 4,
    "integration/CarrierIT": 4,
    "integration/Console*IT": 4,
    "integration/DistributionIT": 4,
    "integration/DocumentationIT": 4,
    # These run one at a time, so their sum could outlast the queue.
    "*acceptance/test_*upgrade.*": 4,
    # These use less than one core.
    "integration/FeedCommandsIT": 2,
    "integration/Sync*": 2,
    "unit/client": 2,
    "unit/*": 4,
    "image-acceptance/*": 2,
    "*": 3,
}


def find_core_count(name: str) -> int:
    return next(count for pattern, count in CORE_COUNTS.items() if fnmatchcase(name, pattern))


def is_background(job: Job) -> bool:
    return job.core_count == BACKGROUND


def read_lines(command: list[str]) -> list[str]:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()


def read_jvm_flags(pom_file: str, property_name: str) -> list[str]:
    namespaces = {"": "http://maven.apache.org/POM/4.0.0"}
    return ElementTree.parse(pom_file).findtext(f"properties/{property_name}", "", namespaces).split()


def read_class_path(module: str) -> str:
    target = Path(module, "target").resolve()
    return f"{target}/test-classes:{target}/classes:{(target / 'test-class-path').read_text()}"


def create_junit_command(module: str, selectors: list[str], jvm_flags: list[str]) -> list[str]:
    """Runs JUnit without Maven, of which only one instance can work in a tree. It must run in `module`."""
    return [
        *(JAVA, "-ea", *read_jvm_flags("pom.xml", "test.jvmFlags"), *jvm_flags),
        *(f"-Djava.io.tmpdir={DIRECTORY_PLACEHOLDER}", "-Djunit.jupiter.tempdir.cleanup.mode.default=on_success"),
        *("-cp", read_class_path(module), "org.junit.platform.console.ConsoleLauncher", "execute", *selectors),
        *("--fail-if-no-tests", "--disable-banner", "--disable-ansi-colors", "--details=summary"),
        f"--reports-dir={DIRECTORY_PLACEHOLDER}/reports",
    ]


def create_lab_command(*selectors: str) -> list[str]:
    target = Path("lab/target").resolve()
    (archive,) = target.glob("bwbroker-*.tar.gz")
    properties = [f"-Dbwbroker.home={target}/dist", f"-Dbwbroker.archive={archive}"]
    # These tests mostly wait for other processes, so the optimizing compiler does not pay off.
    return create_junit_command("lab", [*selectors, "--include-classname=.*"], [*properties, "-XX:TieredStopAtLevel=1"])


def list_lint_jobs() -> Iterator[Job]:
    yield Job("lint/scripts", ["scripts/lint"])
    yield Job(
        "lint/java",
        [".ci/run-in-copy", *MAVEN, "--fail-at-end", "-T", "2", "-Plint", "spotless:check", "test-compile"],
    )


def list_quick_jobs() -> Iterator[Job]:
    yield Job("quick", [".ci/run-in-copy", "scripts/test-quick", "--no-transfer-progress"])


def list_model_jobs() -> Iterator[Job]:
    yield Job("model", ["scripts/check-model"])


def list_image_jobs() -> Iterator[Job]:
    yield Job("image", ["./bwbroker", "cluster", "compile"])


def list_training_jobs() -> Iterator[Job]:
    yield Job("training", ["./bwbroker", "cluster", "train"], find_core_count("training"))


def list_simulation_jobs() -> Iterator[Job]:
    """One job for each package, and one for the classes outside them."""
    prefix = "io.bwbroker.simulation"
    root = Path("simulation/src/test/java", *prefix.split("."))
    packages = sorted({file.relative_to(root).parts[0] for file in root.glob("*/**/*Test.java")})
    selectors = {package: [f"--select-package={prefix}.{package}"] for package in packages}
    if classes := [f"--select-class={prefix}.{file.stem}" for file in root.glob("*Test.java")]:
        selectors["other"] = classes
    for part, part_selectors in selectors.items():
        # Only the package random has long runs, for which more threads pay off.
        thread_count = min(CORE_COUNT, 16 if part == "random" else 4)
        flags = read_jvm_flags("simulation/pom.xml", "simulation.jvmFlags")
        flags += ["-XX:ParallelGCThreads=4", "-XX:InitialRAMPercentage=4"]
        flags.append(f"-Djunit.jupiter.execution.parallel.config.fixed.parallelism={thread_count}")
        yield Job(
            f"simulation/{part}",
            create_junit_command("simulation", part_selectors, flags),
            working_directory="simulation",
            # Many jobs wait for the image.
            starts_after=lambda other: other.name == "image",
        )


def list_mutation_jobs() -> Iterator[Job]:
    command = ["scripts/check-mutations", "--class-path", read_class_path("simulation")]
    yield Job("mutations", command, starts_after=lambda other: other.name == "image")


def list_unit_jobs() -> Iterator[Job]:
    for module in sorted({file.parts[0] for file in Path().glob("*/src/test/java/**/*Test.java")} - {"simulation"}):
        name = f"unit/{module}"
        command = create_junit_command(module, ["--scan-class-path=target/test-classes"], [])
        # TestDomain.findFreePort closes a port before its test binds it, so no other test may take one meanwhile.
        yield Job(name, command, find_core_count(name), working_directory=module, lock="ephemeral ports")


def list_integration_jobs() -> Iterator[Job]:
    root = Path("lab/src/test/java")
    for file in sorted(root.rglob("*IT.java")):
        name, class_name = f"integration/{file.stem}", ".".join(file.relative_to(root).with_suffix("").parts)
        if class_name != CHAOS_CLASS:
            command = create_lab_command(f"--select-class={class_name}")
            yield Job(name, command, find_core_count(name), working_directory="lab", prerequisites=("training",))


def list_acceptance_jobs(
    stage: str, *modules: str, environment: dict[str, str] | None = None, prerequisites: tuple[str, ...] = ()
) -> Iterator[Job]:
    """One job for each cluster."""
    for test_name in read_lines(["scripts/check-acceptance", "--list", *modules]):
        name = f"{stage}/{test_name.removeprefix('acceptance.')}"
        yield Job(
            name,
            ["scripts/check-acceptance", "--fail-on-skip", test_name],
            find_core_count(name),
            environment or {},
            prerequisites=("training", *prerequisites),
            lock=ADDRESS_LOCKS.get(test_name.split(".")[1]),
        )


def list_release_jobs() -> Iterator[Job]:
    """The earlier release comes from the git history, which an exported or shallow checkout lacks."""
    if subprocess.run(["git", "cat-file", "-e", f"{PREVIOUS_RELEASE}^{{commit}}"], capture_output=True).returncode == 0:
        environment = {"RELEASES_DIRECTORY": str(RELEASES_DIRECTORY)}
        yield Job("releases", ["scripts/check-upgrade", "--build-only"], environment=environment)
    else:
        yield create_skipped_job("releases", f"the git history lacks the commit {PREVIOUS_RELEASE}")


def list_upgrade_jobs() -> Iterator[Job]:
    environment = {"OLD_LAUNCHER": str(RELEASES_DIRECTORY / PREVIOUS_RELEASE / "bwbroker")}
    return list_acceptance_jobs(
        "upgrade", "acceptance.rolling_upgrade", environment=environment, prerequisites=("releases",)
    )


def list_chaos_jobs() -> Iterator[Job]:
    """The scenarios bound the time of a recovery under load, so they wait until the background jobs have ended."""
    method = f"{CHAOS_CLASS}#keepsPromises"
    selectors = {
        scenario: [f"--select-iteration=method:{method}(java.lang.String)[{index}]"]
        for index, scenario in enumerate(read_lines([JAVA, "-cp", read_class_path("lab"), CHAOS_CLASS]))
    }
    selectors["other"] = [f"--select-class={CHAOS_CLASS}", f"--exclude-methodname={method}", "--exclude-tag=full-scale"]
    for part, part_selectors in selectors.items():
        name = f"chaos/{part}"
        command = create_lab_command(*part_selectors)
        yield Job(name, command, find_core_count(name), ON_IMAGE, "lab", ("image",), starts_after=is_background)


def list_full_scale_jobs() -> Iterator[Job]:
    command = create_lab_command(f"--select-class={CHAOS_CLASS}", "--include-tag=full-scale")
    yield Job("full-scale", command, CORE_COUNT, ON_IMAGE, "lab", ("image",), starts_after=lambda _: True)


def create_skipped_job(name: str, reason: str) -> Job:
    return Job(name, [sys.executable, "-c", f"print({reason!r}); exit({SKIPPED_EXIT_CODE})"])


def create_build_job(is_incremental: bool) -> Job:
    return Job("build", [".ci/build", *["--incremental"] * is_incremental], CORE_COUNT)


Stages = dict[str, Callable[[], Iterator[Job]]]

SOURCE_STAGES: Stages = {"lint": list_lint_jobs, "model": list_model_jobs}
# Their jobs can be listed and run only after the stage build.
BUILT_STAGES: Stages = {
    "quick": list_quick_jobs,
    "unit": list_unit_jobs,
    "training": list_training_jobs,
    "simulation": list_simulation_jobs,
    "mutations": list_mutation_jobs,
    "integration": list_integration_jobs,
    "acceptance": lambda: list_acceptance_jobs("acceptance"),
    "power-loss": lambda: list_acceptance_jobs("power-loss", "acceptance.power_loss"),
    "image": list_image_jobs,
    "image-acceptance": lambda: list_acceptance_jobs(
        "image-acceptance", environment=ON_IMAGE, prerequisites=("image",)
    ),
    "releases": list_release_jobs,
    "upgrade": list_upgrade_jobs,
    "chaos": list_chaos_jobs,
    "full-scale": list_full_scale_jobs,
}
