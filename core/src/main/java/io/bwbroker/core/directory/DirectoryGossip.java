package io.bwbroker.core.directory;

import io.bwbroker.core.config.DescriptorTable;
import io.bwbroker.core.signalling.BorderChannel;
import io.bwbroker.core.signalling.FeatureLevels;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.DescriptorRow;
import io.bwbroker.proto.DescriptorRow.Trust;
import io.bwbroker.proto.DescriptorVersion;
import io.bwbroker.proto.DirectoryAnswer;
import io.bwbroker.proto.DirectoryOffer;
import io.bwbroker.proto.SignedPublication;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Offers the versions of the descriptors to the neighbours, and sends those that they request. A session starts with a digest, and then carries
 * only changes. Each has one offer in flight, so the receiver sets the pace.
 */
final class DirectoryGossip {
    static final int MAX_VERSION_COUNT = 256;
    static final int MAX_PUBLICATION_COUNT = 128;

    /** An offer has only one publication if that is larger. */
    private static final int MAX_PUBLICATION_BYTES = 128 << 10;

    /** Bounds what a domain that keeps changing its descriptor costs those beyond its neighbours. */
    private static final long MIN_OFFER_INTERVAL_MS = 500;

    private static final int FEATURE_LEVEL = 1;
    private static final long MIN_REPETITION_DELAY_MS = 1000;
    private static final long MAX_REPETITION_DELAY_MS = 16_000;

    private static final class Session {
        private final SequencedSet<String> changedIds = new LinkedHashSet<>();
        private final SequencedSet<String> requestedIds = new LinkedHashSet<>();
        /** The rest of an offer of all versions. */
        private Iterator<String> remainingIds = Collections.emptyIterator();

        private boolean isDigestDue = true;
        private @Nullable DirectoryOffer unanswered;
    }

    private final DomainState state;
    private final BorderChannel channel;
    private final Scheduler scheduler;
    private final FeatureLevels levels;
    private final Runnable publicationRequestListener;
    private final Map<String, Session> sessions = new TreeMap<>();

    /** For each domain within its offer interval, whether it has changed again. */
    private final Map<String, Boolean> recentOffers = new HashMap<>();

    /** Has no own publication that is not durable. */
    private DescriptorTable table;

    private @Nullable Long digest;
    private long lastOfferId;

    /** {@code publicationRequestListener} runs when a neighbour requests this domain's descriptor, and that is not signed. */
    DirectoryGossip(
            DomainState state,
            BorderChannel channel,
            Scheduler scheduler,
            FeatureLevels levels,
            Runnable publicationRequestListener) {
        this.state = state;
        this.channel = channel;
        this.scheduler = scheduler;
        this.levels = levels;
        this.publicationRequestListener = publicationRequestListener;
        table = state.getConfig().getDescriptors();
        lastOfferId = channel.environment().getDomainTimeMs() << 16;
    }

    void openSession(String neighbourId) {
        sessions.put(neighbourId, new Session());
        sendNextOffer(neighbourId);
    }

    void closeSession(String neighbourId) {
        sessions.remove(neighbourId);
    }

    /** Compares the digests again. */
    void restartSessions(DescriptorTable newTable) {
        sessions.values().forEach(session -> session.isDigestDue = true);
        offerVersions(newTable, List.of());
    }

    void offerVersions(DescriptorTable newTable, List<String> domainIds) {
        table = newTable;
        digest = null;
        List<String> dueIds = new ArrayList<>();
        for (String domainId : domainIds) {
            if (recentOffers.put(domainId, recentOffers.containsKey(domainId)) == null) {
                dueIds.add(domainId);
            }
        }
        if (!dueIds.isEmpty()) {
            scheduler.schedule(MIN_OFFER_INTERVAL_MS, () -> endOfferInterval(dueIds));
        }
        sessions.forEach((neighbourId, session) -> {
            session.changedIds.addAll(dueIds);
            if (session.changedIds.size() > MAX_VERSION_COUNT) {
                // Bounds what a neighbour that does not answer costs.
                session.changedIds.clear();
                session.isDigestDue = true;
            }
            sendNextOffer(neighbourId);
        });
    }

    private void endOfferInterval(List<String> domainIds) {
        List<String> changedIds = domainIds.stream()
                .filter(domainId -> recentOffers.getOrDefault(domainId, false))
                .toList();
        domainIds.forEach(recentOffers::remove);
        if (!changedIds.isEmpty()) {
            offerVersions(table, changedIds);
        }
    }

