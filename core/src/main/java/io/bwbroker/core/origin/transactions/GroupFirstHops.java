package io.bwbroker.core.origin.transactions;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.origin.attempts.Sequences;
import io.bwbroker.core.state.ActiveConfig;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.proto.GroupReceipt;
import io.bwbroker.proto.Reservation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The neighbours through which the members of a group are likely to be routed, or have been. Each hold's receipt names them, so an
 * origin that has lost the group knows which unreachable neighbours may have a committed member.
 */
final class GroupFirstHops {
    private final Set<String> neighbourIds = new TreeSet<>();
    private final long firstSequence;

    GroupFirstHops(DomainState state, Sequences sequences, List<Reservation> members) {
        firstSequence = sequences.takeSequence();
        ActiveConfig config = state.getConfig();
        Set<String> lastDomainIds = new HashSet<>(Set.of(state.getDomainId()));
        for (Reservation member : members) {
            String lastId = config.getTopology().findSiteDomain(member.getDestination());
            if (member.getPathCount() > 0) {
                addNeighbour(config.getTopology().findNextDomain(state.getDomainId(), member.getPath(0)));
            } else if (lastId != null && lastDomainIds.add(lastId)) {
                neighbourIds.addAll(config.getRouter().listFirstHops(lastId));
            }
        }
    }

    /** Adds the first hop of {@code local}, and returns {@code local} with the draft of its receipt. */
    LocalAttempt addToAttempt(LocalAttempt local) {
        addNeighbour(local.getDownstreamDomain());
        return local.withContext(local.context().toBuilder()
                .setOriginReceipt(GroupReceipt.newBuilder()
                        .addAllFirstHops(neighbourIds)
                        .setFirstSequence(firstSequence)
                        .build()
                        .toByteString())
                .build());
    }

    private void addNeighbour(@Nullable String neighbourId) {
        if (neighbourId != null && !neighbourId.isEmpty()) {
            neighbourIds.add(neighbourId);
        }
    }
}
