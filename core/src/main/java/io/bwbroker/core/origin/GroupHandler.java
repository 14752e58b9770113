package io.bwbroker.core.origin;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.origin.PendingCalls.PendingCall;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers the calls about groups of reservations. */
public record GroupHandler(
        DomainState state, LeaderLog log, StoreReader reader, Coordinator coordinator, CustomerHandler customers) {
    private static final int MAX_BACKUP_DEPTH = 4;

    /** {@code requests} are by request ID, in the order of the body. */
    public void reserve(
            String customer, String groupId, Map<String, ReservationRequest> requests, PendingCall<GroupStatus> call) {
        Identifiers.checkRequestId("group_id", groupId);
        InvalidInputException.checkRange("number of reservations", requests.size(), 1, Limits.MAX_GROUP_SIZE);
        Map<String, ReservationRequest> normalized = new LinkedHashMap<>();
        requests.forEach((requestId, request) -> runForMember(requestId, () -> {
            Identifiers.checkRequestId("request_id", requestId);
            normalized.put(requestId, RequestSyntax.normalizeBooking(request));
        }));
        Group group = Group.newBuilder()
                .setCustomer(customer)
                .setGroupId(groupId)
                .addAllRequestIds(requests.keySet())
                .build();
        call.onTimeout(() -> call.runHandler(() -> answerPending(group, normalized, call)));
        loadAndStart(group, normalized, call);
    }

    private void loadAndStart(Group group, Map<String, ReservationRequest> requests, PendingCall<GroupStatus> call) {
        List<ByteString> keys = new ArrayList<>(listMemberKeys(group));
        keys.add(createKey(group));
        requests.values().stream()
                .map(RequestSyntax::findReferencedId)
                .filter(Objects::nonNull)
                .forEach(requestId -> keys.add(StoreKeys.createReservationKey(group.getCustomer(), requestId)));
        loadKeys(keys.iterator(), call, () -> startOrJoin(group, requests, call));
    }

    public void getGroup(String customer, String groupId, PendingCall<GroupStatus> call) {
        Identifiers.checkRequestId("group_id", groupId);
        ByteString key = StoreKeys.createGroupKey(customer, groupId);
        customers.load(key, call, () -> {
            Group group = log.findGroup(key);
            if (group == null) {
                throw new InvalidInputException(
                        Reply.Kind.NOT_FOUND, "group_id", "this origin has no group " + groupId);
            }
            loadKeys(listMemberKeys(group).iterator(), call, () -> {
                if (listMembers(group).size() < group.getRequestIdsCount()) {
                    throw new InvalidInputException(
                            Reply.Kind.NOT_FOUND,
                            "group_id",
                            "this origin has lost members of " + groupId + "; repeat its request");
                }
                answerAfter(group, coordinator::findUncertainOperation, call);
            });
        });
    }

    private void startOrJoin(Group group, Map<String, ReservationRequest> requests, PendingCall<GroupStatus> call) {
        if (isRepetition(group, requests)) {
            answerAfter(group, this::findPendingOperation, call);
        } else {
            startMissingMembers(group, requests, call);
        }
    }

    /**
     * Returns whether every member is stored.
     *
     * @throws InvalidInputException if the group's ID or that of a member was used with other parameters
     */
    private boolean isRepetition(Group group, Map<String, ReservationRequest> requests) {
        Group stored = log.findGroup(createKey(group));
        List<Reservation> existing = listMembers(group);
        for (Reservation member : existing) {
            if (stored == null || !member.getGroupId().equals(group.getGroupId())) {
                throw new InvalidInputException(
                        Reply.Kind.PARAMETER_MISMATCH,
                        "request_id",
                        member.getRequestId() + " was used outside this group");
            }
            RequestSyntax.checkRepetition(member, Objects.requireNonNull(requests.get(member.getRequestId())));
        }
        if (stored != null && !hasSameMembers(stored, requests.keySet())) {
            throw new InvalidInputException(
                    Reply.Kind.PARAMETER_MISMATCH,
                    "group_id",
                    group.getGroupId() + " was used with other reservations");
        }
        return existing.size() == requests.size();
    }

    /** An empty request ID in {@code stored} matches any. */
    private static boolean hasSameMembers(Group stored, Set<String> requestIds) {
        return stored.getRequestIdsCount() == requestIds.size()
                && stored.getRequestIdsList().stream().allMatch(id -> id.isEmpty() || requestIds.contains(id));
    }

    /** All members are missing, or those that no neighbour has returned in a recovery. */
    private void startMissingMembers(
            Group group, Map<String, ReservationRequest> requests, PendingCall<GroupStatus> call) {
        RequestResolver resolver = coordinator.getResolver();
        List<Reservation> members = new ArrayList<>();
        Map<String, ReservationRequest> missing = Maps.filterKeys(
                requests, id -> log.findReservation(StoreKeys.createReservationKey(group.getCustomer(), id)) == null);
        missing.forEach((requestId, request) -> runForMember(
                requestId,
                () -> members.add(resolver.resolve(group.getCustomer(), requestId, request).toBuilder()
                        .setGroupId(group.getGroupId())
                        .build())));
        members.replaceAll(member -> joinMovedChain(member, members));
        Set<String> changedIds = new HashSet<>();
        for (Reservation member : members) {
            if (customers.awaitOtherChange(member, call, () -> startOrJoin(group, requests, call))) {
                return;
            }
            runForMember(member.getRequestId(), () -> checkMember(member, members, changedIds));
        }
        RequestQueue.Permit permit = coordinator
                .getFlowControl()
                .admitSetups(call, members.getFirst(), members.size(), () -> loadAndStart(group, requests, call));
        if (permit != null) {
            coordinator.startTransaction(group, members, permit);
            answerAfter(group, this::findPendingOperation, call);
        }
    }

    /** An extension that is replaced together with the root of its chain extends the new root. */
    private Reservation joinMovedChain(Reservation member, List<Reservation> members) {
        if (!member.getRequest().hasReplaces()) {
            return member;
        }
        Reservation old = Objects.requireNonNull(log.findReservation(StoreKeys.createReservationKey(
                member.getCustomer(), member.getRequest().getReplaces())));
        String rootId = coordinator.getRelations().findRoot(old).getRequestId();
        return members.stream()
                .filter(other ->
                        other.getRequest().getReplaces().equals(rootId) && other.getEndS() <= member.getStartS())
                .findFirst()
                .map(root ->
                        member.toBuilder().setRootRequestId(root.getRequestId()).build())
                .orElse(member);
    }

    private void checkMember(Reservation member, List<Reservation> members, Set<String> changedIds) {
        ReservationRequest request = member.getRequest();
        String changedId = request.hasExtendedRequestId() ? member.getRootRequestId() : request.getReplaces();
        if (!changedId.isEmpty() && !changedIds.add(changedId)) {
            throw new InvalidInputException(
                    request.hasReplaces() ? "replaces" : "extends", "another member also changes " + changedId);
        }
        Reservation primary = member;
        for (int depth = 0; depth <= MAX_BACKUP_DEPTH; depth++) {
            int index = GroupSetup.findPrimaryIndex(coordinator.getRelations(), primary, members);
            if (index < 0) {
                RequestResolver resolver = coordinator.getResolver();
                resolver.createRouteSearch(member, primary == member ? resolver.findPrimaryRoute(member) : null, false);
                return;
            }
            primary = members.get(index);
        }
        throw new InvalidInputException(
                "diverse_from", "forms a cycle, or a chain of more than " + MAX_BACKUP_DEPTH + " members");
    }

    /** Answers once {@code findOperation} returns null for every member. */
    private void answerAfter(
            Group group, Function<Reservation, @Nullable Operation> findOperation, PendingCall<GroupStatus> call) {
        for (Reservation member : listMembers(group).reversed()) {
            Operation operation = findOperation.apply(member);
            if (operation != null) {
                operation.addListener(call, _ -> answerAfter(group, findOperation, call));
                return;
            }
        }
        call.completeAfterBarrier(new Reply.Success<>(GroupStatus.newBuilder()
                .setGroupId(group.getGroupId())
                .addAllReservations(listMembers(group))
                .build()));
    }

    private void answerPending(Group group, Map<String, ReservationRequest> requests, PendingCall<GroupStatus> call) {
        if (isRepetition(group, requests)) {
            answerAfter(group, coordinator::findUncertainOperation, call);
        }
    }

    private @Nullable Operation findPendingOperation(Reservation member) {
        coordinator.getResumer().resumeDecided(member);
        return coordinator.findMember(Relations.createKey(member));
    }

    private List<Reservation> listMembers(Group group) {
        return listMemberKeys(group).stream()
                .map(log::findReservation)
                .filter(Objects::nonNull)
                .toList();
    }

    private void loadKeys(Iterator<ByteString> keys, PendingCall<GroupStatus> call, Runnable handler) {
        while (keys.hasNext()) {
            ByteString key = keys.next();
            if (!reader.isResident(key)) {
                reader.prefetch(key, () -> loadKeys(keys, call, handler));
                return;
            }
        }
        call.runHandler(handler);
    }

    private static List<ByteString> listMemberKeys(Group group) {
        return group.getRequestIdsList().stream()
                .map(requestId -> StoreKeys.createReservationKey(group.getCustomer(), requestId))
                .toList();
    }

    private static ByteString createKey(Group group) {
        return StoreKeys.createGroupKey(group.getCustomer(), group.getGroupId());
    }

    private static void runForMember(String requestId, Runnable action) {
        try {
            action.run();
        } catch (InvalidInputException e) {
            throw e.withPrefix("reservations[" + requestId + "].");
        }
    }
}
