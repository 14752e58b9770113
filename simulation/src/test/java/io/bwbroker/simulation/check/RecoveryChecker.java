package io.bwbroker.simulation.check;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.bwbroker.core.api.DomainView;
import io.bwbroker.core.api.RecoveryReport;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.api.ResumeOptions;
import io.bwbroker.core.api.WitnessReport;
import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.store.KeyValueStore;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.StateHeader;
import io.bwbroker.simulation.federation.CommittedLog.Write;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.Federation;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.Observer;
import io.bwbroker.simulation.federation.SimulatedDomain;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Checks the promises in a federation whose domains lose committed data. {@link FederationModel} cannot follow such a run,
 * because it requires them of every committed state. This class requires them of the clients' replies, and of the state
 * once every domain has recovered.
 */
public final class RecoveryChecker implements Observer {
    /** Bounds the delay between the start of a session and the neighbour's evidence. */
    private static final long EVIDENCE_DELAY_US = 50_000;

    /** Witnesses that count as current have every deposit of this age. */
    private static final long CATCH_UP_US = 5_000_000;

    /** {@code lossCount} is that of {@code origin} at {@code timeUs}. */
    private record UnwitnessedCommit(SimulatedDomain origin, long timeUs, int lossCount) {
        boolean precedesLoss() {
            return origin.getCommittedLog().getLossCount() > lossCount;
        }
    }

    private final Federation federation;
    /** The most advanced final answer, a refusal too, by reservation ID. */
    private final Map<String, Reservation> outcomes = new HashMap<>();

    /** The outcomes of an isolated origin that a neighbour's receipt restores, apart from their earlier refusals. */
    private final Set<Reservation> undepositedOutcomes = new HashSet<>();

    /** The first final answer to each revision, by the ID of a reservation with the revision's name. */
    private final Map<String, GroupStatus> revisions = new HashMap<>();

    /** Since when each leader has had a session with a witness. */
    private final Map<SimulatedNode, Long> connectionTimesUs = new HashMap<>();

    /** The reservation IDs of the members of each group, by the ID of a reservation with the group's name. */
    private final Map<String, List<String>> memberIdsByGroup = new HashMap<>();

    /** The reservation IDs of the members within their origin, which only a deposit returns. */
    private final Set<String> localMemberIds = new HashSet<>();

    /** By reservation ID, each first {@code COMMIT} of an isolated origin, until the witnesses have caught up or the whole group is confirmed with one. */
    private final Map<String, UnwitnessedCommit> unwitnessedCommits = new HashMap<>();

    private final Set<ByteString> decidedAttempts = new HashSet<>();

    public RecoveryChecker(Federation federation) {
        this.federation = federation;
    }

    @Override
    public void onStepFinished(SimulatedNode node) {
        if (node.isLeader() && hasWitnessSession(node)) {
            connectionTimesUs.putIfAbsent(node, federation.getScheduler().getTimeUs());
            unwitnessedCommits.values().removeIf(commit -> hasReachedWitnesses(commit, node));
        } else {
            connectionTimesUs.remove(node);
        }
        for (DomainView.LinkLoad link : node.getBroker().getLocalView().listLinks()) {
            verify(link.peakTotalMbps() <= link.capacityMbps(), "%s has overbooked %s", node, link);
        }
    }

    @Override
    public void onSignalSent(SimulatedNode node, Envelope envelope) {
        Signal signal = envelope.signal();
        if (signal.getType() == Signal.Type.COMMIT && decidedAttempts.add(signal.getAttempt()) && isIsolated(node)) {
            SimulatedDomain origin = node.getDomain();
            unwitnessedCommits.put(
                    Envelope.getReservationId(Envelope.parseAttempt(signal.getAttempt())),
                    new UnwitnessedCommit(
                            origin,
                            federation.getScheduler().getTimeUs(),
                            origin.getCommittedLog().getLossCount()));
        }
    }

    private boolean hasReachedWitnesses(UnwitnessedCommit commit, SimulatedNode leader) {
        if (commit.origin() != leader.getDomain() || commit.precedesLoss()) {
            return false;
        }
        long startUs = Math.max(commit.timeUs(), connectionTimesUs.get(leader));
        WitnessReport report = leader.getBroker().findLocalWitnessReport();
        return federation.getScheduler().getTimeUs() - startUs >= CATCH_UP_US && report != null && report.hasQuorum();
    }

    public ClientCall<Reservation> reserve(String originId, String requestId, ReservationRequest request) {
        return callForReservation(
                originId,
                requestId,
                (node, callback) -> node.getBroker().reserve(CheckedClient.CUSTOMER, requestId, request, callback));
    }

