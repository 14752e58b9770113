package io.bwbroker.cli;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.targetOwner;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.UncheckedIOException;
import java.time.Clock;
import java.time.InstantSource;
import java.util.Date;
import java.util.Timer;
import java.util.concurrent.ConcurrentMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the dependencies of all production classes. It is in this module because only this one sees them all. */
class ArchitectureTest {
    private static final String CORE = "io.bwbroker.core..";
    private static final JavaClasses PRODUCTION_CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.bwbroker.core", "io.bwbroker.node", "io.bwbroker.client", "io.bwbroker.cli");

    @Test
    void coreUsesNoIo() {
        noClasses()
                .that()
                .resideInAPackage(CORE)
                .should()
                .dependOnClassesThat(resideInAnyPackage(
                                "java.io..",
                                "java.net..",
                                "java.nio.file..",
                                "java.nio.channels..",
                                "java.util.logging..")
                        .and(not(belongToAnyOf(UncheckedIOException.class))))
                .check(PRODUCTION_CLASSES);
    }

    /** {@link ConcurrentMap} is the map view of a Guava cache, which starts no thread. */
    @Test
    void coreUsesNoThreads() {
        noClasses()
                .that()
                .resideInAPackage(CORE)
                .should()
                .dependOnClassesThat(resideInAPackage("java.util.concurrent..")
                        .and(not(belongToAnyOf(ConcurrentMap.class)))
                        .or(belongToAnyOf(Thread.class, Timer.class)))
                .check(PRODUCTION_CLASSES);
    }

    @Test
    void coreReadsNoClock() {
        noClasses()
                .that()
                .resideInAPackage(CORE)
                .should()
                .dependOnClassesThat(belongToAnyOf(Clock.class, InstantSource.class, Date.class))
                .orShould()
                .accessTargetWhere(target(nameMatching("now|nanoTime|currentTimeMillis"))
                        .and(targetOwner(resideInAPackage("java.."))))
                .check(PRODUCTION_CLASSES);
    }

    @ParameterizedTest
    @CsvSource({"org.apache.kafka.., io.bwbroker.node.replication..", "org.rocksdb.., io.bwbroker.node.storage.."})
    void libraryIsConfinedToOnePackage(String libraryPackage, String ownerPackage) {
        noClasses()
                .that()
                .resideOutsideOfPackage(ownerPackage)
                .should()
                .dependOnClassesThat()
                .resideInAPackage(libraryPackage)
                .check(PRODUCTION_CLASSES);
    }
}
