package io.bwbroker.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.RecoveryReport;
import io.bwbroker.core.api.RecoveryReport.NeighbourState;
import io.bwbroker.core.api.SecretReport;
import io.bwbroker.core.api.WitnessReport;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Secret;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.Termination;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.check.RecoveryChecker;
import io.bwbroker.simulation.federation.AbstractGroup;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.Conditions;
import io.bwbroker.simulation.federation.Federation;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.ReplicationGroup.Disk;
import io.bwbroker.simulation.federation.Scheduler;
import io.bwbroker.simulation.federation.SimulatedDomain;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One domain after another loses its state under load, by a restore or a silent rollback, while leaders crash. */
class RandomRollbackTest {
    /** Each workload includes the previous one. */
    private enum Workload {
        PLAIN,
        GROUPS,
        /** Also books within one domain, and stops a neighbour of the domain that loses its state. */
        REVISIONS,
        /** Also changes the witnesses, and stops a neighbour for long enough to be absent and replaced. */
        WITNESSES,
        /** Also rotates the secrets of all domains. */
        SECRETS
    }

    private record Request(String originId, String id, ReservationRequest parameters) {}

    private record GroupCall(String originId, String id, Map<String, ReservationRequest> members) {}

    @Test
    void keepsPromisesAcrossRestoresAndRollbacks() {
        runSeeds(Workload.PLAIN, 1000);
    }

    /** Also drops the last commits that the domain sends to one neighbour before its loss. */
    @Test
    void keepsPromisesWithGroupsAndOutages() {
        runSeeds(Workload.GROUPS, 500);
    }

    @Test
    void keepsPromisesWithRevisionsAndStoppedNeighbours() {
        runSeeds(Workload.REVISIONS, 200);
    }

    @Test
    void keepsPromisesWhileWitnessesChange() {
        runSeeds(Workload.WITNESSES, 200);
    }

    @Test
    void keepsPromisesWhileSecretsRotate() {
        runSeeds(Workload.SECRETS, 100);
    }

    private static void runSeeds(Workload workload, long seedCount) {
        long firstSeed = Long.getLong("simulation.firstSeed", 0);
        Map<Long, Throwable> failures = new ConcurrentSkipListMap<>();
        long recoveredCount = LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seedCount", seedCount))
                .parallel()
                .map(seed -> {
                    try {
                        return new Run(seed, workload).run();
                    } catch (RuntimeException | AssertionError e) {
                        failures.put(seed, e);
                        return 0;
                    }
                })
                .sum();
        System.out.println("recoveredCount=" + recoveredCount);
        failures.forEach((seed, failure) -> System.out.printf(
                "-Dsimulation.firstSeed=%d: %.400s%n", seed, failure.toString().replaceAll("\\s+", " ")));
        assertThat(failures).isEmpty();
        assertThat(recoveredCount).isPositive();
    }

    private static final class Run {
        private final Random random;
        private final Federation federation;
        private final Scheduler scheduler;
        private final RecoveryChecker checker;
        private final List<Request> requests = new ArrayList<>();
        private final List<Request> releases = new ArrayList<>();
        private final List<Runnable> terminations = new ArrayList<>();

        private final List<GroupCall> groups = new ArrayList<>();
        private final List<Runnable> revisions = new ArrayList<>();
        private final boolean extended;
        private final boolean revises;
        private final boolean changesWitnesses;
        private final boolean rotatesSecrets;
        /** What the carriers' directories have. */
        private final ListMultimap<String, Secret> secretsByDomain = ArrayListMultimap.create();

        Run(long seed, Workload workload) {
            extended = workload != Workload.PLAIN;
            rotatesSecrets = workload == Workload.SECRETS;
            changesWitnesses = workload == Workload.WITNESSES || rotatesSecrets;
            revises = workload == Workload.REVISIONS || changesWitnesses;
            random = new Random(new SplittableRandom(~seed).nextLong());
            federation = new Federation(seed, RandomTopology.generate(random), BrokerOptions.DEFAULT, false);
            scheduler = federation.getScheduler();
            checker = new RecoveryChecker(federation);
        }