    public ClientCall<GroupStatus> reserveGroup(
            String originId, String groupId, Map<String, ReservationRequest> requests) {
        memberIdsByGroup.put(
                CheckedClient.getReservationId(originId, groupId),
                requests.keySet().stream()
                        .map(requestId -> CheckedClient.getReservationId(originId, requestId))
                        .toList());
        requests.forEach((requestId, request) -> {
            if (findDestination(originId, request).equals(FederationSpec.getDestination(originId))) {
                localMemberIds.add(CheckedClient.getReservationId(originId, requestId));
            }
        });
        Map<String, Reservation> earlier = Map.copyOf(outcomes);
        return callLeader(
                originId,
                (node, callback) -> node.getBroker().reserveGroup(CheckedClient.CUSTOMER, groupId, requests, reply -> {
                    if (reply instanceof Reply.Success<GroupStatus>(GroupStatus group)) {
                        verify(group.getReservationsCount() == requests.size(), "%s lacks a member", group);
                        recordMembers(node, earlier, group);
                    } else if (reply instanceof Reply.Failure<GroupStatus> failure) {
                        verify(failure.kind() != Reply.Kind.PARAMETER_MISMATCH, "a repetition got %s", failure);
                    }
                    callback.accept(reply);
                }));
    }

    /** A repetition must have the same members and cost. */
    public ClientCall<GroupStatus> reviseFeed(
            String originId, String feedId, String revisionId, FeedRevision revision) {
        String id = CheckedClient.getReservationId(originId, revisionId);
        Map<String, Reservation> earlier = Map.copyOf(outcomes);
        GroupStatus first = revisions.get(id);
        return callLeader(
                originId,
                (node, callback) -> node.getBroker()
                        .reviseFeed(CheckedClient.CUSTOMER, feedId, revisionId, revision, reply -> {
                            federation.trace(
                                    "%s answers %s: %s",
                                    node, id, reply.toString().replaceAll("\\s+", " "));
                            if (reply instanceof Reply.Success<GroupStatus>(GroupStatus group)) {
                                verify(
                                        first == null || describeRevision(first).equals(describeRevision(group)),
                                        "the revision %s has become %s",
                                        first,
                                        group);
                                recordMembers(node, earlier, group);
                                if (!isIsolated(node)
                                        && group.getReservationsList().stream().noneMatch(Outcomes::isPending)) {
                                    revisions.putIfAbsent(id, group);
                                }
                            } else if (reply instanceof Reply.Failure<GroupStatus> failure) {
                                verify(
                                        first == null
                                                || failure.kind() == Reply.Kind.UNAVAILABLE
                                                || failure.kind() == Reply.Kind.NOT_LEADER,
                                        "the repetition of %s got %s",
                                        id,
                                        failure);
                            }
                            callback.accept(reply);
                        }));
    }

    public ClientCall<Reservation> release(String originId, String requestId) {
        return callForReservation(
                originId,
                requestId,
                (node, callback) -> node.getBroker().release(CheckedClient.CUSTOMER, requestId, callback));
    }

    public boolean wasConfirmed(String originId, String requestId) {
        Reservation outcome = outcomes.get(CheckedClient.getReservationId(originId, requestId));
        return outcome != null && Outcomes.isConfirmed(outcome);
    }

    public ClientCall<RecoveryReport> getRecovery(String domainId) {
        return callLeader(domainId, (node, callback) -> node.getBroker().getRecovery(callback));
    }

    /** With {@code force} it also gives up the deposits that no quorum of the witnesses has returned. */
    public ClientCall<RecoveryReport> resume(String domainId, boolean force) {
        return resume(domainId, new ResumeOptions(force, /* abandonsDeposits= */ force));
    }

    public ClientCall<RecoveryReport> resume(String domainId, ResumeOptions options) {
        return callLeader(
                domainId, (node, callback) -> node.getBroker().resumeAdmission("operator", options, callback));
    }

    /** The call stays unanswered if the domain has no leader. */
    public <T> ClientCall<T> callLeader(String domainId, BiConsumer<SimulatedNode, Consumer<Reply<T>>> invocation) {
        List<SimulatedNode> leaders = federation.getDomain(domainId).listLeaders();
        ClientCall<T> call = new ClientCall<>(leaders.isEmpty() ? null : leaders.getLast());
        if (call.node != null) {
            call.node.execute(() -> invocation.accept(call.node, reply -> {
                call.reply = reply;
                call.replyTimeUs = federation.getScheduler().getTimeUs();
            }));
        }
        return call;
    }

    /** Runs for the time of the third promise, and requires that no present hold outlasts it. */
    public void checkHoldsEnd() {
        federation.getScheduler().runForMs(CheckedFederation.HOLD_RELEASE_TIMEOUT_MS);
        for (SimulatedDomain domain : federation.listDomains()) {
            for (DomainView.HoldStatus hold :
                    domain.getLeader().getBroker().getLocalView().listHolds()) {
                verify(hold.ageMs() <= CheckedFederation.HOLD_RELEASE_TIMEOUT_MS, "%s keeps %s", domain.getId(), hold);
            }
        }
    }

