package io.bwbroker.lab;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.targetOwner;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Clock;
import java.time.InstantSource;
import java.util.Date;
import java.util.List;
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
            .importPackages("io.bwbroker")
            .that(not(resideInAPackage("io.bwbroker.proto..")));

    /** Every package, lowest first. A package may import only earlier ones, so there is no cycle. */
    private static final List<String> LAYERS = List.of("""
            core.api core.model.names core.model.codec core.model.store core.model.calendar core.model.routing core.model.tariff
                core.model.ledger core.model.feed core.admission core.config core.state core.migration core.signalling
                core.origin.flow core.origin.traces core.origin.routing core.origin.feeds core.origin.requests core.origin.attempts core.origin.negotiation
                core.origin.releases core.origin.transactions core.origin.reroutes core.origin.calls core.origin.rebuild core.origin
                core.disruption core.witness core.recovery core.directory core.broker core.broker.warmup
            raft.storage raft.log raft.replica
            node.json node.config node.documents node.security node.network node.peer node.http.transport node.http
                node.http.listing node.reconcile node.backup node.routes.metrics node.routes node
            image
            client
            cli.support cli.support.text cli.support.nodes cli.support.session cli.booking cli.booking.schedule cli.booking.statement
                cli.console cli.gateway cli.carrier.reconcile cli.carrier cli
            lab.topology lab.load lab.cluster lab.audit lab.bench lab.chaos lab.demo lab
            """.strip().split("\\s+"));

    @Test
    void everyPackageIsALayer() {
        assertThat(PRODUCTION_CLASSES.stream().map(ArchitectureTest::getLayer).distinct())
                .containsExactlyInAnyOrderElementsOf(LAYERS);
    }

    @Test
    void packagesImportOnlyLowerLayers() {
        assertThat(PRODUCTION_CLASSES.stream()
                        .flatMap(origin -> origin.getDirectDependenciesFromSelf().stream())
                        .filter(dependency -> LAYERS.indexOf(getLayer(dependency.getTargetClass()))
                                > LAYERS.indexOf(getLayer(dependency.getOriginClass())))
                        .map(Dependency::getDescription))
                .isEmpty();
    }

    private static String getLayer(JavaClass type) {
        return type.getPackageName().replaceFirst("^io\\.bwbroker\\.", "");
    }

    /** Protobuf's streams declare {@link IOException} also when they work on an array. */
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
                        .and(not(belongToAnyOf(IOException.class, UncheckedIOException.class))))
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
    @CsvSource({
        "org.apache.kafka.., io.bwbroker.raft..",
        "org.rocksdb.., io.bwbroker.raft.storage..",
        "io.airlift.., io.bwbroker.raft.replica.."
    })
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