        /** Returns the number of records that the domains have recovered. */
        long run() {
            // No signal outlives its session by seconds, as none does on a real connection.
            Conditions conditions = new Conditions(
                    scheduler.drawDurationUs(200, 15_000),
                    scheduler.drawDurationUs(1_000, 40_000),
                    scheduler.drawElement(List.of(0.0, 0.5)),
                    scheduler.drawElement(List.of(0.0, 0.02)),
                    scheduler.drawElement(List.of(0.0, 0.02)),
                    0,
                    scheduler.drawElement(List.of(0.0, 0.1)));
            federation.start(conditions, checker, AbstractGroup::new, Set.of());
            for (int round = random.nextInt(1, 4); round > 0; round--) {
                loseState(scheduler.drawElement(federation.listDomains()));
                checker.checkPromises();
            }
            requests.forEach(this::sendRequest);
            groups.forEach(this::sendGroup);
            revisions.forEach(Runnable::run);
            scheduler.runForMs(15_000);
            checker.checkPromises();
            return federation.listDomains().stream()
                    .mapToLong(domain -> domain.getLeader()
                            .getBroker()
                            .getLocalView()
                            .getCounts()
                            .getRecoveredCount())
                    .sum();
        }

        private void loseState(SimulatedDomain domain) {
            AbstractGroup group = (AbstractGroup) domain.getGroup();
            runBursts(random.nextInt(1, 4));
            Snapshot snapshot = changesWitnesses ? changeWitnessesAroundSnapshot(domain) : group.createSnapshot();
            runBursts(random.nextInt(1, 5));
            if (extended && random.nextBoolean()) {
                interruptGroup(domain.getId());
            }
            IntStream.range(0, domain.getNodeCount()).forEach(domain::crash);
            List<SimulatedDomain> stoppedNeighbours = revises && random.nextBoolean()
                    ? List.of(federation.getDomain(scheduler.drawElement(
                            List.copyOf(federation.getSpec().getNeighbours(domain.getId())))))
                    : List.of();
            stoppedNeighbours.forEach(
                    neighbour -> IntStream.range(0, neighbour.getNodeCount()).forEach(neighbour::crash));
            federation.getNetwork().setInterceptor(_ -> false);
            scheduler.runForMs(random.nextInt(1_000, 6_000));
            boolean restored = random.nextBoolean();
            federation.trace("%s returns to %s, restored=%s", domain.getId(), snapshot, restored);
            if (restored) {
                group.restore(snapshot, false);
                if (rotatesSecrets && random.nextBoolean()) {
                    group.addRestoredSecrets(snapshot, secretsByDomain.get(domain.getId()));
                }
            } else {
                group.rollBack(snapshot);
            }
            startDomain(domain);
            for (SimulatedDomain neighbour : stoppedNeighbours) {
                runBursts(random.nextInt(1, 10));
                startDomain(neighbour);
            }
            runBursts(random.nextInt(1, 6));
            if (rotatesSecrets) {
                supplyMissingSecrets(domain.getId());
            }
            checker.checkHoldsEnd();
            scheduler.runForMs(5_000);
            ClientCall<RecoveryReport> report = checker.getRecovery(domain.getId());
            scheduler.runUntil(report::isAnswered, 1_000);
            if (report.getValue().configLost()) {
                assertThat(report.getValue().neighbours().values())
                        .isSubsetOf(NeighbourState.RECOVERED, NeighbourState.APPLYING, NeighbourState.CONFLICT);
                checker.resume(domain.getId(), /* force= */ true);
            }
            // A release that no neighbour had received is lost. Its client has no answer, and so repeats it.
            releases.forEach(request -> checker.release(request.originId, request.id));
            terminations.forEach(Runnable::run);
            if (domain.getLeader().getBroker().getLocalView().getCounts().hasRecovery()) {
                // So is a replacement, and the capacity that it had freed may have been sold. Its client releases the
                // old
                // one.
                streamRequests()
                        .filter(request -> request.originId.equals(domain.getId())
                                && request.parameters.hasReplaces()
                                && !checker.wasConfirmed(request.originId, request.id))
                        .forEach(request -> checker.release(request.originId, request.parameters.getReplaces()));
            }
            scheduler.runForMs(extended ? 75_000 : 15_000);
        }

        /** The snapshot has the absence of a neighbour, which returns after it. The operator's choice changes before and after it. */
        private Snapshot changeWitnessesAroundSnapshot(SimulatedDomain domain) {
            List<String> neighbourIds = List.copyOf(federation.getSpec().getNeighbours(domain.getId()));
            SimulatedDomain absent = federation.getDomain(scheduler.drawElement(neighbourIds));
            pinWitnesses(domain.getId(), neighbourIds);
            IntStream.range(0, absent.getNodeCount()).forEach(absent::crash);
            runBursts(random.nextInt(1, 4));
            scheduler.runForMs(random.nextInt(1, 6_000));
            Snapshot snapshot = ((AbstractGroup) domain.getGroup()).createSnapshot();
            startDomain(absent);
            scheduler.runForMs(2_000);
            for (int count = random.nextInt(3); count > 0; count--) {
                pinWitnesses(domain.getId(), neighbourIds);
                runBursts(1);
            }
            return snapshot;
        }

