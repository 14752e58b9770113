package io.bwbroker.simulation.check;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import io.bwbroker.core.config.DescriptorTable;
import io.bwbroker.core.config.Directories;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Adjustments;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.core.model.store.AttemptRecordKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.ConfigChangeEntry;
import io.bwbroker.proto.CreditFigures;
import io.bwbroker.proto.Decision;
import io.bwbroker.proto.DescriptorRow;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.LinkCapacity;
import io.bwbroker.proto.MaintenanceWindow;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Overlap;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.ReplacedAllocation;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.Termination;
import io.bwbroker.simulation.federation.CommittedLog.Write;
import io.bwbroker.simulation.federation.Envelope;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One domain's committed rows in plain collections, with the invariants that concern this domain alone. It shares no
 * arithmetic with the broker.
 */
public final class DomainModel {
    final FeedChecker feeds = new FeedChecker(this);

    /** Each a reroute and a stalled change that it did not wait for. They share links only if the reroute may. */
    private final Set<Set<String>> concurrentRequestIds = new HashSet<>();

    private final String id;
    private final PriceChecker prices = new PriceChecker();
    private final Map<ByteString, Hold> holds = new LinkedHashMap<>();
    private final Map<ByteString, Allocation> allocations = new LinkedHashMap<>();
    private final Map<ByteString, AttemptRecord> attemptRecords = new HashMap<>();
    private final Map<String, Reservation> reservations = new LinkedHashMap<>();
    private final Map<String, List<LedgerEntry>> charges = new LinkedHashMap<>();
    private final Map<String, List<LedgerEntry>> credits = new LinkedHashMap<>();
    private Set<String> creditedIdsBeforeWriteOff = Set.of();
    private final Map<String, List<LedgerEntry>> adjustments = new LinkedHashMap<>();
    private final Set<String> admittedReservationIds = new HashSet<>();
    private final Set<String> refusedReservationIds = new HashSet<>();
    private final Map<ByteString, Hold> overlappingHolds = new HashMap<>();
    private final Set<List<Object>> refusals = new HashSet<>();
    private final List<Event> events = new ArrayList<>();
    private final Set<String> terminatedIds = new HashSet<>();
    private final List<DomainConfig> configs = new ArrayList<>();
    /** Every committed version of each descriptor's row, by domain ID. */
    private final Map<String, List<DescriptorRow>> descriptorRows = new HashMap<>();

    private DomainConfig config = DomainConfig.getDefaultInstance();
    /** A capacity may be lowered below the load of the past. */
    private long capacityValidFromS;

    private long decisionCount;

    /** Times of the simulation: of the entry that is being applied, by attempt, and by request or group. */
    private long entryTimeMs;

    private final Map<ByteString, Long> holdTimesMs = new HashMap<>();
    private final Map<List<String>, Long> progressTimesMs = new HashMap<>();

    DomainModel(String id) {
        this.id = id;
    }

    void setEntryTimeMs(long timeMs) {
        entryTimeMs = timeMs;
    }

    long getHoldTimeMs(Hold hold) {
        return holdTimesMs.get(hold.getAttempt());
    }

    void restartHoldTime(Hold hold, long timeMs) {
        holdTimesMs.put(hold.getAttempt(), timeMs);
    }

    void recordProgress(Reservation request, long timeMs) {
        progressTimesMs.put(createTransactionKey(request), timeMs);
    }

    /** Returns when {@code request} was recorded, or it or its group has last made progress. */
    long getProgressTimeMs(Reservation request) {
        return progressTimesMs.get(createTransactionKey(request));
    }

    private static List<String> createTransactionKey(Reservation request) {
        return List.of(request.getGroupId(), request.getGroupId().isEmpty() ? request.getRequestId() : "");
    }

