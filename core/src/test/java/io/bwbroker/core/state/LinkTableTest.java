package io.bwbroker.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.LinkCapacity;
import io.bwbroker.proto.MaintenanceWindow;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class LinkTableTest {
    private static final List<String> LINK_IDS = List.of("a", "b");

    @Property(tries = 300)
    void agreesWithACheckOfEverySecondAcrossChanges(@ForAll long seed) {
        Random random = new Random(seed);
        LinkTable links = new LinkTable();
        links.setCapacities(createConfig(random));
        List<Allocation> holds =
                Stream.generate(() -> createAllocation(random)).limit(12).toList();
        holds.forEach(hold -> links.addLoad(hold, 1, 0));
        for (int round = 0; round < 20; round++) {
            DomainConfig config = createConfig(random);
            links.setCapacities(config);
            Allocation request = createAllocation(random);
            int ignoredCount = random.nextInt(holds.size());
            List<Allocation> remaining = holds.subList(ignoredCount, holds.size());
            assertThat(links.hasFreeCapacity(request, holds.subList(0, ignoredCount)))
                    .isEqualTo(request.getLinksList().stream()
                            .allMatch(linkId ->
                                    computeFreeMbps(config, linkId, remaining, request) >= request.getMbps()));
            assertThat(links.getCalendar("a").getFreeMbps(request.getStartS(), request.getEndS()))
                    .isEqualTo(computeFreeMbps(config, "a", holds, request));
        }
    }

    @Example
    void dropsALinkWhoseAdditionIsRolledBack() {
        LinkTable links = new LinkTable();
        DomainConfig config = createConfig(new Random(1));
        links.setCapacities(config.toBuilder()
                .addCapacities(LinkCapacity.newBuilder().setId("c"))
                .build());
        links.setCapacities(config);
        assertThat(links.getCalendars().keySet()).containsExactlyElementsOf(LINK_IDS);
    }

    private static long computeFreeMbps(
            DomainConfig config, String linkId, List<Allocation> holds, Allocation request) {
        long capacityMbps = config.getCapacities(LINK_IDS.indexOf(linkId)).getCapacityMbps();
        return LongStream.range(request.getStartS(), request.getEndS())
                .map(timeS -> config.getMaintenanceWindowsList().stream()
                                .filter(window -> window.getLink().equals(linkId)
                                        && window.getStartS() <= timeS
                                        && timeS < window.getEndS())
                                .mapToLong(MaintenanceWindow::getCapacityMbps)
                                .reduce(capacityMbps, Math::min)
                        - holds.stream()
                                .filter(hold -> hold.getLinksList().contains(linkId)
                                        && hold.getStartS() <= timeS
                                        && timeS < hold.getEndS())
                                .mapToLong(Allocation::getMbps)
                                .sum())
                .min()
                .orElseThrow();
    }

    private static DomainConfig createConfig(Random random) {
        DomainConfig.Builder config = DomainConfig.newBuilder();
        LINK_IDS.forEach(id ->
                config.addCapacities(LinkCapacity.newBuilder().setId(id).setCapacityMbps(random.nextInt(19, 21))));
        for (int count = random.nextInt(8); count > 0; count--) {
            int startS = random.nextInt(30);
            config.addMaintenanceWindows(MaintenanceWindow.newBuilder()
                    .setLink(LINK_IDS.get(random.nextInt(2)))
                    .setStartS(startS)
                    .setEndS(startS + random.nextInt(1, 15))
                    .setCapacityMbps(random.nextInt(25)));
        }
        return config.build();
    }

    private static Allocation createAllocation(Random random) {
        int startS = random.nextInt(40);
        return Allocation.newBuilder()
                .addAllLinks(random.nextBoolean() ? LINK_IDS : List.of(LINK_IDS.get(random.nextInt(2))))
                .setStartS(startS)
                .setEndS(startS + random.nextInt(1, 15))
                .setMbps(random.nextInt(1, 10))
                .build();
    }
}