        private void pinWitnesses(String domainId, List<String> neighbourIds) {
            List<String> pinnedIds = neighbourIds.stream()
                    .filter(_ -> random.nextBoolean())
                    .limit(3)
                    .toList();
            checker.<WitnessReport>callLeader(
                    domainId, (node, callback) -> node.getBroker().pinWitnesses(pinnedIds, callback));
        }

        private void rotateSecret() {
            String domainId = scheduler.drawElement(federation.getSpec().listDomainIds());
            secretsByDomain.put(
                    domainId,
                    Secret.newBuilder()
                            .setHigh(random.nextLong())
                            .setLow(random.nextLong())
                            .build());
            sendSecrets(domainId);
        }

        /** As {@code carrier resume} does once the neighbours have answered. */
        private void supplyMissingSecrets(String domainId) {
            scheduler.runForMs(3_000);
            ClientCall<RecoveryReport> report = checker.getRecovery(domainId);
            scheduler.runUntil(report::isAnswered, 1_000);
            if (!report.getValue().missingSecretIds().isEmpty()) {
                sendSecrets(domainId);
            }
        }

        private void sendSecrets(String domainId) {
            List<Secret> secrets = List.copyOf(secretsByDomain.get(domainId));
            checker.<SecretReport>callLeader(
                    domainId,
                    (node, callback) ->
                            node.getBroker().addSecrets("operator", secrets, /* abandonsMissing= */ false, callback));
        }

        private static void startDomain(SimulatedDomain domain) {
            IntStream.range(0, domain.getNodeCount()).forEach(index -> domain.restart(index, Disk.INTACT));
        }

        private void interruptGroup(String originId) {
            String neighbourId =
                    scheduler.drawElement(List.copyOf(federation.getSpec().getNeighbours(originId)));
            federation
                    .getNetwork()
                    .setInterceptor(envelope -> envelope.matches(originId, neighbourId, Signal.Type.COMMIT));
            startGroup(originId);
            scheduler.runForMs(scheduler.drawDurationUs(50_000, 1_000_000) / 1000);
        }

        /** Ends while calls are in flight. */
        private void runBursts(int burstCount) {
            for (int i = 0; i < burstCount; i++) {
                scheduler.runForMs(scheduler.drawDurationUs(1_000, 1_500_000) / 1000);
                for (int callCount = random.nextInt(1, 10); callCount > 0; callCount--) {
                    scheduler.schedule(random.nextLong(100_000), this::makeCall);
                }
                while (extended && random.nextBoolean()) {
                    scheduler.schedule(random.nextLong(100_000), this::makeExtendedCall);
                }
                while (revises && !requests.isEmpty() && random.nextBoolean()) {
                    scheduler.schedule(random.nextLong(100_000), this::reviseFeed);
                }
                while (rotatesSecrets && random.nextBoolean()) {
                    scheduler.schedule(random.nextLong(100_000), this::rotateSecret);
                }
                if (random.nextInt(4) == 0) {
                    scheduler.schedule(random.nextLong(100_000), this::restartLeader);
                }
                scheduler.runForMs(100);
            }
        }

        private void restartLeader() {
            SimulatedDomain domain = scheduler.drawElement(federation.listDomains());
            if (domain.getNodeCount() > 1 && !domain.listLeaders().isEmpty()) {
                int index = domain.getLeader().getIndex();
                domain.crash(index);
                domain.restart(index, Disk.INTACT);
            }
        }