    /** Writes arrive in the order of their records, so each check sees the state that the leader decided on. */
    void apply(Write write, long pastEndS) {
        ByteString key = write.key();
        switch (write.value()) {
            case null -> {
                holds.remove(key);
                allocations.remove(key);
            }
            case Hold hold when key.startsWith(Table.HOLD.getFirstKey()) -> addHold(key, hold);
            case Allocation allocation -> {
                allocations.put(key, allocation);
                checkCapacity(allocation.getLinksList());
            }
            case AttemptRecord attemptRecord -> putAttemptRecord(AttemptRecordKeys.getAttempt(key), attemptRecord);
            case Reservation reservation
            when key.startsWith(Table.RESERVATION.getFirstKey()) -> putReservation(reservation);
            case LedgerEntry entry
            when Table.ADJUSTMENT.containsKey(key) ->
                adjustments
                        .computeIfAbsent(entry.getReservationId(), _ -> new ArrayList<>())
                        .add(entry);
            case LedgerEntry _ when Table.ADJUSTED_CREDIT.containsKey(key) -> {}
            case LedgerEntry entry ->
                (key.startsWith(Table.CHARGE.getFirstKey()) ? charges : credits)
                        .computeIfAbsent(entry.getReservationId(), _ -> new ArrayList<>())
                        .add(entry);
            case Decision decision -> {
                verify(decision.getSeq() == ++decisionCount, "%s skips a seq before %s", id, decision);
                if (decision.getAdmitted()) {
                    admittedReservationIds.add(decision.getReservationId());
                } else {
                    refusedReservationIds.add(decision.getReservationId());
                    // The origin's own refusal of a route is progress without a signal.
                    Reservation request = reservations.get(decision.getReservationId());
                    if (request != null) {
                        recordProgress(request, entryTimeMs);
                    }
                }
            }
            case ConfigChangeEntry _ -> capacityValidFromS = pastEndS;
            case DomainConfig newConfig -> {
                config = newConfig;
                configs.add(newConfig);
                checkCapacity(config.getCapacitiesList().stream()
                        .map(LinkCapacity::getId)
                        .toList());
            }
            case DescriptorRow row ->
                descriptorRows
                        .computeIfAbsent(row.getPublication().getDomain().getId(), _ -> new ArrayList<>())
                        .add(row);
            case Feed feed -> feeds.putFeed(feed);
            case Event event -> {
                events.add(event);
                feeds.addEvent(event);
            }
            // A write-off can end an earlier attempt of the request. DeadCarrierChecker checks those.
            case Termination termination
            when termination.getDisruption().getWrittenOffDomain().isEmpty() ->
                terminatedIds.add(termination.getReservationId());
            default -> {}
        }
    }

    private boolean hasOutage(String linkId, long startS, long endS) {
        return config.getOutagesList().stream()
                .anyMatch(outage -> outage.getLink().equals(linkId)
                        && !outage.hasWithdrawnAtS()
                        && outage.getStartS() < endS
                        && startS < outage.getEndS());
    }

    /** Returns the events of the customer and of the operators, in the order of the log. */
    public List<Event> listEvents() {
        return events;
    }

    boolean hasTerminated(String reservationId) {
        return terminatedIds.contains(reservationId);
    }

    List<Allocation> listAllocations() {
        return List.copyOf(allocations.values());
    }

    DomainConfig getConfig() {
        return config;
    }

    private void addHold(ByteString key, Hold hold) {
        verify(
                findHold(hold.getAttempt()) == null && !attemptRecords.containsKey(hold.getAttempt()),
                "%s holds again for attempt=%s",
                id,
                hold.getDecision().getAttempt());
        holds.put(key, hold);
        holdTimesMs.put(hold.getAttempt(), entryTimeMs);
        overlappingHolds.compute(hold.getAttempt(), (_, _) -> hold.getOverlapsCount() > 0 ? hold : null);
        Allocation allocation = hold.getAllocation();
        checkOverlaps(hold);
        checkCapacity(allocation.getLinksList());
        checkNoLoadDuringOutages(hold);
        prices.checkHold(hold, config.getTerms().getPricing(), entryTimeMs);

        String upstream = hold.getUpstreamDomain();
        if (!upstream.isEmpty() && config.getTerms().getAdmission().hasMaxHoldsPerNeighbour()) {
            long holdCount = holds.values().stream()
                    .filter(other -> other.getUpstreamDomain().equals(upstream))
                    .count();
            verify(
                    holdCount <= config.getTerms().getAdmission().getMaxHoldsPerNeighbour(),
                    "holdCount=%s of %s exceeds its quota in %s",
                    holdCount,
                    upstream,
                    id);
        }
    }

