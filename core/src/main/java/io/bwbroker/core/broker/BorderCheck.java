package io.bwbroker.core.broker;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.disruption.OutageHandler;
import io.bwbroker.core.disruption.RelayedOutages;
import io.bwbroker.core.model.ledger.Borders;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Termination;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Fails a call with {@code CONFLICT} while any signal is still owed across the border with one neighbour. */
final class BorderCheck {
    /** Completed terminations are kept for ever, and the scan must end within the call's timeout. */
    private static final int TERMINATION_PAGE_SIZE = 32 * Sweep.PAGE_SIZE;

    private final DomainState state;
    private final StoreReader reader;
    private final BrokerEnvironment environment;
    private final RelayedOutages relayedOutages;
    private final String neighbourId;

    /** The neighbour's links that the change leaves. Their owner keeps each until the signals of its reservations have crossed. */
    private final ImmutableSet<String> remainingLinks;

    private final PendingCall<?> call;

    /** The names of the kinds of records that have been found, once for each record. */
    private final Multiset<String> findings = LinkedHashMultiset.create();

    private @Nullable Sweep<?> sweep;

    BorderCheck(
            DomainState state,
            StoreReader reader,
            BrokerEnvironment environment,
            RelayedOutages relayedOutages,
            String neighbourId,
            ImmutableSet<String> remainingLinks,
            PendingCall<?> call) {
        this.state = state;
        this.reader = reader;
        this.environment = environment;
        this.relayedOutages = relayedOutages;
        this.neighbourId = neighbourId;
        this.remainingLinks = remainingLinks;
        this.call = call;
    }

    /** Runs {@code action} in the same turn as the last step of the check. */
    void runIfUnused(Runnable action) {
        call.onTimeout(() -> {
            Objects.requireNonNull(sweep).cancel();
            call.runHandler(this::checkFindings);
        });
        scanStore(action);
    }

    /** The scans take many turns, so they are repeated if a commit, release or credit has crossed the border meanwhile. */
    private void scanStore(Runnable action) {
        List<AttemptRecord> recentBefore = listRecentAttemptRecords();
        Runnable finish = () -> call.runHandler(() -> {
            checkFindings();
            if (recentBefore.containsAll(listRecentAttemptRecords())) {
                action.run();
            } else {
                scanStore(action);
            }
        });
        // A write-off has given up everything but the capacity, and leaves a termination for each reservation.
        countAllocations(
                isWrittenOff(neighbourId)
                        ? finish
                        : () -> countUncreditedOutages(() -> countPendingCredits(() -> countTerminations(finish))));
    }

    private void countAllocations(Runnable next) {
        String borderId = neighbourId;
        long nowS = environment.getDomainTimeMs() / 1000;
        countRows(
                "allocations",
                (history, cursor) -> history.listLiveHolds(
                        cursor, nowS, hold -> Borders.crossesBorder(hold, borderId), Sweep.PAGE_SIZE),
                (Hold hold) -> losesLink(hold.getAttempt()),
                next);
    }

    /** An origin that has the notice of an outage releases the reservation at its end, for the credit. */
    private void countUncreditedOutages(Runnable next) {
        reader.readHistory(OutageHandler::listWithdrawnOutages, withdrawn -> countUncreditedOutages(withdrawn, next));
    }

    /** Nothing removes one of {@code allWithdrawn}, so it counts only for a day after the end of a reservation that its origin may have lost. */
    private void countUncreditedOutages(List<Outage> allWithdrawn, Runnable next) {
        ImmutableList<Outage> outages =
                state.getConfig().getMessage().getOutagesList().stream().collect(ImmutableList.toImmutableList());
        ImmutableList<Outage> withdrawn = ImmutableList.copyOf(allWithdrawn);
        if (outages.isEmpty() && withdrawn.isEmpty()) {
            next.run();
            return;
        }
        long minEndS = environment.getDomainTimeMs() / 1000 - Disruptions.MAX_BACKDATING_S;
        long startS = outages.stream().mapToLong(Outage::getStartS).reduce(minEndS, Math::min);
        countRows(
                "uncredited outages",
                (history, cursor) -> history.listLiveHolds(
                        cursor,
                        startS,
                        hold -> outages.stream()
                                        .anyMatch(outage -> Disruptions.isAffected(hold.getAllocation(), outage))
                                || (hold.getAllocation().getEndS() > minEndS
                                        && withdrawn.stream().anyMatch(outage -> hasInterrupted(outage, hold))),
                        Sweep.PAGE_SIZE),
                (Hold hold) -> losesOutageCredit(LocalAttempt.parseStored(hold.getAttempt(), state.getDomainId())),
                next);
    }

