package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.CaCertificates;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.DescriptorRow.Trust;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.Link;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.Conditions;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Descriptors reach every domain without an import, and only a new border needs one. */
class DescriptorSpreadTest {
    private static final long CAPACITY_MBPS = 1_000_000;

    @Test
    void newSiteIsBookableFromAllOf600Domains() {
        FederationSpec spec = createRandomFederation(new Random(1), 600, 1, 4_000);
        DirectoryScenario scenario = new DirectoryScenario(0, spec, Conditions.createFaultless(30_000, 10_000));
        long startMs = scenario.federation.getScheduler().getTimeMs();

        scenario.addSite("d599", "venue");
        scenario.runUntil(() -> scenario.writtenRows.size() == 601);
        scenario.assertBookable(spec.listDomainIds(), "venue");

        assertThat(scenario.federation.getScheduler().getTimeMs() - startMs)
                .isLessThan(DirectoryScenario.SPREAD_TIMEOUT_MS);
        List<String> expectedRows = new ArrayList<>(List.of("d599:"));
        spec.listDomainIds().forEach(id -> expectedRows.add(id + ":d599"));
        assertThat(scenario.writtenRows).containsExactlyInAnyOrderElementsOf(expectedRows);
    }

    /** Only d0 and the newcomer run. The descriptors together exceed a log entry. */
    @Test
    void directoryHolds10000Domains() {
        FederationSpec spec = new FederationSpec().addDomain("d0", 1);
        for (int i = 1; i < 10_000; i++) {
            spec.addDomain("d" + i, 7);
            for (int j = 0; j < 10; j++) {
                spec.addLink("l".repeat(55) + i + "-" + j, "d" + i, "d" + i / 4, CAPACITY_MBPS);
            }
        }
        Set<String> impersonatedIds = Set.copyOf(spec.listDomainIds().subList(1, 10_000));
        spec.addNewcomer("new", 1).addLink("uplink", "new", "d0", CAPACITY_MBPS);
        DirectoryScenario scenario =
                new DirectoryScenario(0, spec, Conditions.createFaultless(1_000, 2_000), impersonatedIds);
        assertThat(scenario.getDirectory("d0").getSerializedSize()).isGreaterThan(LeaderLog.MAX_ENTRY_BYTES);
        joinFederation(scenario, "new", "d0");
        scenario.runForMs(90_000);
        assertThat(scenario.listKnownDomains("new")).hasSize(10_001);

        scenario.writtenRows.clear();
        scenario.addSite("d0", "venue");
        scenario.runForMs(5_000);
        assertThat(scenario.writtenRows).containsExactly("d0:", "d0:d0", "new:d0");

        Directory expected = scenario.getDirectory("new");
        scenario.stop("new");
        scenario.start("new");
        assertThat(scenario.getDirectory("new").equals(expected)).isTrue();
    }

    @Test
    void idleFederationExchangesOnlyOneDigestPerSession() {
        DirectoryScenario scenario = startChain(4);
        assertThat(scenario.directoryMessages).hasSize(3 * 2 * 2);
        scenario.addSite("d3", "venue");
        scenario.runForMs(1_000);
        scenario.directoryMessages.clear();
        scenario.writtenRows.clear();

        scenario.runForMs(600_000);
        assertThat(scenario.directoryMessages).isEmpty();

        scenario.replaceLeader("d3");
        scenario.runForMs(60_000);
        assertThat(scenario.directoryMessages).hasSize(2 * 2);
        assertThat(scenario.writtenRows).isEmpty();
    }

