package io.bwbroker.simulation.benchmark;

import static com.google.common.base.Verify.verify;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.Reply;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.simulation.check.CheckedFederation;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.check.Outcomes;
import io.bwbroker.simulation.federation.AbstractGroup;
import io.bwbroker.simulation.federation.Conditions;
import io.bwbroker.simulation.federation.Federation;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;

/** 400 requests of 2 to 8 Gbps that arrive within 20 ms and race for 20 Gbps on a ring of six domains. */
record Race(Shape shape, long hopDelayUs, long replicationRoundUs) {
    enum Shape {
        /** All six links are scarce. Each request names a path of two to four links, in either direction. */
        RING,
        /** As {@code RING}, but the origin routes, so a refused request tries the other direction. */
        ROUTED_RING,
        /** Only the link l0 is scarce, and every path crosses it, in either direction. */
        ONE_LINK
    }

    /**
     * @param falseRefusalCount refused requests that would fit on their last path after the race
     * @param retryCount calls that were repeated because their answer was pending or a failure
     * @param lastAnswerMs from the first arrival
     */
    record Result(double soldPercent, int falseRefusalCount, int timeoutCount, int retryCount, double lastAnswerMs) {}

    /** A client that repeats its call until it has a final outcome. */
    private static final class Racer {
        private final Supplier<ClientCall<Reservation>> sender;
        private ClientCall<Reservation> call;
        private int callCount;

        Racer(Supplier<ClientCall<Reservation>> sender) {
            this.sender = sender;
        }

        boolean isFinished() {
            return call != null
                    && call.getReply() instanceof Reply.Success<Reservation>(Reservation reservation)
                    && !Outcomes.isPending(reservation);
        }

        void repeatIfOpen() {
            if (call == null || (call.isAnswered() && !isFinished())) {
                call = sender.get();
                callCount++;
            }
        }
    }

    private static final long POLL_INTERVAL_MS = 100;
    private static final int MAX_POLL_COUNT = 700;
    private static final int DOMAIN_COUNT = 6;
    private static final int RACER_COUNT = 400;
    private static final long CAPACITY_MBPS = 20_000;
    private static final long START_S = Scheduler.EPOCH_MS / 1000 + 3_600;
    private static final long DURATION_S = 7_200;

    Result run(long seed) {
        return run(seed, 0);
    }

    /** Each domain takes {@code processingTimeUs} for each signal. */
    Result run(long seed, long processingTimeUs) {
        FederationSpec spec = new FederationSpec();
        for (int i = 0; i < DOMAIN_COUNT; i++) {
            spec.addDomain("d" + i, 1);
        }
        int scarceLinkCount = shape == Shape.ONE_LINK ? 1 : DOMAIN_COUNT;
        for (int i = 0; i < DOMAIN_COUNT; i++) {
            long capacityMbps = i < scarceLinkCount ? CAPACITY_MBPS : 1_000 * CAPACITY_MBPS;
            spec.addLink("l" + i, "d" + i, "d" + (i + 1) % DOMAIN_COUNT, capacityMbps);
        }
        Federation federation = new Federation(seed, spec, BrokerOptions.DEFAULT, true);
        CheckedFederation checked = CheckedFederation.start(
                federation, Conditions.createFaultless(hopDelayUs, replicationRoundUs), AbstractGroup::new, Set.of());
        federation.getNetwork().setProcessingTimeUs(processingTimeUs);
        Scheduler scheduler = federation.getScheduler();
        long startUs = scheduler.getTimeUs();
        List<Racer> racers = new ArrayList<>();
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        for (int i = 0; i < RACER_COUNT; i++) {
            ReservationRequest request = createRequest(random);
            String originId = request.getSource().substring(0, 2);
            String requestId = "r" + i;
            Racer racer = new Racer(() ->
                    checked.client().reserve(federation.getDomain(originId).getLeader(), requestId, request));
            racers.add(racer);
            scheduler.schedule(random.nextInt(20_000), racer::repeatIfOpen);
        }
        for (int count = 0; count < MAX_POLL_COUNT && !racers.stream().allMatch(Racer::isFinished); count++) {
            scheduler.runForMs(POLL_INTERVAL_MS);
            racers.forEach(Racer::repeatIfOpen);
        }
        checked.healAndCheckProgress();

        int falseRefusalCount = 0;
        int timeoutCount = 0;
        long lastAnswerUs = 0;
        for (Racer racer : racers) {
            ClientCall<Reservation> call = racer.call;
            Reservation reservation = call.getValue();
            verify(!Outcomes.isPending(reservation), "a racer is still pending: %s", reservation);
            lastAnswerUs = Math.max(lastAnswerUs, call.getReplyTimeUs() - startUs);
            if (reservation.hasRefusal()) {
                boolean fits = reservation.getPathList().stream()
                        .allMatch(linkId -> computeUnsoldMbps(checked, linkId) >= reservation.getMbps());
                falseRefusalCount += fits ? 1 : 0;
                timeoutCount += reservation.getRefusal().getReason() == Refusal.Reason.TIMEOUT ? 1 : 0;
            }
        }
        long unsoldMbps = 0;
        for (int i = 0; i < scarceLinkCount; i++) {
            unsoldMbps += computeUnsoldMbps(checked, "l" + i);
        }
        double soldPercent = 100 - 100.0 * unsoldMbps / (scarceLinkCount * CAPACITY_MBPS);
        int retryCount = racers.stream().mapToInt(racer -> racer.callCount - 1).sum();
        return new Result(soldPercent, falseRefusalCount, timeoutCount, retryCount, lastAnswerUs / 1000.0);
    }

    private ReservationRequest createRequest(Random random) {
        int linkCount = random.nextInt(2, 5);
        int firstIndex =
                shape == Shape.ONE_LINK ? DOMAIN_COUNT - random.nextInt(linkCount) : random.nextInt(DOMAIN_COUNT);
        List<String> links = new ArrayList<>();
        for (int i = 0; i < linkCount; i++) {
            links.add("l" + (firstIndex + i) % DOMAIN_COUNT);
        }
        List<String> ends = List.of("d" + firstIndex % DOMAIN_COUNT, "d" + (firstIndex + linkCount) % DOMAIN_COUNT);
        if (random.nextBoolean()) {
            links = links.reversed();
            ends = ends.reversed();
        }
        ReservationRequest.Builder request = ReservationRequest.newBuilder()
                .setSource(FederationSpec.getSource(ends.getFirst()))
                .setDestination(FederationSpec.getDestination(ends.getLast()))
                .setMbps(1_000L * random.nextInt(2, 9))
                .setStartS(START_S)
                .setDurationS(DURATION_S);
        if (shape != Shape.ROUTED_RING) {
            request.setPath(Path.newBuilder().addAllLinks(links));
        }
        return request.build();
    }

    private static long computeUnsoldMbps(CheckedFederation checked, String linkId) {
        Link link = checked.federation().getSpec().getLink(linkId);
        return checked.model().getDomain(link.getA()).computeUncommittedMbps(linkId, START_S, START_S + DURATION_S);
    }
}