    /** Requires that nothing is in flight, that every confirmation is kept on its whole path, and that nothing else is. */
    public void checkPromises() {
        FederationModel model = new FederationModel(federation.getSpec().listDomainIds());
        List<String> chargedIds = new ArrayList<>();
        for (SimulatedDomain domain : federation.listDomains()) {
            DomainView view = domain.getLeader().getBroker().getLocalView();
            ClientCall<RecoveryReport> recovery = getRecovery(domain.getId());
            federation.getScheduler().runForMs(1_000);
            verify(!view.getCounts().hasRecovery(), "%s is in %s", domain.getId(), recovery.getReply());
            verify(view.listHolds().isEmpty(), "%s has leaked the holds %s", domain.getId(), view.listHolds());
            verify(
                    view.getOpenReservationCount() == 0
                            && new History(domain.getLeader().getDiskStore())
                                    .listRows(Table.UNACKNOWLEDGED_RESERVATION, Reservation.parser())
                                    .isEmpty(),
                    "%s has unfinished reservations",
                    domain.getId());
        }
        // An origin may start a reroute at any time, so all ledgers are read at one instant without one.
        federation
                .getScheduler()
                .runUntil(() -> federation.listDomains().stream().allMatch(RecoveryChecker::isIdle), 1_000);
        for (SimulatedDomain domain : federation.listDomains()) {
            loadRows(domain.getLeader().getDiskStore(), model.getDomain(domain.getId()));
            new History(domain.getLeader().getDiskStore())
                    .scanCharges(0, charge -> chargedIds.add(charge.getReservationId()));
        }
        Map<String, Reservation> reservations = new HashMap<>();
        model.getDomains().forEach(domain -> reservations.putAll(domain.getReservations()));
        for (String id : chargedIds) {
            Reservation reservation = reservations.get(id);
            verify(
                    reservation != null && Outcomes.isConfirmed(reservation),
                    "%s is charged, but is %s",
                    id,
                    reservation);
            LedgerChecker.checkOutcome(model, id.substring(0, id.indexOf('/')), reservation);
        }
        outcomes.forEach((id, outcome) -> {
            verify(
                    reservations.containsKey(id) && chargedIds.contains(id) == Outcomes.isConfirmed(outcome),
                    "the outcome %s is lost",
                    outcome);
            checkSuccessor(outcome, reservations.get(id));
        });
        memberIdsByGroup.forEach((groupId, memberIds) -> verify(
                Collections.disjoint(chargedIds, memberIds)
                        || memberIds.stream().allMatch(id -> chargedIds.contains(id) || mayBeLost(id, memberIds)),
                "only a part of the group %s is charged",
                groupId));
        new CheckedFederation(federation, model, null).checkReplicasAgree();
    }

    /** As {@link #isIsolated}: no other domain has a copy of a local member whose sibling was committed without a witness before a loss of all disks. */
    private boolean mayBeLost(String memberId, List<String> memberIds) {
        return localMemberIds.contains(memberId)
                && memberIds.stream()
                        .map(unwitnessedCommits::get)
                        .anyMatch(commit -> commit != null && commit.precedesLoss());
    }

    /** Returns the empty string for the replacement of a reservation without a known outcome. */
    private String findDestination(String originId, ReservationRequest request) {
        return request.hasReplaces()
                ? outcomes.getOrDefault(
                                CheckedClient.getReservationId(originId, request.getReplaces()),
                                Reservation.getDefaultInstance())
                        .getDestination()
                : request.getDestination();
    }

    private static boolean isIdle(SimulatedDomain domain) {
        return domain.getLeader().getBroker().getLocalView().getOpenReservationCount() == 0
                && new History(domain.getLeader().getDiskStore())
                                .listRows(Table.HEADER, StateHeader.parser())
                                .getFirst()
                                .getRecordCount()
                        == domain.getLeader()
                                .getBroker()
                                .getLocalView()
                                .getCounts()
                                .getRecordCount();
    }

    private ClientCall<Reservation> callForReservation(
            String originId, String requestId, BiConsumer<SimulatedNode, Consumer<Reply<Reservation>>> invocation) {
        String id = CheckedClient.getReservationId(originId, requestId);
        Reservation earlier = outcomes.get(id);
        return callLeader(
                originId,
                (node, callback) -> invocation.accept(node, reply -> {
                    federation.trace(
                            "%s answers %s: %s", node, id, reply.toString().replaceAll("\\s+", " "));
                    if (reply instanceof Reply.Success<Reservation>(Reservation reservation)) {
                        // A release that times out shows the reroute that it waits for.
                        String answeredId = reservation.getRequest().getReroute()
                                ? CheckedClient.getReservationId(originId, reservation.getRequestId())
                                : id;
                        recordAnswer(node, answeredId, answeredId.equals(id) ? earlier : null, reservation);
                    }
                    callback.accept(reply);
                }));
    }