    @Test
    void carrierThatWasDownCatchesUpAcrossTwoNewAuthorities() {
        DirectoryScenario scenario = startChain(4);
        scenario.stop("d1");
        for (List<String> authorities : List.of(
                List.of("ca-d3", "ca-d3/2"),
                List.of("ca-d3/2"),
                List.of("ca-d3/2", "ca-d3/2/3"),
                List.of("ca-d3/2/3"))) {
            scenario.changeConfig(
                    "d3",
                    ConfigChange.newBuilder()
                            .setSetCaCertificates(CaCertificates.newBuilder().addAllCertificates(authorities)));
            scenario.runForMs(500);
        }
        scenario.addSite("d3", "venue");
        scenario.addSite("d0", "stadium");

        scenario.start("d1");
        scenario.runForMs(2_000);

        assertThat(scenario.getDescriptor("d0", "d3").getCaCertificatesList()).containsExactly("ca-d3/2/3");
        scenario.assertBookable(List.of("d0", "d1", "d2"), "venue");
        scenario.assertBookable(List.of("d3"), "stadium");
    }

    @Test
    void newcomerImportsOnlyItsNeighbour() {
        FederationSpec spec = createRandomFederation(new Random(1), 300, 1, 299)
                .addNewcomer("new", 3)
                .addLink("uplink", "new", "d2", CAPACITY_MBPS);
        DirectoryScenario scenario = new DirectoryScenario(spec);
        joinFederation(scenario, "new", "d2");

        assertThat(scenario.listKnownDomains("new")).containsExactlyInAnyOrderElementsOf(spec.listDomainIds());
        assertThat(scenario.getRow("d0", "new").getTrust()).isEqualTo(Trust.LEARNED);
        scenario.assertBookable(List.of("d0", "d9"), FederationSpec.getDestination("new"));
        scenario.assertBookable(List.of("new"), FederationSpec.getDestination("d9"));
    }

    @Test
    void newBorderNeedsBothOperators() {
        DirectoryScenario scenario = startChain(4);
        scenario.addLink("shortcut", "d3", "d1");
        scenario.addLink("parallel", "d3", "d2");
        scenario.runForMs(1_000);

        assertThat(scenario.listNeighbours("d1")).containsExactly("d0", "d2");
        for (String holderId : List.of("d0", "d1", "d2")) {
            assertThat(listLinks(scenario, holderId, "d3")).containsExactly("l2", "parallel");
        }

        scenario.importDescriptor("d1", "d3");
        scenario.runForMs(1_000);
        assertThat(scenario.listNeighbours("d1")).containsExactly("d0", "d2", "d3");
        assertThat(listLinks(scenario, "d0", "d3")).containsExactly("l2", "shortcut", "parallel");
    }

    @Test
    void ownLinkDoesNotMakeALearnedDomainANeighbour() {
        DirectoryScenario scenario = new DirectoryScenario(FederationSpec.createChain(3, 1, CAPACITY_MBPS)
                .addNewcomer("new", 1)
                .addLink("uplink", "new", "d2", CAPACITY_MBPS));
        joinFederation(scenario, "new", "d2");

        scenario.addLink("direct", "d0", "new");
        scenario.runForMs(1_000);
        assertThat(scenario.listNeighbours("d0")).containsExactly("d1");
        assertThat(scenario.listNeighbours("new")).containsExactly("d2");
        scenario.assertBookable(List.of("d0"), FederationSpec.getDestination("new"));

        scenario.importDescriptor("d0", "new");
        scenario.importDescriptor("new", "d0");
        assertThat(scenario.listNeighbours("d0")).containsExactly("d1", "new");
        assertThat(scenario.listNeighbours("new")).containsExactly("d0", "d2");
    }

    @Test
    void removedLinkClosesTheBorderAndKeepsTheSession() {
        DirectoryScenario scenario = startChain(3);
        scenario.changeConfig("d2", ConfigChange.newBuilder().setRemoveLink("l1"));
        scenario.runForMs(1_000);

        assertThat(scenario.listNeighbours("d1")).containsExactly("d0");
        assertThat(scenario.writtenRows).contains("d1:");
        assertThat(listLinks(scenario, "d0", "d2")).isEmpty();
    }