    /** A hold that follows the withdrawal gets no notice, even if it starts in the past. */
    private static boolean hasInterrupted(Outage withdrawn, Hold hold) {
        return withdrawn.getStartS() < Disruptions.getEndS(withdrawn)
                && hold.getDecision().getTimeMs() / 1000 < withdrawn.getWithdrawnAtS()
                && hold.getAllocation().getStartS() < Disruptions.getEndS(withdrawn)
                && Disruptions.isAffected(hold.getAllocation(), withdrawn);
    }

    /** {@code local} has an outage. Before its end it counts as an allocation. */
    private boolean losesOutageCredit(LocalAttempt local) {
        return local.getEndS() <= environment.getDomainTimeMs() / 1000
                && !isWrittenOff(local.getUpstreamDomain())
                && losesLink(local.key());
    }

    /** The outage of a further carrier shows only in its notices, which can name any attempt. */
    private long countRelayedOutages() {
        return relayedOutages.listAttempts(environment.getDomainTimeMs() / 1000).stream()
                .filter(local -> !isWrittenOff(neighbourId) && losesOutageCredit(local))
                .map(local -> reader.log().findAttemptRecord(local))
                .filter(row -> row != null && row.hasHold() && !row.hasReleasedAtS())
                .count();
    }

    private void countPendingCredits(Runnable next) {
        countRows(
                "unfinished releases",
                (history, cursor) -> history.listPage(
                        Table.PENDING_CREDIT,
                        Hold.parser(),
                        hold -> Table.PENDING_CREDIT.createKey(
                                hold.getDecision().getSeq()),
                        cursor,
                        Sweep.PAGE_SIZE),
                (Hold hold) -> losesLink(hold.getAttempt()),
                next);
    }

    /** A notice goes upstream, where a neighbour that was written off never answers it. Downstream only the release is owed. */
    private void countTerminations(Runnable next) {
        countRows(
                "unfinished terminations",
                (history, cursor) -> history.listPage(
                        Table.TERMINATION,
                        Termination.parser(),
                        row -> Table.TERMINATION.createKey(row.getReservationIdBytes()),
                        cursor,
                        TERMINATION_PAGE_SIZE),
                (Termination row) -> !row.getComplete()
                        && !row.getAttempt().isEmpty()
                        && !row.getDisruption().getWrittenOffDomain().equals(neighbourId)
                        && LocalAttempt.parseStored(row.getAttempt(), state.getDomainId())
                                .getUpstreamDomain()
                                .equals(neighbourId)
                        && losesLink(row.getAttempt()),
                next);
    }

    private <T> void countRows(String kind, Sweep.PageReader<T> pageReader, Predicate<T> filter, Runnable next) {
        sweep = new Sweep<>(reader, () -> pageReader, row -> findings.add(kind, filter.test(row) ? 1 : 0));
        sweep.setCompletionListener(next);
        sweep.start();
    }

    private void checkFindings() {
        state.getHolds().getHolds().stream()
                .filter(hold -> losesLink(hold.getAttempt()))
                .forEach(_ -> findings.add("holds"));
        findings.add("uncredited outages", (int) countRelayedOutages());
        if (!findings.isEmpty()) {
            throw new InvalidInputException(
                    Reply.Kind.CONFLICT,
                    "id",
                    findings.entrySet().stream()
                                    .map(entry -> entry.getCount() + " " + entry.getElement())
                                    .collect(Collectors.joining(" and "))
                            + " cross the border with " + neighbourId
                            + "; terminate its reservations and wait for their end, or write the neighbour off");
        }
    }

    /** Returns whether {@code attempt} crosses the border on a link that does not remain. */
    private boolean losesLink(ByteString attempt) {
        LocalAttempt local = LocalAttempt.parseStored(attempt, state.getDomainId());
        return (local.getUpstreamDomain().equals(neighbourId) && !remainingLinks.contains(local.getIngress()))
                || (local.getDownstreamDomain().equals(neighbourId) && !remainingLinks.contains(local.getEgress()));
    }

    private boolean isWrittenOff(String domainId) {
        Termination order = reader.log().findTermination(domainId);
        return order != null && order.getComplete() && order.hasDisruption() && !order.getReconnected();
    }

    private List<AttemptRecord> listRecentAttemptRecords() {
        return state.getRecentAttemptRecords().listAttemptRecords(neighbourId).stream()
                .filter(row -> losesLink(row.getHold().getAttempt()))
                .toList();
    }
}