    /** During an outage, {@code hold} may only keep the load of its own predecessor on that link, and must share all of it. */
    private void checkNoLoadDuringOutages(Hold hold) {
        List<Allocation> loads = listLoad(hold).toList();
        Allocation allocation = hold.getAllocation();
        for (Outage outage : config.getOutagesList()) {
            long startS = Math.max(allocation.getStartS(), outage.getStartS());
            long endS = Math.min(allocation.getEndS(), outage.getEndS());
            verify(
                    outage.hasWithdrawnAtS()
                            || startS >= endS
                            || !allocation.getLinksList().contains(outage.getLink())
                            || streamPredecessors(hold)
                                    .anyMatch(own -> own.getLinksList().contains(outage.getLink())
                                            && own.getStartS() <= startS
                                            && endS <= own.getEndS()
                                            && allocation.getMbps() <= own.getMbps()),
                    "%s sells %s during %s",
                    id,
                    hold,
                    outage);
            List<Allocation> linkLoads = loads.stream()
                    .filter(load ->
                            !outage.hasWithdrawnAtS() && load.getLinksList().contains(outage.getLink()))
                    .toList();
            verify(
                    linkLoads.stream()
                            .flatMap(load -> Stream.of(load.getStartS(), load.getEndS(), outage.getStartS()))
                            .filter(timeS -> outage.getStartS() <= timeS && timeS < outage.getEndS())
                            .allMatch(timeS -> linkLoads.stream()
                                            .filter(load -> load.getStartS() <= timeS && timeS < load.getEndS())
                                            .mapToLong(Allocation::getMbps)
                                            .sum()
                                    == 0),
                    "%s adds the load of %s during %s",
                    id,
                    hold,
                    outage);
        }
    }

    /** Returns the allocation that {@code hold} replaces, and any that a release splits and whose later part it is. */
    private Stream<Allocation> streamPredecessors(Hold hold) {
        return Stream.concat(
                Stream.ofNullable(findReplaced(hold.getContext().getReplacedAttempt())),
                hold.getContext().getSiblings().getReplacedAllocationsList().stream()
                        .filter(ReplacedAllocation::getSplit)
                        .flatMap(split -> Stream.ofNullable(findReplaced(split.getAttempt())))
                        .filter(split -> split.getEndS() == hold.getAllocation().getEndS()));
    }

    /** Returns whether the hold, the release time and the credits stay as they are. */
    private static boolean keepsAmounts(AttemptRecord previous, AttemptRecord attemptRecord) {
        int previousCount = previous.getReleaseReceiptsCount();
        if (!previous.hasReleasedAtS()) {
            return previous.hasHold()
                    && attemptRecord.equals(previous.toBuilder()
                            .clearOutageCopies()
                            .addAllOutageCopies(attemptRecord.getOutageCopiesList())
                            .build());
        }
        return attemptRecord.getReleaseReceiptsCount() >= previousCount
                && keepsDisruptions(previous.getDisruptionsList(), attemptRecord.getDisruptionsList())
                && attemptRecord.equals(
                        (ReleaseStatuses.isPresumed(previous) && !ReleaseStatuses.isPresumed(attemptRecord)
                                        ? ReleaseStatuses.endPresumption(previous)
                                        : previous.toBuilder())
                                .setAwaitsUpstreamRelease(
                                        previous.getAwaitsUpstreamRelease() && attemptRecord.getAwaitsUpstreamRelease())
                                .clearDisruptions()
                                .addAllDisruptions(attemptRecord.getDisruptionsList())
                                .addAllReleaseReceipts(attemptRecord
                                        .getReleaseReceiptsList()
                                        .subList(previousCount, attemptRecord.getReleaseReceiptsCount()))
                                .build());
    }

    private boolean isPresumedUpstream(AttemptRecord attemptRecord, Attempt attempt) {
        return attemptRecord.hasPresumerIndex()
                && attemptRecord.getPresumerIndex() < attempt.getDomainsList().indexOf(id);
    }