    @Test
    void removedCarrierIsNotLearnedAgain() {
        DirectoryScenario scenario = startChain(3);
        scenario.changeConfig("d0", ConfigChange.newBuilder().setRemoveDescriptor("d2"));
        scenario.addSite("d2", "venue");
        scenario.stop("d0");
        scenario.start("d0");
        scenario.runForMs(2_000);
        assertThat(scenario.listKnownDomains("d0")).containsExactly("d0", "d1");

        scenario.importDescriptor("d0", "d2");
        scenario.addSite("d2", "second");
        scenario.runForMs(1_000);
        scenario.assertBookable(List.of("d0"), "second");
    }

    @Test
    void siteMovesEvenIfItsNewOwnerIsHeardFirst() {
        DirectoryScenario scenario = startChain(3);
        String siteId = FederationSpec.getDestination("d0");
        scenario.federation.getNetwork().setCut("d0", "d1", true);
        scenario.changeConfig("d0", ConfigChange.newBuilder().setRemoveSite(siteId));
        scenario.importDescriptor("d2", "d0");
        scenario.addSite("d2", siteId);
        scenario.runForMs(1_000);
        assertThat(scenario.getDescriptor("d1", "d2").getSitesList()).doesNotContain(siteId);

        scenario.federation.getNetwork().setCut("d0", "d1", false);
        scenario.runForMs(2_000);
        assertThat(scenario.getDescriptor("d1", "d2").getSitesList()).contains(siteId);
        scenario.assertBookable(List.of("d0", "d1"), siteId);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -3_600_000})
    void restoredDomainPublishesOnceItAdmitsWithAHigherSerial(long clockOffsetMs) {
        DirectoryScenario scenario = startChain(3);
        Snapshot backup = scenario.getGroup("d2").createSnapshot();
        scenario.addSite("d2", "repeated");
        scenario.addSite("d2", "lost");
        scenario.addSite("d0", "stadium");
        scenario.runForMs(1_000);
        long lostSerial = scenario.getDescriptor("d0", "d2").getSerial();
        scenario.stop("d2");
        scenario.getGroup("d2").restore(backup, true);
        scenario.federation.getDomain("d2").setAllClockOffsetsMs(clockOffsetMs);
        scenario.start("d2");
        scenario.runForMs(5_000);

        scenario.addSite("d2", "repeated");
        scenario.runForMs(1_000);
        assertThat(scenario.getDescriptor("d2", "d0").getSitesList()).contains("stadium");
        assertThat(scenario.getDescriptor("d0", "d2").getSitesList()).contains("lost");

        scenario.resume("d2");
        scenario.runForMs(1_000);
        assertThat(scenario.getDescriptor("d0", "d2")).isEqualTo(scenario.getDescriptor("d2", "d2"));
        assertThat(scenario.getDescriptor("d0", "d2").getSitesList())
                .contains("repeated")
                .doesNotContain("lost");
        assertThat(scenario.getDescriptor("d0", "d2").getSerial()).isGreaterThan(lostSerial);
    }

    @Test
    void restoredDomainKeepsAClosedBorderUntilItAdmits() {
        DirectoryScenario scenario = startChain(3);
        Snapshot backup = scenario.getGroup("d1").createSnapshot();
        scenario.changeConfig("d2", ConfigChange.newBuilder().setRemoveLink("l1"));
        scenario.runForMs(1_000);
        scenario.stop("d1");
        scenario.getGroup("d1").restore(backup, true);
        scenario.start("d1");
        scenario.runForMs(5_000);
        assertThat(scenario.listNeighbours("d1")).containsExactly("d0", "d2");

        scenario.resume("d1");
        scenario.runForMs(1_000);
        assertThat(scenario.listNeighbours("d1")).containsExactly("d0");
    }

    @Test
    void neighbourOfThePreviousReleaseGetsNothing() {
        DirectoryScenario scenario = startChain(3);
        scenario.federation.getNetwork().setBorderRewriter(envelope -> {
            BorderMessage.Builder message = envelope.parseBorderMessage().toBuilder();
            if (message.hasEvidence()
                    && (envelope.from().equals("d0") || envelope.to().equals("d0"))) {
                message.getEvidenceBuilder().clearFeatureLevel();
            }
            return new Envelope(
                    envelope.from(),
                    envelope.to(),
                    envelope.signal().toBuilder()
                            .setBorderMessage(message.build().toByteString())
                            .build());
        });
        scenario.replaceLeader("d0");
        scenario.runForMs(1_000);
        scenario.replaceLeader("d1");
        scenario.directoryMessages.clear();

        scenario.addSite("d2", "venue");
        scenario.runForMs(60_000);
        assertThat(scenario.directoryMessages)
                .isNotEmpty()
                .noneMatch(envelope -> envelope.to().equals("d0"));

        scenario.importDescriptor("d0", "d2");
        scenario.assertBookable(List.of("d0", "d1"), "venue");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16})
    void directoriesConvergeAfterLossesAndFailovers(long seed) {
        Random random = new Random(seed);
        FederationSpec spec = createRandomFederation(random, 8, 3, 10);
        DirectoryScenario scenario = new DirectoryScenario(seed, spec, Conditions.createFaultless(5_000, 5_000));
        scenario.federation.getNetwork().setBorderInterceptor(envelope -> {
            BorderMessage message = envelope.parseBorderMessage();
            return (message.hasDirectoryOffer() || message.hasDirectoryAnswer()) && random.nextInt(8) == 0;
        });
        for (int i = 0; i < 40; i++) {
            scenario.addSite("d" + random.nextInt(8), "venue-" + i);
            scenario.runForMs(random.nextInt(20));
            if (random.nextBoolean()) {
                scenario.replaceLeader("d" + random.nextInt(8));
            }
        }
        scenario.runForMs(300_000);

        for (String holderId : spec.listDomainIds()) {
            assertThat(scenario.getDirectory(holderId)).isEqualTo(scenario.getDirectory("d0"));
            assertThat(scenario.federation.getDomain(holderId).listNodes())
                    .allMatch(node -> node.getBroker()
                            .getLocalView()
                            .getConfig()
                            .getDirectory()
                            .equals(scenario.getDirectory("d0")));
        }
    }

    private static DirectoryScenario startChain(int domainCount) {
        return new DirectoryScenario(FederationSpec.createChain(domainCount, 3, CAPACITY_MBPS));
    }

    /** The simulated network opens a session before the imports, so that is cut until they are done. */
    private static void joinFederation(DirectoryScenario scenario, String newcomerId, String neighbourId) {
        scenario.federation.getNetwork().setCut(newcomerId, neighbourId, true);
        scenario.importDescriptor(newcomerId, neighbourId);
        scenario.importDescriptor(neighbourId, newcomerId);
        scenario.federation.getNetwork().setCut(newcomerId, neighbourId, false);
        scenario.runForMs(5_000);
    }

    private static List<String> listLinks(DirectoryScenario scenario, String holderId, String ownerId) {
        return scenario.getDescriptor(holderId, ownerId).getLinksList().stream()
                .map(Link::getId)
                .toList();
    }

    /** Each domain links to earlier ones, and more often to the first, which become hubs. */
    private static FederationSpec createRandomFederation(Random random, int domainCount, int nodeCount, int linkCount) {
        FederationSpec spec = new FederationSpec();
        for (int i = 0; i < domainCount; i++) {
            spec.addDomain("d" + i, nodeCount);
        }
        for (int i = 0; i < linkCount; i++) {
            int owner = 1 + i % (domainCount - 1);
            spec.addLink("l" + i, "d" + owner, "d" + random.nextInt(1 + random.nextInt(owner)), CAPACITY_MBPS);
        }
        return spec;
    }
}
