package io.bwbroker.simulation.random;

import io.bwbroker.proto.Link;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.List;
import java.util.Random;

/** Generates small federations whose links fill after a few reservations. */
final class RandomTopology {
    private static final List<Integer> NODE_COUNTS = List.of(1, 3, 3, 3, 3, 4, 5);

    private RandomTopology() {}

    /** The domains form a line, with up to as many extra links, parallel ones included. */
    static FederationSpec generate(Random random) {
        return generate(random, /* describesLinks= */ false);
    }

    /** With {@code describesLinks}, most links have a delay of up to 3 ms, and some are in one of two cables. */
    static FederationSpec generate(Random random, boolean describesLinks) {
        int domainCount = random.nextInt(2, 7);
        FederationSpec spec = new FederationSpec();
        for (int i = 0; i < domainCount; i++) {
            String id = "d" + i;
            spec.addDomain(id, NODE_COUNTS.get(random.nextInt(NODE_COUNTS.size())));
            switch (random.nextInt(8)) {
                case 0 -> spec.editTerms(id).getAdmissionBuilder().setMaxRequestMbps(6_000);
                case 1 -> spec.editTerms(id).getAdmissionBuilder().setMaxHoldsPerNeighbour(random.nextInt(1, 4));
                case 2 -> spec.editTerms(id).getAdmissionBuilder().addDeniedOrigins("d0");
                case 3, 4 ->
                    spec.editTerms(id)
                            .addRefundTiers(RefundTier.newBuilder().setRefundPercent(33))
                            .addRefundTiers(
                                    RefundTier.newBuilder().setMinNoticeS(3_600).setRefundPercent(90));
                default -> {}
            }
        }
        int maxCapacityGbps = random.nextBoolean() ? 20 : 100;
        int linkCount = domainCount - 1 + random.nextInt(domainCount + 1);
        for (int i = 0; i < linkCount; i++) {
            int first = i < domainCount - 1 ? i : random.nextInt(domainCount);
            int second = i < domainCount - 1 ? i + 1 : (first + random.nextInt(1, domainCount)) % domainCount;
            boolean firstOwns = random.nextBoolean();
            Link.Builder link = Link.newBuilder()
                    .setId("l" + i)
                    .setA("d" + (firstOwns ? first : second))
                    .setB("d" + (firstOwns ? second : first));
            if (describesLinks && random.nextInt(8) > 0) {
                link.setDelayUs(1_000L * random.nextInt(1, 4));
            }
            if (describesLinks && random.nextInt(3) == 0) {
                link.addRiskGroups("cable-" + random.nextInt(2));
            }
            spec.addLink(link.build(), link.getA(), 1_000L * random.nextInt(8, maxCapacityGbps));
        }
        return spec;
    }
}