    /** Returns whether the figures of {@code previous} are still the present ones, or the last of the earlier ones. */
    private static boolean isAdjustment(AttemptRecord previous, AttemptRecord attemptRecord) {
        List<CreditFigures> previousFigures = Adjustments.listFigures(previous);
        return ReleaseStatuses.isCredited(previous)
                && ReleaseStatuses.isCredited(attemptRecord)
                && previous.getHold().equals(attemptRecord.getHold())
                && (previousFigures.equals(attemptRecord.getEarlierFiguresList())
                        || previousFigures.equals(Adjustments.listFigures(attemptRecord)));
    }

    /** A credited record only gains disruptions. A termination may turn out to be earlier, or to have ended an unconfirmed attempt. */
    private static boolean keepsDisruptions(List<Disruption> previous, List<Disruption> disruptions) {
        return disruptions.size() >= previous.size()
                && IntStream.range(0, previous.size()).allMatch(index -> {
                    Disruption later = disruptions.get(index);
                    Disruption.Builder expected = previous.get(index).toBuilder();
                    if (expected.getLink().isEmpty()) {
                        expected.setStartS(Math.min(expected.getStartS(), later.getStartS()))
                                .setUnconfirmed(expected.getUnconfirmed() || later.getUnconfirmed());
                    }
                    return later.equals(expected.build());
                });
    }

    private void putAttemptRecord(ByteString attemptKey, AttemptRecord attemptRecord) {
        AttemptRecord previous = attemptRecords.put(attemptKey, attemptRecord);
        Attempt attempt = Envelope.parseAttempt(attemptKey);
        verify(
                previous == null
                        || (previous.hasHold()
                                && !previous.hasReleasedAtS()
                                && (attemptRecord.hasReleasedAtS()
                                        || (attemptRecord.getAllocationFreed() && !previous.getAllocationFreed())))
                        || (ReleaseStatuses.awaitsCredit(previous)
                                && (previous.getReleasedAtS() == attemptRecord.getReleasedAtS()
                                        || isPresumedUpstream(attemptRecord, attempt)))
                        || keepsAmounts(previous, attemptRecord)
                        || (isPresumedUpstream(attemptRecord, attempt) && isAdjustment(previous, attemptRecord)),
                "%s replaces the tombstone %s with %s",
                id,
                previous,
                attemptRecord);
        // A relayed refusal is checked in the domain that has made it.
        if (attemptRecord.getRefusal().getDomain().equals(id)) {
            Refusal refusal = attemptRecord.getRefusal();
            refusals.add(List.of(Envelope.getReservationId(attempt), refusal));
            verify(
                    refusal.getReason() != Refusal.Reason.CAPACITY
                            || refusal.getRule().equals("group")
                            || hasOutage(refusal.getLink(), attempt.getStartS(), attempt.getEndS())
                            || computeUncommittedMbps(refusal.getLink(), attempt.getStartS(), attempt.getEndS())
                                    < attempt.getMbps(),
                    "%s refuses for capacity although committed reservations leave capacity for %s",
                    id,
                    attempt);
        }
    }

    private void putReservation(Reservation reservation) {
        Reservation previous =
                reservations.put(id + '/' + reservation.getCustomer() + '/' + reservation.getRequestId(), reservation);
        if (previous != null) {
            Outcomes.checkSuccessor(previous, reservation);
        } else {
            recordProgress(reservation, entryTimeMs);
        }
        feeds.checkReservation(previous, reservation);
        if (previous == null && reservation.getRequest().getReroute()) {
            reservations.values().stream()
                    .filter(Outcomes::isPending)
                    .forEach(stalled -> concurrentRequestIds.add(
                            ImmutableSet.of(stalled.getRequestId(), reservation.getRequestId())));
        }
        if (Reservations.isBooked(reservation)
                && previous != null
                && previous.getPhase() == Reservation.Phase.COMMITTING) {
            checkDiversity(reservation);
        }
    }

