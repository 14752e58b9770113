package io.bwbroker.lab.commands.carrier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Json;
import io.bwbroker.client.OperatorClient;
import io.bwbroker.client.RejectedException;
import io.bwbroker.client.ReservationRequest;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.lab.cluster.TestCluster;
import io.bwbroker.lab.load.CommandResult;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.raft.replica.ReplicaDirectory;
import io.bwbroker.raft.storage.ReplicaStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReconcileIT {
    private static final String PATH = "/v1/domain/reconciliations";
    private static final String TOPOLOGY = """
            customers: [{id: jelvane}]
            domains:
              - {id: a, nodes: 3, pricing: {setup_fee_micros: 100, micros_per_gbps_hour: 1000}}
              - {id: b, nodes: 1, pricing: {setup_fee_micros: 100, micros_per_gbps_hour: 1000}}
              - {id: c, nodes: 1, pricing: {setup_fee_micros: 100, micros_per_gbps_hour: 1000}}
            links:
              - {id: ab, a: a, b: b, owner: a, capacity_mbps: 100000}
              - {id: bc, a: b, b: c, owner: b, capacity_mbps: 100000}
            sites:
              - {id: stadium, domain: a, capacity_mbps: 100000}
              - {id: studio, domain: c, capacity_mbps: 100000}
            """;

    @Test
    void reconcilesKeepsStatementsAcrossALostDiskAndNamesADifference() throws Exception {
        try (TestCluster cluster = TestCluster.start(TOPOLOGY);
                FederationClient customer = cluster.createConnection().openFederation();
                OperatorClient operator = cluster.createConnection().openOperator("a")) {
            ReservationRequest request = ReservationRequest.between("stadium", "studio", 1000)
                    .duration(Duration.ofHours(1))
                    .build();
            customer.reserve("kept", request);
            customer.reserve("released", request);
            customer.getClient("a").release("released");

            CommandResult agreement = cluster.runCommand("reconcile");
            assertThat(agreement.exitCode()).as("%s", agreement).isZero();
            assertThat(agreement.stdout()).contains("2 agree, 0 differ", "4 charges, 2 credits");
            CommandResult emptyPeriod = cluster.runCommand("reconcile", "--to", "2020-01-01T00:00:00Z", "--json");
            assertThat(Json.MAPPER.readTree(emptyPeriod.stdout()).findValuesAsText("count"))
                    .containsOnly("0");
            assertThatThrownBy(() -> operator.call("POST", PATH, Map.of("neighbour", "c")))
                    .isInstanceOf(RejectedException.class)
                    .hasMessageContaining("c shares no link with a");

            List<JsonNode> statements = operator.list(PATH + "?neighbour=b", JsonNode.class);
            assertThat(statements).hasSize(2);
            Node leader = cluster.awaitLeader("a");
            cluster.killNode(leader);
            MoreFiles.deleteDirectoryContents(Path.of(leader.dataDir()), RecursiveDeleteOption.ALLOW_INSECURE);
            addChargeToLastDomain(cluster);
            cluster.startAll();
            assertThat(operator.list(PATH, JsonNode.class)).isEqualTo(statements);

            CommandResult difference = cluster.runCommand("reconcile");
            assertThat(difference.exitCode()).as("%s", difference).isOne();
            assertThat(difference.stdout())
                    .containsPattern("a/jelvane/planted +missing charge +b: none +c: 5.00")
                    .contains("1 agree, 1 differ");
        }
    }

    private static void addChargeToLastDomain(TestCluster cluster) throws InterruptedException {
        Node node = cluster.awaitLeader("c");
        cluster.killNode(node);
        try (ReplicaDirectory directory = ReplicaDirectory.open(Path.of(node.dataDir()), 1, Runnable::run)) {
            ReplicaStore store = directory.getStorage().store();
            LedgerEntry charge = LedgerEntry.newBuilder()
                    .setSeq(100)
                    .setReservationId("a/jelvane/planted")
                    .setPayer("b")
                    .setAmountMicros(5_000_000)
                    .build();
            store.put(Table.CHARGE.createKey(charge.getSeq()), charge);
            store.markApplied(store.getAppliedPosition());
        }
    }
}
