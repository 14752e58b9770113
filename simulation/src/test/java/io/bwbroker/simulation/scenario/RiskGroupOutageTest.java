package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.Reply;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Path;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The feed from d0 to d3 crosses "west" and "east" of the carrier d1, and "foreign" of d3. All three lie in the risk group "cable". */
class RiskGroupOutageTest {
    private final WriteOffScenario chain = new WriteOffScenario(new FederationSpec()
            .addDomain("d0", 1)
            .addDomain("d1", 3)
            .addDomain("d2", 1)
            .addDomain("d3", 1)
            .addLink(createLink("west", "d1", "d0", "cable"), "d1", RollbackScenario.CAPACITY_MBPS)
            .addLink(createLink("east", "d1", "d2", "cable"), "d1", RollbackScenario.CAPACITY_MBPS)
            .addLink(createLink("unused", "d1", "d2", "duct"), "d1", 1)
            .addLink(createLink("foreign", "d3", "d2", "cable"), "d3", RollbackScenario.CAPACITY_MBPS));
    private final long startS = chain.getNowS() + 600;

    @BeforeEach
    void bookFeed() {
        chain.reserve(
                "feed",
                chain.createRequest(600).setPath(Path.newBuilder().addAllLinks(List.of("west", "east", "foreign"))));
    }

    @Test
    void declarationAndWithdrawalCoverAllOwnLinks() {
        Outage answer = putOutage("cable", 900).getValue();

        assertThat(answer.getLinksList()).containsExactlyInAnyOrder("west", "east");
        assertThat(listFailedLinks(900)).containsExactlyInAnyOrder("west", "east");
        assertThat(putOutage("cable", 900).getValue()).isEqualTo(answer);

        chain.withdrawOutage("d1", "cut");

        assertThat(listFailedLinks(900)).isEmpty();
        assertThat(listOutages()).isEmpty();
        chain.base.finish();
    }

    @Test
    void changeReplacesTheOutagesOfAllLinks() {
        putOutage("cable", 900).getValue();

        putOutage("cable", 1_200).getValue();
        assertThat(listFailedLinks(900)).isEmpty();
        assertThat(listFailedLinks(1_200)).containsExactlyInAnyOrder("west", "east");

        putOutage("duct", 1_200).getValue();
        assertThat(listFailedLinks(1_200)).isEmpty();
        assertThat(listOutages()).extracting(Outage::getLink).containsExactly("unused");
        chain.base.finish();
    }

    @Test
    void invalidChangeLeavesTheDeclaration() {
        putOutage("cable", 900).getValue();
        List<Outage> expected = listOutages();

        assertThat(putOutage("unknown", 900).getReply()).isInstanceOf(Reply.Failure.class);
        assertThat(putOutage("cable", 0).getReply()).isInstanceOf(Reply.Failure.class);

        assertThat(listOutages()).hasSize(2).isEqualTo(expected);
    }

    @Test
    void restoreReturnsTheLastDeclarationWhole() {
        Snapshot backup = chain.base.createSnapshot("d1");
        putOutage("cable", 900).getValue();
        putOutage("cable", 1_200).getValue();
        List<Outage> expected = listOutages();

        chain.base.restore("d1", backup);
        chain.restart("d1");

        assertThat(listOutages()).hasSize(2).isEqualTo(expected);
        assertThat(listFailedLinks(1_200)).containsExactlyInAnyOrder("west", "east");
    }

    private static Link createLink(String id, String a, String b, String riskGroup) {
        return Link.newBuilder()
                .setId(id)
                .setA(a)
                .setB(b)
                .addRiskGroups(riskGroup)
                .build();
    }

    private ClientCall<Outage> putOutage(String riskGroup, long durationS) {
        Outage outage = Outage.newBuilder()
                .setId("cut")
                .setRiskGroup(riskGroup)
                .setStartS(startS)
                .setEndS(startS + durationS)
                .build();
        ClientCall<Outage> call =
                chain.startCall("d1", (broker, callback) -> broker.putOutage("operator", outage, callback));
        chain.base.runForMs(1_000);
        return call;
    }

    private List<String> listFailedLinks(long durationS) {
        return chain.getReservation("feed").getDisruptionsList().stream()
                .filter(outage -> outage.getEndS() == startS + durationS)
                .map(Disruption::getLink)
                .toList();
    }

    private List<Outage> listOutages() {
        return chain.listOutages("d1");
    }
}