    /** A backup is diverse from what its primary is when it is confirmed, and so is a reroute from the backups. */
    private void checkDiversity(Reservation confirmed) {
        Reservation named = findReservation(
                CheckedClient.getReservationId(id, confirmed.getRequest().getDiverseFrom()));
        boolean avoidsBackups = confirmed.getRequest().getReroute()
                && Reservations.isPrimary(confirmed)
                && !confirmed.getMayShareLinks();
        if (named != null || avoidsBackups) {
            for (Reservation other : reservations.values()) {
                boolean avoided = named != null
                        ? isSameLeg(other, named)
                        : other.getFeedId().equals(confirmed.getFeedId()) && !Reservations.isPrimary(other);
                verify(
                        !avoided
                                || !Reservations.isBooked(other)
                                || isSameLeg(other, confirmed)
                                || !Reservations.overlap(other, confirmed)
                                || (other.getMayShareLinks()
                                        && concurrentRequestIds.contains(
                                                ImmutableSet.of(other.getRequestId(), confirmed.getRequestId())))
                                || RequestChecker.areDiverse(other, confirmed),
                        "%s is not diverse from %s",
                        confirmed,
                        other);
            }
        }
    }

    private static boolean isSameLeg(Reservation first, Reservation second) {
        return Reservations.getFeedId(first).equals(Reservations.getFeedId(second))
                && first.getLegId().equals(second.getLegId());
    }

    private void checkCapacity(List<String> linkIds) {
        for (String linkId : linkIds) {
            List<Allocation> load = Stream.concat(
                            listCommittedLoad().stream(),
                            holds.values().stream().flatMap(this::listLoad))
                    .toList();
            long freeMbps = computeRemainingMbps(linkId, load, capacityValidFromS, Long.MAX_VALUE);
            verify(freeMbps >= 0, "%s has overbooked linkId=%s: freeMbps=%s", id, linkId, freeMbps);
        }
    }

    /** A committed replacement still shares its load with the old allocation, until either is freed. */
    private List<Allocation> listCommittedLoad() {
        List<Allocation> load = new ArrayList<>(allocations.values());
        streamCommittedOverlappingHolds().forEach(hold -> listLoad(hold).skip(1).forEach(load::add));
        return load;
    }

    private Stream<Hold> streamCommittedOverlappingHolds() {
        return overlappingHolds.values().stream().filter(hold -> allocations.containsValue(hold.getAllocation()));
    }

    /** The load that a hold shares counts once, so it is subtracted while its replaced reservation is allocated. */
    private Stream<Allocation> listLoad(Hold hold) {
        return Stream.concat(
                Stream.of(hold.getAllocation()),
                hold.getOverlapsList().stream()
                        .filter(overlap -> findReplaced(overlap.getAttempt()) != null)
                        .flatMap(overlap -> overlap.getLoadsList().stream())
                        .map(load -> load.toBuilder().setMbps(-load.getMbps()).build()));
    }

    /** A hold shares load only with the allocations that it names, at most its own load, and no load that is already shared. */
    private void checkOverlaps(Hold hold) {
        checkCovers(hold.getAllocation(), hold.getOverlapsList().stream());
        for (Overlap overlap : hold.getOverlapsList()) {
            ByteString replacedKey = overlap.getAttempt();
            verify(
                    findReplaced(replacedKey) != null
                            && (hold.getContext().getReplacedAttempt().equals(replacedKey)
                                    || hold.getContext().getSiblings().getReplacedAllocationsList().stream()
                                            .anyMatch(replacedAttempt ->
                                                    replacedAttempt.getAttempt().equals(replacedKey))),
                    "%s has no right to the overlaps of %s",
                    id,
                    hold);
            checkCovers(
                    findReplaced(replacedKey),
                    Stream.concat(holds.values().stream(), streamCommittedOverlappingHolds())
                            .flatMap(other -> other.getOverlapsList().stream())
                            .filter(other -> other.getAttempt().equals(replacedKey)));
        }
    }

    private void checkCovers(Allocation allocation, Stream<Overlap> overlaps) {
        List<Allocation> loads =
                overlaps.flatMap(overlap -> overlap.getLoadsList().stream()).toList();
        for (Allocation load : loads) {
            long sumMbps = loads.stream()
                    .filter(other -> other.getLinksList().equals(load.getLinksList())
                            && other.getStartS() <= load.getStartS()
                            && load.getStartS() < other.getEndS())
                    .mapToLong(Allocation::getMbps)
                    .sum();
            verify(
                    load.getLinksCount() == 1
                            && allocation.getLinksList().contains(load.getLinks(0))
                            && allocation.getStartS() <= load.getStartS()
                            && load.getEndS() <= allocation.getEndS()
                            && sumMbps <= allocation.getMbps(),
                    "the shared loads %s exceed %s",
                    loads,
                    allocation);
        }
    }