        private void makeCall() {
            int kind = requests.isEmpty() ? 0 : random.nextInt(15);
            if (kind < 5) {
                List<String> domainIds = federation.getSpec().listDomainIds();
                String originId = domainIds.get(random.nextInt(domainIds.size()));
                requests.add(new Request(originId, "r" + requests.size(), createRequest(originId)));
                sendRequest(requests.getLast());
            } else if (kind < 7) {
                sendRequest(scheduler.drawElement(requests));
            } else if (kind >= 13) {
                Request request = scheduler.drawElement(requests);
                String reservationId = CheckedClient.getReservationId(request.originId, request.id);
                String domainId = scheduler.drawElement(federation.getSpec().listDomainIds());
                terminations.add(() -> checker.<Termination>callLeader(
                        domainId,
                        (node, callback) -> node.getBroker().terminate("operator", reservationId, "unpaid", callback)));
                terminations.getLast().run();
            } else if (kind >= 10) {
                Request old = scheduler.drawElement(requests);
                requests.add(new Request(old.originId, "r" + requests.size(), createReplacement(old)));
                sendRequest(requests.getLast());
            } else {
                Request request = scheduler.drawElement(requests);
                releases.add(request);
                checker.release(request.originId, request.id);
            }
        }

        private void makeExtendedCall() {
            int kind = random.nextInt(8);
            Link link = scheduler.drawElement(federation.getSpec().listLinks());
            if (kind < 4) {
                startGroup(link.getA());
            } else if (kind == 4 && !groups.isEmpty()) {
                sendGroup(scheduler.drawElement(groups));
            } else if (kind == 5) {
                long startS = Scheduler.EPOCH_MS / 1000 + 1_200L * random.nextInt(3);
                Outage outage = Outage.newBuilder()
                        .setId("outage")
                        .setLink(link.getId())
                        .setStartS(startS)
                        .setEndS(startS + 1_200)
                        .build();
                checker.<Outage>callLeader(
                        link.getA(), (node, callback) -> node.getBroker().putOutage("operator", outage, callback));
            } else {
                checker.<Boolean>callLeader(
                        link.getA(),
                        (node, callback) -> node.getBroker().withdrawOutage("operator", "outage", callback));
            }
        }

        private void reviseFeed() {
            Request first = scheduler.drawElement(requests);
            String revisionId = "v" + revisions.size();
            FeedRevision.Builder revision = FeedRevision.newBuilder();
            switch (random.nextInt(5)) {
                case 0 -> revision.setMbps(1_000L * random.nextInt(1, 7));
                case 1 -> revision.setExtendS(600);
                case 2 -> revision.setBackup(random.nextBoolean());
                case 3 -> revision.setLabels(FeedRevision.Labels.newBuilder().putValues("camera", revisionId));
                default -> revision.setRelease(true);
            }
            revisions.add(() -> checker.reviseFeed(first.originId, first.id, revisionId, revision.build()));
            revisions.getLast().run();
        }

        /** Some members replace reservations of the origin, and so can share each other's capacity. */
        private void startGroup(String originId) {
            List<Request> olds = new ArrayList<>(streamRequests()
                    .filter(request -> request.originId.equals(originId) && checker.wasConfirmed(originId, request.id))
                    .toList());
            Collections.shuffle(olds, random);
            GroupCall group = new GroupCall(originId, "g" + groups.size(), new LinkedHashMap<>());
            for (int index = random.nextInt(1, 4); index >= 0; index--) {
                group.members.put(
                        group.id + "-" + index,
                        olds.isEmpty() || random.nextBoolean()
                                ? createRequest(originId)
                                : createReplacement(olds.removeLast()));
            }
            groups.add(group);
            sendGroup(group);
        }

        private ReservationRequest createRequest(String originId) {
            List<String> domainIds = federation.getSpec().listDomainIds();
            int lastIndex = (domainIds.indexOf(originId) + random.nextInt(revises ? 0 : 1, domainIds.size()))
                    % domainIds.size();
            return ReservationRequest.newBuilder()
                    .setSource(FederationSpec.getSource(originId))
                    .setDestination(FederationSpec.getDestination(domainIds.get(lastIndex)))
                    .setMbps(1_000L * random.nextInt(1, 7))
                    .setDurationS(3_600)
                    .build();
        }

        private ReservationRequest createReplacement(Request old) {
            return ReservationRequest.newBuilder()
                    .setReplaces(old.id)
                    .setMbps(1_000L * random.nextInt(1, 7))
                    .build();
        }

        /** Includes the members of groups. */
        private Stream<Request> streamRequests() {
            return Stream.concat(
                    requests.stream(),
                    groups.stream()
                            .flatMap(group -> group.members.entrySet().stream()
                                    .map(member -> new Request(group.originId, member.getKey(), member.getValue()))));
        }

        private void sendGroup(GroupCall group) {
            checker.reserveGroup(group.originId, group.id, group.members);
        }

        private void sendRequest(Request request) {
            checker.reserve(request.originId, request.id, request.parameters);
        }
    }
}
