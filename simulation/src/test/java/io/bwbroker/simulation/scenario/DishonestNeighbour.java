package io.bwbroker.simulation.scenario;

import com.google.protobuf.UnknownFieldSet;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.Scheduler;
import java.util.List;
import java.util.Set;

/** The domain "dishonest", whose signals a test writes. It is a neighbour of d1 in the chain d0, d1, d2. */
final class DishonestNeighbour {
    static final String ID = "dishonest";
    static final String LINK_ID = "dishonest-link";
    static final int HOLD_QUOTA = 4;
    /** The default recursion limit of the protobuf parser. */
    static final int MAX_FRAME_NESTING = 100;

    private DishonestNeighbour() {}

    static Scenario startScenario(BrokerOptions options) {
        FederationSpec spec =
                Scenario.createChain().addDomain(ID, 1).addLink(LINK_ID, "d1", ID, Scenario.CAPACITY_MBPS);
        spec.editTerms("d1").getAdmissionBuilder().setMaxHoldsPerNeighbour(HOLD_QUOTA);
        return new Scenario(spec, options, Set.of(ID));
    }

    /** Returns a valid attempt from the dishonest neighbour through d1 to d2. */
    static Attempt.Builder createAttempt(long sequence) {
        return Attempt.newBuilder()
                .setTerm(1)
                .setSequence(sequence)
                .addAllDomains(List.of(ID, "d1", "d2"))
                .addAllLinks(List.of(LINK_ID, "l1"))
                .setCustomer("customer")
                .setRequestId("r" + sequence)
                .setSource(FederationSpec.getSource(ID))
                .setDestination(FederationSpec.getDestination("d2"))
                .setMbps(1_000)
                .setStartS(Scheduler.EPOCH_MS / 1000)
                .setEndS(Scheduler.EPOCH_MS / 1000 + 3_600)
                .setArrivalMs(Scheduler.EPOCH_MS);
    }

    static UnknownFieldSet createNestedGroups(int depth) {
        return depth == 0
                ? UnknownFieldSet.getDefaultInstance()
                : UnknownFieldSet.newBuilder()
                        .addField(
                                14,
                                UnknownFieldSet.Field.newBuilder()
                                        .addGroup(createNestedGroups(depth - 1))
                                        .build())
                        .build();
    }

    static Signal createSignal(Signal.Type type, Attempt.Builder attempt) {
        return Signal.newBuilder()
                .setType(type)
                .setAttempt(attempt.build().toByteString())
                .build();
    }
}