    private Allocation findReplaced(ByteString attemptKey) {
        AttemptRecord attemptRecord = attemptRecords.get(attemptKey);
        return attemptRecord == null
                        || !attemptRecord.hasHold()
                        || !allocations.containsValue(attemptRecord.getHold().getAllocation())
                ? null
                : attemptRecord.getHold().getAllocation();
    }

    /** Returns the least capacity that committed reservations leave on a link of this domain in the interval. */
    public long computeUncommittedMbps(String linkId, long startS, long endS) {
        return computeRemainingMbps(linkId, listCommittedLoad(), startS, endS);
    }

    /** The remainder only falls where an allocation or a maintenance window starts, so it tries those instants. */
    private long computeRemainingMbps(String linkId, Collection<Allocation> allLoad, long startS, long endS) {
        List<Allocation> load = allLoad.stream()
                .filter(allocation -> allocation.getLinksList().contains(linkId))
                .toList();
        List<MaintenanceWindow> windows = config.getMaintenanceWindowsList().stream()
                .filter(window -> window.getLink().equals(linkId))
                .toList();
        Set<Long> instantsS = new HashSet<>(Set.of(startS));
        load.forEach(
                allocation -> instantsS.add(allocation.getMbps() > 0 ? allocation.getStartS() : allocation.getEndS()));
        windows.forEach(window -> instantsS.add(window.getStartS()));
        instantsS.removeIf(timeS -> timeS < startS || timeS >= endS);
        long leastMbps = Long.MAX_VALUE;
        for (long timeS : instantsS) {
            long remainingMbps = getCapacityMbps(linkId);
            for (MaintenanceWindow window : windows) {
                if (window.getStartS() <= timeS && timeS < window.getEndS()) {
                    remainingMbps = Math.min(remainingMbps, window.getCapacityMbps());
                }
            }
            for (Allocation allocation : load) {
                if (allocation.getStartS() <= timeS && timeS < allocation.getEndS()) {
                    remainingMbps = Math.subtractExact(remainingMbps, allocation.getMbps());
                }
            }
            leastMbps = Math.min(leastMbps, remainingMbps);
        }
        return leastMbps;
    }

    private long getCapacityMbps(String linkId) {
        return config.getCapacitiesList().stream()
                .filter(capacity -> capacity.getId().equals(linkId))
                .findFirst()
                .orElseThrow(() -> new AssertionError(id + " has booked linkId=" + linkId + " of another domain"))
                .getCapacityMbps();
    }

    /** Returns null if there is none, as the other find methods do. */
    public Hold findHold(ByteString attemptKey) {
        return holds.values().stream()
                .filter(hold -> hold.getAttempt().equals(attemptKey))
                .findFirst()
                .orElse(null);
    }

    public AttemptRecord findAttemptRecord(ByteString attemptKey) {
        return attemptRecords.get(attemptKey);
    }

    public Reservation findReservation(String reservationId) {
        return reservations.get(reservationId);
    }

    public boolean hasCommitted(ByteString attemptKey) {
        return attemptRecords.containsKey(attemptKey)
                && attemptRecords.get(attemptKey).hasHold();
    }

    /** The domain's own part is one row, and each other descriptor has a row. */
    boolean hasCommitted(DomainConfig expectedConfig) {
        return configs.contains(Directories.removeOtherDescriptors(id, expectedConfig))
                && expectedConfig.getDirectory().getDomainsList().stream()
                        .filter(descriptor -> !descriptor.getId().equals(id))
                        .allMatch(descriptor -> hasDescriptorRow(
                                descriptor.getId(),
                                row -> listEffectiveDescriptors(row).contains(descriptor)));
    }

    /** Returns whether the row that an import or a removal of a descriptor writes is committed. Any other change has none. */
    boolean hasCommittedDescriptorRow(ConfigChange change) {
        return switch (change.getChangeCase()) {
            case PUT_DESCRIPTOR ->
                hasDescriptorRow(
                        change.getPutDescriptor().getId(),
                        row -> row.getTrust() == DescriptorRow.Trust.IMPORTED
                                && row.getPublication().getDomain().equals(change.getPutDescriptor()));
            case REMOVE_DESCRIPTOR ->
                hasDescriptorRow(change.getRemoveDescriptor(), row -> row.getTrust() == DescriptorRow.Trust.REMOVED);
            default -> true;
        };
    }

