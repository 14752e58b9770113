"""The stages of CI, and their jobs. journal/decisions/ci.md and ci-processor-time.md have the measurements."""

import os
import subprocess
import sys
from collections.abc import Callable, Iterator
from fnmatch import fnmatchcase
from pathlib import Path
from xml.etree import ElementTree

from scheduler import BACKGROUND, DIRECTORY_PLACEHOLDER, SKIPPED_EXIT_CODE, Cores, Job

CORE_COUNT = len(os.sched_getaffinity(0))
JAVA = f"{os.environ['JAVA_HOME']}/bin/java"
MAVEN = ["mvn", "-B", "--no-transfer-progress"]
CHAOS_CLASS = "io.bwbroker.lab.chaos.ChaosIT"
# These restart all nodes as JVMs before their load begins, so on the image they would repeat the stage chaos.
JVM_ONLY_CHAOS_JOBS = ("charge-drift", "last-capacity-delayed", "other")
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
# A job shares its cores only if its average use fits its share.
CORES_BY_PATTERN = {
    # With fewer than 8 cores, `chaos` would lower its rate. The first three restart many JVMs under load.
    "chaos/charge-drift": Cores(12),
    "chaos/kill-all": Cores(12),
    "chaos/other": Cores(16),
    "chaos/*": Cores(12, jobs_per_core=2),
    "image-chaos/*": Cores(8, jobs_per_core=2),
    "training": Cores(8),
    # These saturate their cores with a closed-loop workload or a flood.
    "power-loss/*.test_promises_hold": Cores(8),
    "power-loss/*": Cores(4),
    "upgrade/*": Cores(4),
    "acceptance/*Fault*": Cores(4),
    "*acceptance/test_event_followers.*": Cores(4),
    "*acceptance/test_floods.*": Cores(4),
    "integration/BenchIT": Cores(4),
    "image-acceptance/*Fault*": Cores(4, jobs_per_core=2),
    "*acceptance/test_large_listings.*": Cores(4, jobs_per_core=2),
    # A node has I/O threads only from 4 cores on.
    "acceptance/test_commands.*": Cores(4, jobs_per_core=2),
    "integration/ClusterCommandIT": Cores(4, jobs_per_core=2),
    "unit/*": Cores(4, jobs_per_core=2),
    # These have 18 JVMs, or a browser.
    "integration/CarrierIT": Cores(4, jobs_per_core=2),
    "integration/Console*IT": Cores(4, jobs_per_core=2),
    "integration/DistributionIT": Cores(4, jobs_per_core=2),
    "integration/DocumentationIT": Cores(4, jobs_per_core=2),
    # These run one at a time, so their sum could outlast the queue.
    "acceptance/test_*upgrade.*": Cores(4, jobs_per_core=2),
    "image-acceptance/*": Cores(2, jobs_per_core=2),
    "*": Cores(3, jobs_per_core=2),
}


def find_cores(name: str) -> Cores:
    return next(cores for pattern, cores in CORES_BY_PATTERN.items() if fnmatchcase(name, pattern))


def is_background(job: Job) -> bool:
    return job.cores == BACKGROUND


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
    yield Job("training", ["./bwbroker", "cluster", "train"], find_cores("training"))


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
        thread_count = min(CORE_COUNT, 24 if part == "random" else 4)
        flags = read_jvm_flags("simulation/pom.xml", "simulation.jvmFlags")
        flags += ["-XX:ParallelGCThreads=4", "-XX:InitialRAMPercentage=4"]
        flags.append(f"-Djunit.jupiter.execution.parallel.config.fixed.parallelism={thread_count}")
        command = create_junit_command("simulation", part_selectors, flags)
        yield Job(f"simulation/{part}", command, working_directory="simulation")


def list_mutation_jobs() -> Iterator[Job]:
    command = ["scripts/check-mutations", "--class-path", read_class_path("simulation")]
    yield Job("mutations", command, starts_after=lambda other: other.name == "image")