    void answerOffer(String neighbourId, DirectoryOffer offer) {
        Session session = sessions.get(neighbourId);
        if (session == null) {
            return;
        }
        DirectoryAnswer.Builder answer = DirectoryAnswer.newBuilder()
                .setOfferId(offer.getId())
                .setDigestDiffers(offer.hasDigest() && offer.getDigest() != getDigest());
        for (DescriptorVersion version : offer.getVersionsList()) {
            DescriptorRow row = state.getConfig().getDescriptors().findRow(version.getDomain());
            boolean needsSignature = version.getDomain().equals(neighbourId)
                    && row != null
                    && row.getTrust() == Trust.IMPORTED
                    && !row.hasSigned();
            if (needsSignature || Versions.replacesRow(version, row)) {
                answer.addRequestedIds(version.getDomain());
            }
        }
        channel.sendMessage(neighbourId, BorderMessage.newBuilder().setDirectoryAnswer(answer));
        if (answer.getDigestDiffers()) {
            session.remainingIds = table.listDomainIds().iterator();
            sendNextOffer(neighbourId);
        }
    }

    void onAnswer(String neighbourId, DirectoryAnswer answer) {
        Session session = sessions.get(neighbourId);
        DirectoryOffer offer = session == null ? null : session.unanswered;
        if (session == null || offer == null || offer.getId() != answer.getOfferId()) {
            return;
        }
        session.unanswered = null;
        if (answer.getDigestDiffers()) {
            session.remainingIds = table.listDomainIds().iterator();
        }
        answer.getRequestedIdsList().stream().limit(offer.getVersionsCount()).forEach(session.requestedIds::add);
        sendNextOffer(neighbourId);
    }

    void sendNextOffer(String neighbourId) {
        Session session = sessions.get(neighbourId);
        if (session == null || session.unanswered != null || !levels.hasLevel(neighbourId, FEATURE_LEVEL)) {
            return;
        }
        DirectoryOffer.Builder offer = DirectoryOffer.newBuilder();
        addPublications(session, offer);
        if (offer.getPublicationsCount() == 0) {
            addVersions(session, offer);
        }
        if (offer.getPublicationsCount() + offer.getVersionsCount() == 0) {
            if (!session.isDigestDue) {
                return;
            }
            session.isDigestDue = false;
            offer.setDigest(getDigest());
        }
        session.unanswered = offer.setId(++lastOfferId).build();
        repeatOffer(neighbourId, lastOfferId, MIN_REPETITION_DELAY_MS);
    }

    private void addPublications(Session session, DirectoryOffer.Builder offer) {
        int sizeBytes = 0;
        while (!session.requestedIds.isEmpty() && offer.getPublicationsCount() < MAX_PUBLICATION_COUNT) {
            SignedPublication signed = findPublication(session.requestedIds.getFirst());
            if (signed != null) {
                sizeBytes += signed.getSerializedSize();
                if (sizeBytes > MAX_PUBLICATION_BYTES && offer.getPublicationsCount() > 0) {
                    return;
                }
                offer.addPublications(signed);
            }
            session.requestedIds.removeFirst();
        }
    }

    private @Nullable SignedPublication findPublication(String domainId) {
        DescriptorRow row = table.findRow(domainId);
        if (row == null || row.hasSigned()) {
            return row == null ? null : row.getSigned();
        }
        if (domainId.equals(state.getDomainId())) {
            scheduler.enqueue(publicationRequestListener);
            return null;
        }
        return Versions.isRelayable(row) && row.getSerializedSize() <= PublicationParser.MAX_CONTENT_BYTES
                ? SignedPublication.newBuilder()
                        .setContent(row.getPublication().toByteString())
                        .build()
                : null;
    }

    private void addVersions(Session session, DirectoryOffer.Builder offer) {
        while (offer.getVersionsCount() < MAX_VERSION_COUNT
                && (!session.changedIds.isEmpty() || session.remainingIds.hasNext())) {
            DescriptorRow row = table.findRow(
                    session.changedIds.isEmpty() ? session.remainingIds.next() : session.changedIds.removeFirst());
            if (row != null && Versions.isRelayable(row)) {
                offer.addVersions(Versions.getVersion(row.getPublication()));
            }
        }
    }

    private void repeatOffer(String neighbourId, long offerId, long delayMs) {
        Session session = sessions.get(neighbourId);
        DirectoryOffer offer = session == null ? null : session.unanswered;
        if (offer != null && offer.getId() == offerId) {
            channel.sendMessage(neighbourId, BorderMessage.newBuilder().setDirectoryOffer(offer));
            scheduler.schedule(
                    delayMs, () -> repeatOffer(neighbourId, offerId, Math.min(2 * delayMs, MAX_REPETITION_DELAY_MS)));
        }
    }

    private long getDigest() {
        if (digest == null) {
            digest = Versions.computeDigest(table);
        }
        return digest;
    }
}