    private boolean hasDescriptorRow(String domainId, Predicate<DescriptorRow> matches) {
        return descriptorRows.getOrDefault(domainId, List.of()).stream().anyMatch(matches);
    }

    /** Returns the descriptor of {@code row} as a directory has it, or none if it is removed. */
    private static List<DomainDescriptor> listEffectiveDescriptors(DescriptorRow row) {
        return DescriptorTable.EMPTY
                .withRows(List.of(row), List.of())
                .createDirectory(DomainDescriptor.getDefaultInstance())
                .getDomainsList();
    }

    public long getChargeCount() {
        return charges.values().stream().mapToLong(List::size).sum();
    }

    boolean hasEverHeld(ByteString attemptKey) {
        return holdTimesMs.containsKey(attemptKey);
    }

    boolean hasRefusalDecision(String reservationId) {
        return refusedReservationIds.contains(reservationId);
    }

    /** Requires that a change of an outage withdraws the earlier one in the same entry. */
    void checkOutageIds() {
        Map<String, Long> serialsById = new HashMap<>();
        for (Outage outage : config.getOutagesList()) {
            long serial = outage.getRiskGroup().isEmpty() ? outage.getSerial() : outage.getFirstSerial();
            verify(
                    outage.hasWithdrawnAtS() || serialsById.computeIfAbsent(outage.getId(), _ -> serial) == serial,
                    "%s has a second %s",
                    id,
                    outage);
        }
    }

    /** Requires that the members of each group are all undecided, all refused or all decided. */
    void checkGroups() {
        Map<String, Phase> phasesByGroup = new HashMap<>();
        for (Reservation member : reservations.values()) {
            Phase phase = member.getPhase() == Phase.UNDECIDED || member.getPhase() == Phase.REFUSED
                    ? member.getPhase()
                    : Phase.CONFIRMED;
            verify(
                    member.getGroupId().isEmpty()
                            || phasesByGroup.computeIfAbsent(member.getGroupId(), _ -> phase) == phase,
                    "the group of %s is split",
                    member);
        }
    }

    boolean hasAdmitted(String reservationId) {
        return admittedReservationIds.contains(reservationId);
    }

    boolean hasRefused(String reservationId, Refusal refusal) {
        return refusals.contains(List.of(reservationId, refusal));
    }

    public List<Hold> listHolds() {
        return List.copyOf(holds.values());
    }

    public List<Allocation> listAllocations(String reservationId) {
        return allocations.values().stream()
                .filter(allocation -> allocation.getReservationId().equals(reservationId))
                .toList();
    }

    public List<LedgerEntry> listCharges(String reservationId) {
        return charges.getOrDefault(reservationId, List.of());
    }

    public List<LedgerEntry> listCredits(String reservationId) {
        return credits.getOrDefault(reservationId, List.of());
    }

    void recordWriteOff() {
        creditedIdsBeforeWriteOff = Set.copyOf(credits.keySet());
    }

    boolean hasCreditedBeforeWriteOff(String reservationId) {
        return creditedIdsBeforeWriteOff.contains(reservationId);
    }

    /** Returns each credit of {@code reservationId} with the amounts of its adjustments added, and with the billing times of the last. */
    public List<LedgerEntry> listAdjustedCredits(String reservationId) {
        return listCredits(reservationId).stream()
                .map(credit -> {
                    LedgerEntry sum = credit;
                    for (LedgerEntry adjustment : adjustments.getOrDefault(reservationId, List.of())) {
                        sum = adjustment.toBuilder()
                                .setAmountMicros(sum.getAmountMicros() + adjustment.getAmountMicros())
                                .setDownstreamMicros(sum.getDownstreamMicros() + adjustment.getDownstreamMicros())
                                .build();
                    }
                    return sum;
                })
                .toList();
    }

    public Map<String, Reservation> getReservations() {
        return reservations;
    }

    public String getId() {
        return id;
    }
}
