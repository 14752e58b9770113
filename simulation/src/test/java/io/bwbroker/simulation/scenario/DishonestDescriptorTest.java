package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.bwbroker.proto.CaCertificates;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.Publication;
import io.bwbroker.proto.SignedPublication;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.SimulatedSigner;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** In the chain d0 to d4, d2 lies to d1 about the descriptors of d3 and d4. */
class DishonestDescriptorTest {
    private static final long HIGH_SERIAL = 1L << 50;

    private final DirectoryScenario scenario = new DirectoryScenario(FederationSpec.createChain(5, 1, 10_000));

    @Test
    void cannotAlterReplayOrRollBackAnotherDescriptor() {
        SignedPublication older = changeAndGetPublication(ConfigChange.newBuilder()
                .setSetCaCertificates(
                        CaCertificates.newBuilder().addCertificates("ca-d4").addCertificates("ca-d4/2")));
        SignedPublication current = changeAndGetPublication(ConfigChange.newBuilder()
                .setSetCaCertificates(CaCertificates.newBuilder().addCertificates("ca-d4/2")));
        DomainDescriptor.Builder altered =
                scenario.getDescriptor("d4", "d4").toBuilder().clearSites().setSerial(HIGH_SERIAL);

        assertIgnored(
                older,
                current,
                current.toBuilder().setContent(createContent(altered, 1)).build(),
                createUnsigned(altered),
                sign(altered, "ca-d2"),
                sign(altered, "ca-d4"),
                sign(altered.clone().clearCaCertificates().addCaCertificates("ca-d2"), "ca-d2"),
                sign(scenario.getDescriptor("d1", "d1").toBuilder().setSerial(HIGH_SERIAL), "ca-d2"));
    }

    @Test
    void malformedPublicationsChangeNothing() {
        assertIgnored(
                SignedPublication.getDefaultInstance(),
                SignedPublication.newBuilder()
                        .setContent(ByteString.copyFromUtf8("not a message"))
                        .build(),
                sign(editLiar().setSerial(-1), "ca-d2"),
                sign(editLiar().setCurrency("EUR"), "ca-d2"),
                sign(editLiar().addSites("twice").addSites("twice"), "ca-d2"),
                sign(editLiar().addLinks(DirectoryScenario.createLink("foreign", "d3", "d4")), "ca-d2"),
                sign(
                        editLiar()
                                .addAllSites(IntStream.range(0, 20_000)
                                        .mapToObj(i -> "venue-" + i)
                                        .toList()),
                        "ca-d2"));
    }

    @Test
    void cannotTakeOverLinkOrSiteIds() {
        keepForgeriesFromLiar();
        String siteId = FederationSpec.getDestination("d4");
        DomainDescriptor.Builder invented =
                editLiar().setId("invented").clearLinks().clearSites().addSites(siteId);
        scenario.sendPublications(
                "d2",
                "d1",
                sign(
                        editLiar()
                                .addSites(siteId)
                                .addSites(FederationSpec.getSource("d1"))
                                .addSites("honest")
                                .addLinks(DirectoryScenario.createLink("l3", "d2", "d3")),
                        "ca-d2"),
                sign(invented, "ca-d2"));
        scenario.addSite("d4", "venue");
        scenario.runForMs(1_000);

        for (String holderId : List.of("d0", "d1")) {
            assertThat(scenario.getDescriptor(holderId, "d4")).isEqualTo(scenario.getDescriptor("d4", "d4"));
            assertThat(scenario.getDescriptor(holderId, "invented").getSitesList())
                    .isEmpty();
            assertThat(scenario.getRow(holderId, "d2").getConflictingIdsList())
                    .containsExactly("l3", siteId, FederationSpec.getSource("d1"));
            assertThat(scenario.getDescriptor(holderId, "d2").getSitesList())
                    .contains("honest")
                    .doesNotContain(siteId);
        }
        scenario.assertBookable(List.of("d0", "d1"), siteId);
    }

