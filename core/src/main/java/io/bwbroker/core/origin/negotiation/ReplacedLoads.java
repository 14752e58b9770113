package io.bwbroker.core.origin.negotiation;

import com.google.common.collect.Lists;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.calendar.SharedLoads;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.origin.requests.RequestResolver;
import io.bwbroker.core.signalling.ReplacementProofs;
import io.bwbroker.core.signalling.SignalValidator;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.AttemptContext;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.ReplacedAllocation;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Siblings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The reservations that a group replaces or releases, whose load counts as free for all of its members. A context has no space for all of them,
 * so the origin repeats the domains' calculation of what each hold shares, and names those that have load left to share.
 */
public final class ReplacedLoads {
    /** A domain's result differs from the origin's while it has holds of aborted attempts, so a few more replaced reservations are named. */
    private static final int MAX_SPARE_COUNT = 16;
    /** The length prefix of {@code AttemptContext.siblings} grows with the replaced reservations. */
    static final int LENGTH_PREFIX_BYTES = 2;

    /** No request ID has a slash. */
    private static final String NO_SUCCESSOR_ID = "/";

    /** {@code load} has all links of the path. {@code sharedLoads} is what the held members share of it. */
    private record Replaced(
            ByteString attempt,
            String successorId,
            boolean hasRemainder,
            AttemptRecord attemptRecord,
            Allocation load,
            List<Allocation> sharedLoads) {}

    private final Map<ByteString, Replaced> replacedByAttempt = new LinkedHashMap<>();
    /** One element for each member, and then for each freed reservation. */
    private final List<@Nullable Replaced> replacedByIndex = new ArrayList<>();

    /** {@code freed} is a result of {@link #listFreed}. */
    public ReplacedLoads(
            DomainState state, RequestResolver resolver, List<Reservation> members, List<Reservation> freed) {
        for (Reservation member : members) {
            AttemptRecord replaced =
                    member.getRequest().hasReplaces() ? resolver.findReplacedAttemptRecord(member) : null;
            addReplaced(createReplaced(state, replaced, member.getRequestId(), member.getRemainder()));
        }
        freed.forEach(released ->
                addReplaced(createReplaced(state, resolver.findBookedAttemptRecord(released), NO_SUCCESSOR_ID, false)));
    }

    private ReplacedLoads() {}

    /** Returns the loads of the siblings of the member at {@code memberIndex}, without reading them again. Neither may record a hold. */
    ReplacedLoads withoutMember(int memberIndex) {
        ReplacedLoads siblings = new ReplacedLoads();
        for (int index = 0; index < replacedByIndex.size(); index++) {
            siblings.addReplaced(index == memberIndex ? null : replacedByIndex.get(index));
        }
        return siblings;
    }

    /** Returns those of {@code releases} whose load one of {@code members} could share. */
    public static List<Reservation> listFreed(List<Reservation> members, List<Reservation> releases) {
        RangeSet<Long> time = TreeRangeSet.create(Lists.transform(members, Reservations::getInterval));
        return releases.stream()
                .filter(released -> time.intersects(Reservations.getInterval(released)))
                .limit(Limits.MAX_GROUP_SIZE)
                .toList();
    }

    private static @Nullable Replaced createReplaced(
            DomainState state, @Nullable AttemptRecord attemptRecord, String successorId, boolean hasRemainder) {
        if (attemptRecord == null) {
            return null;
        }
        LocalAttempt old = LocalAttempt.parseStored(attemptRecord.getHold().getAttempt(), state.getDomainId());
        return new Replaced(
                old.key(), successorId, hasRemainder, attemptRecord, createLoad(old.attempt()), new ArrayList<>());
    }

    private void addReplaced(@Nullable Replaced replaced) {
        replacedByIndex.add(replaced);
        if (replaced != null) {
            replacedByAttempt.put(replaced.attempt, replaced);
        }
    }

    /** Returns whether another member replaces, or the group releases, a reservation that occupies {@code linkId} during the interval of {@code member}. */
    public boolean hasLoadOnLink(Reservation member, String linkId) {
        return streamReplaced(member.getRequestId(), member.getStartS(), member.getEndS())
                .anyMatch(replaced -> replaced.load.getLinksList().contains(linkId));
    }

    /** Returns {@code local} with as many replaced reservations as it needs and its context has space for. */
    public LocalAttempt addReplacedAttempts(LocalAttempt local) {
        Allocation load = createLoad(local.attempt());
        SharedLoads sharedLoads = new SharedLoads(load);
        Replaced own = replacedByAttempt.get(local.context().getReplacedAttempt());
        if (own != null) {
            sharedLoads.shareLoads(own.load, own.sharedLoads);
        }
        List<Replaced> needed = new ArrayList<>();
        List<Replaced> spare = new ArrayList<>();
        streamReplaced(local.attempt().getRequestId(), load.getStartS(), load.getEndS())
                .filter(replaced -> !Collections.disjoint(replaced.load.getLinksList(), load.getLinksList()))
                .forEach(replaced -> (sharedLoads
                                        .shareLoads(replaced.load, replaced.sharedLoads)
                                        .isEmpty()
                                ? spare
                                : needed)
                        .add(replaced));
        AttemptContext.Builder context = local.context().toBuilder();
        int byteCount = local.context().getSerializedSize() + LENGTH_PREFIX_BYTES;
        for (Replaced replaced : Stream.concat(needed.stream(), spare.stream().limit(MAX_SPARE_COUNT))
                .toList()) {
            ReplacedAllocation replacedAttempt =
                    ReplacementProofs.createReplacedAllocation(replaced.attemptRecord, local.key()).toBuilder()
                            .setSplit(replaced.hasRemainder)
                            .build();
            byteCount +=
                    CodedOutputStream.computeMessageSize(Siblings.REPLACED_ALLOCATIONS_FIELD_NUMBER, replacedAttempt);
            if (byteCount > SignalValidator.MAX_CONTEXT_BYTES) {
                break;
            }
            context.getSiblingsBuilder().addReplacedAllocations(replacedAttempt);
        }
        return local.withContext(context.build());
    }

    /** Records what {@code local}, for which every domain has voted, shares. */
    public void recordHold(LocalAttempt local) {
        SharedLoads sharedLoads = new SharedLoads(createLoad(local.attempt()));
        Stream.concat(
                        Stream.of(local.context().getReplacedAttempt()),
                        local.context().getSiblings().getReplacedAllocationsList().stream()
                                .map(ReplacedAllocation::getAttempt))
                .flatMap(attempt -> Stream.ofNullable(replacedByAttempt.get(attempt)))
                .forEach(replaced ->
                        replaced.sharedLoads.addAll(sharedLoads.shareLoads(replaced.load, replaced.sharedLoads)));
    }

    public boolean isEmpty() {
        return replacedByAttempt.isEmpty();
    }

    public void clearHolds() {
        replacedByAttempt.values().forEach(replaced -> replaced.sharedLoads.clear());
    }

    private Stream<Replaced> streamReplaced(String requestId, long startS, long endS) {
        return replacedByAttempt.values().stream()
                .filter(replaced -> !replaced.successorId.equals(requestId)
                        && replaced.load.getStartS() < endS
                        && startS < replaced.load.getEndS());
    }

    public static Allocation createLoad(Attempt attempt) {
        return Allocation.newBuilder()
                .addLinks(attempt.getSource())
                .addAllLinks(attempt.getLinksList())
                .addLinks(attempt.getDestination())
                .setMbps(attempt.getMbps())
                .setStartS(attempt.getStartS())
                .setEndS(attempt.getEndS())
                .build();
    }
}