    private void recordMembers(SimulatedNode node, Map<String, Reservation> earlier, GroupStatus group) {
        for (Reservation member : group.getReservationsList()) {
            String id = CheckedClient.getReservationId(node.getDomain().getId(), member.getRequestId());
            recordAnswer(node, id, earlier.get(id), member);
            if (!isIsolated(node) && group.getReservationsList().stream().allMatch(Outcomes::isConfirmed)) {
                unwitnessedCommits.remove(id);
            }
        }
    }

    private static List<Object> describeRevision(GroupStatus revision) {
        return List.of(
                revision.getCostMicros(), Lists.transform(revision.getReservationsList(), Reservation::getRequestId));
    }

    /**
     * The only exemption: an origin without a session with a witness answers from its own majority. No other domain can have received
     * that deposit, so a loss of the origin's disks leaves no copy.
     */
    private boolean isIsolated(SimulatedNode node) {
        long nowUs = federation.getScheduler().getTimeUs();
        return !hasWitnessSession(node) || nowUs - connectionTimesUs.getOrDefault(node, nowUs) < EVIDENCE_DELAY_US;
    }

    /** Any neighbour counts until the domain has chosen. */
    private static boolean hasWitnessSession(SimulatedNode node) {
        WitnessReport report = node.getBroker().findLocalWitnessReport();
        if (report == null || report.witnesses().isEmpty()) {
            return node.hasSession();
        }
        List<String> disconnectedIds = node.listDisconnectedNeighbours();
        return report.witnesses().stream().anyMatch(witness -> !disconnectedIds.contains(witness.domainId()));
    }

    /** {@code earlier} is the outcome that was known when the call began, or null. */
    private void recordAnswer(SimulatedNode node, String id, Reservation earlier, Reservation answer) {
        if (earlier != null) {
            checkSuccessor(earlier, answer);
        }
        if (Outcomes.isPending(answer) || answer.getPhase() == Phase.RELEASING) {
            return;
        }
        if (Deposits.isDeposited(answer) && isIsolated(node)) {
            Reservation known = outcomes.get(id);
            if (!Outcomes.isConfirmed(answer)
                    || answer.getHopsCount() < 2
                    || (known != null && known.getPhaseValue() >= answer.getPhaseValue())) {
                return;
            }
            undepositedOutcomes.add(answer);
        } else {
            undepositedOutcomes.remove(answer);
        }
        outcomes.merge(id, answer, (a, b) -> a.getPhaseValue() > b.getPhaseValue() ? a : b);
    }

    private void checkSuccessor(Reservation earlier, Reservation later) {
        if (undepositedOutcomes.contains(earlier)) {
            Outcomes.checkSuccessor(
                    earlier.toBuilder().clearEarlierRefusals().build(),
                    later.toBuilder().clearEarlierRefusals().build());
        } else {
            Outcomes.checkSuccessor(earlier, later);
        }
        verify(
                earlier.getPhase() != Phase.RELEASED
                        || (earlier.getHopsList().equals(later.getHopsList())
                                && earlier.getReleasedAtS() == later.getReleasedAtS()),
                "the release of %s has become %s",
                earlier,
                later);
    }

    private void loadRows(KeyValueStore store, DomainModel model) {
        loadTable(store, Table.CONFIG, DomainConfig.parser(), model);
        History history = new History(store);
        applyRows(Table.ALLOCATION, rows -> history.scanAllocations(0, rows::add), model);
        applyRows(Table.CHARGE, rows -> history.scanCharges(0, rows::add), model);
        loadTable(store, Table.CREDIT, LedgerEntry.parser(), model);
        loadTable(store, Table.ADJUSTMENT, LedgerEntry.parser(), model);
        loadTable(store, Table.RESERVATION, Reservation.parser(), model);
    }

    private static void loadTable(
            KeyValueStore store, Table table, Parser<? extends MessageLite> parser, DomainModel model) {
        applyRows(table, rows -> store.scan(table.getFirstKey(), table.getEndKey(), parser, rows::add), model);
    }

    /** The model needs only the table of a key, and that keys differ. */
    private static void applyRows(Table table, Consumer<List<MessageLite>> reader, DomainModel model) {
        List<MessageLite> rows = new ArrayList<>();
        reader.accept(rows);
        for (int i = 0; i < rows.size(); i++) {
            model.apply(new Write(table.createKey(i), rows.get(i)), 0);
        }
    }
}