    @Test
    void cannotAttractRoutesWithAnInventedLink() {
        keepForgeriesFromLiar();
        scenario.sendPublications(
                "d2", "d3", sign(editLiar().addLinks(DirectoryScenario.createLink("invented", "d2", "d4")), "ca-d2"));

        assertThat(scenario.listNeighbours("d4")).containsExactly("d3");
        assertThat(scenario.getDescriptor("d3", "d2").getLinksList())
                .extracting(Link::getId)
                .containsExactly("l1");
    }

    @Test
    void streamOfChangesCostsDistantDomainsTwoRowsASecond() {
        for (int i = 0; i < 200; i++) {
            scenario.addSite("d2", "venue-" + i);
            scenario.runForMs(10);
        }
        scenario.runForMs(2_000);

        long elapsedMs = scenario.federation.getScheduler().getTimeMs();
        assertThat(scenario.writtenRows).filteredOn("d0:d2"::equals).hasSizeBetween(2, (int) (elapsedMs / 500));
        assertThat(scenario.getDescriptor("d0", "d2")).isEqualTo(scenario.getDescriptor("d2", "d2"));
    }

    @Test
    void importOverrulesAForgedFirstDescriptor() {
        DomainDescriptor.Builder genuine =
                editLiar().setId("new").clearLinks().clearSites().setSerial(1);
        scenario.sendPublications(
                "d2", "d1", sign(genuine.clone().addSites("forged").setSerial(HIGH_SERIAL), "ca-d2"));
        assertThat(scenario.getDescriptor("d1", "new").getSitesList()).containsExactly("forged");

        scenario.changeConfig("d1", ConfigChange.newBuilder().setPutDescriptor(genuine.setCaCertificates(0, "ca-new")));
        scenario.runForMs(2_000);

        assertThat(scenario.getDescriptor("d1", "new")).isEqualTo(genuine.build());
    }

    @Test
    void importedFilesDoNotSpread() {
        scenario.changeConfig(
                "d2",
                ConfigChange.newBuilder()
                        .setPutDescriptor(
                                editLiar().setId("invented").clearLinks().clearSites()));
        scenario.changeConfig(
                "d2",
                ConfigChange.newBuilder()
                        .setPutDescriptor(scenario.getDescriptor("d4", "d4").toBuilder()
                                .clearSites()
                                .setSerial(HIGH_SERIAL)));
        scenario.runForMs(5_000);

        assertThat(scenario.getDirectory("d1")).isEqualTo(scenario.getDirectory("d4"));
    }

    /** The honest broker of d2 would take them for publications that it has lost, and replace them. */
    private void keepForgeriesFromLiar() {
        scenario.federation
                .getNetwork()
                .setBorderInterceptor(envelope -> envelope.to().equals("d2")
                        && envelope.parseBorderMessage().getDirectoryOffer().getVersionsList().stream()
                                .anyMatch(version -> version.getSerial() == HIGH_SERIAL));
    }

    private void assertIgnored(SignedPublication... publications) {
        Directory expected = scenario.getDirectory("d1");
        scenario.writtenRows.clear();
        for (SignedPublication publication : publications) {
            scenario.sendPublications("d2", "d1", publication);
            assertThat(scenario.getDirectory("d1")).isEqualTo(expected);
        }
        assertThat(scenario.writtenRows).isEmpty();
    }

    private SignedPublication changeAndGetPublication(ConfigChange.Builder change) {
        scenario.changeConfig("d4", change);
        scenario.runForMs(1_000);
        return scenario.getRow("d2", "d4").getSigned();
    }

    private DomainDescriptor.Builder editLiar() {
        return scenario.getDescriptor("d2", "d2").toBuilder().setSerial(HIGH_SERIAL);
    }

    private static SignedPublication sign(DomainDescriptor.Builder descriptor, String authority) {
        return SimulatedSigner.signWithAuthority(createContent(descriptor, 1), authority);
    }

    private static SignedPublication createUnsigned(DomainDescriptor.Builder descriptor) {
        return SignedPublication.newBuilder()
                .setContent(createContent(descriptor, 0))
                .build();
    }

    private static ByteString createContent(DomainDescriptor.Builder descriptor, long sequence) {
        return Publication.newBuilder()
                .setDomain(descriptor)
                .setSequence(sequence)
                .addAllNeighbourIds(sequence == 0 ? List.of() : List.of("d1", "d3"))
                .build()
                .toByteString();
    }
}