def list_unit_jobs() -> Iterator[Job]:
    for module in sorted({file.parts[0] for file in Path().glob("*/src/test/java/**/*Test.java")} - {"simulation"}):
        name = f"unit/{module}"
        command = create_junit_command(module, ["--scan-class-path=target/test-classes"], [])
        # TestDomain.findFreePort closes a port before its test binds it, so no other test may take one meanwhile.
        yield Job(name, command, find_cores(name), working_directory=module, lock="ephemeral ports")


def list_integration_jobs() -> Iterator[Job]:
    root = Path("lab/src/test/java")
    for file in sorted(root.rglob("*IT.java")):
        name, class_name = f"integration/{file.stem}", ".".join(file.relative_to(root).with_suffix("").parts)
        if class_name != CHAOS_CLASS:
            command = create_lab_command(f"--select-class={class_name}")
            yield Job(name, command, find_cores(name), working_directory="lab", prerequisites=("training",))


def list_acceptance_jobs(
    stage: str, *modules: str, environment: dict[str, str] | None = None, prerequisites: tuple[str, ...] = ()
) -> Iterator[Job]:
    """One job for each cluster."""
    for test_name in read_lines(["scripts/check-acceptance", "--list", *modules]):
        name = f"{stage}/{test_name.removeprefix('acceptance.')}"
        yield Job(
            name,
            ["scripts/check-acceptance", "--fail-on-skip", test_name],
            find_cores(name),
            environment or {},
            prerequisites=("training", *prerequisites),
            lock=ADDRESS_LOCKS.get(test_name.split(".")[1]),
        )


def list_image_acceptance_jobs() -> Iterator[Job]:
    """These would repeat the stage acceptance: the gateway is a JVM, and the tests of stored data need JVM nodes."""
    jobs = list_acceptance_jobs("image-acceptance", environment=ON_IMAGE, prerequisites=("image",))
    return (job for job in jobs if job.lock not in ADDRESS_LOCKS.values() and "/test_gateway." not in job.name)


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


def list_chaos_jobs(stage: str, environment: dict[str, str], prerequisites: tuple[str, ...]) -> Iterator[Job]:
    """The scenarios bound the time of a recovery under load, so they wait until the background jobs have ended."""
    method = f"{CHAOS_CLASS}#keepsPromises"
    selectors = {
        scenario: [f"--select-iteration=method:{method}(java.lang.String)[{index}]"]
        for index, scenario in enumerate(read_lines([JAVA, "-cp", read_class_path("lab"), CHAOS_CLASS]))
    }
    race_method = f"{CHAOS_CLASS}#refusesNoRequestThatFits"
    selectors["last-capacity"] = [f"--select-method={race_method}"]
    selectors["other"] = [f"--select-class={CHAOS_CLASS}", "--exclude-tag=full-scale"]
    selectors["other"] += [f"--exclude-methodname={name}" for name in (method, race_method)]
    for part, part_selectors in selectors.items():
        name = f"{stage}/{part}"
        command = create_lab_command(*part_selectors)
        yield Job(name, command, find_cores(name), environment, "lab", prerequisites, starts_after=is_background)


def list_image_chaos_jobs() -> Iterator[Job]:
    jobs = list_chaos_jobs("image-chaos", ON_IMAGE, ("training", "image"))
    return (job for job in jobs if job.name.partition("/")[2] not in JVM_ONLY_CHAOS_JOBS)


def list_full_scale_jobs() -> Iterator[Job]:
    command = create_lab_command(f"--select-class={CHAOS_CLASS}", "--include-tag=full-scale")
    yield Job("full-scale", command, Cores(CORE_COUNT), ON_IMAGE, "lab", ("image",), starts_after=lambda _: True)


def create_skipped_job(name: str, reason: str) -> Job:
    return Job(name, [sys.executable, "-c", f"print({reason!r}); exit({SKIPPED_EXIT_CODE})"])


def create_build_job(is_incremental: bool) -> Job:
    return Job("build", [".ci/build", *["--incremental"] * is_incremental], Cores(CORE_COUNT))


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
    "image-acceptance": list_image_acceptance_jobs,
    "releases": list_release_jobs,
    "upgrade": list_upgrade_jobs,
    "chaos": lambda: list_chaos_jobs("chaos", {}, ("training",)),
    "image-chaos": list_image_chaos_jobs,
    "full-scale": list_full_scale_jobs,
}
