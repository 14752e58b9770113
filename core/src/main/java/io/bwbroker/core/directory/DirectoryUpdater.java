package io.bwbroker.core.directory;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.DescriptorSigner;
import io.bwbroker.core.config.ConfigEditor;
import io.bwbroker.core.config.DescriptorTable;
import io.bwbroker.core.config.Directories;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.core.signalling.BorderChannel;
import io.bwbroker.core.signalling.FeatureLevels;
import io.bwbroker.core.state.ConfigChanges;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.DescriptorRow;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DirectoryChange;
import io.bwbroker.proto.DirectoryOffer;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Publication;
import io.bwbroker.proto.SignedPublication;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a leader's directory current, in steps. A step verifies what the neighbours have sent and signs the own descriptor on another thread,
 * and appends one record. The pause after it grows with its work, so no neighbour can take more than a small share of the node.
 */
public final class DirectoryUpdater {
    /** Holds 10,000 typical descriptors. */
    static final long MAX_LEARNED_BYTES = 128 << 20;

    private static final int MAX_STEP_BYTES = 256 << 10;
    private static final int PAUSE_MS_PER_VERIFICATION = 2;
    private static final int APPENDED_BYTES_PER_PAUSE_MS = 1024;
    /** A step reads every descriptor. */
    private static final int DOMAINS_PER_PAUSE_MS = 10;

    /** A node reads its certificate files once a second. */
    private static final long SIGNING_RETRY_MS = 1000;

    private record Step(
            String domainId,
            Directory directory,
            DescriptorTable table,
            Map<String, DirectoryOffer> offers,
            OwnPublisher publisher,
            boolean isAdmitting,
            long timeMs) {}

    /** {@code directory} follows from {@code change}. {@code closedIds} are the neighbours whose border loses its last link. */
    private record StepResult(
            DirectoryMerge.Result merged,
            DirectoryChange change,
            Directory directory,
            Topology topology,
            Set<String> closedIds,
            String publicationProblem) {}

    private final DomainState state;
    private final LeaderLog log;
    private final ConfigChanges configChanges;
    private final Scheduler scheduler;
    private final BrokerEnvironment environment;
    private final BooleanSupplier admitting;
    private final Runnable borderCloseListener;
    private final DirectoryGossip gossip;
    /** The latest offer with publications of each neighbour, in the order of arrival. */
    private final Map<String, DirectoryOffer> pendingOffers = new LinkedHashMap<>();

    private OwnPublisher publisher = new OwnPublisher(false, null);
    private @Nullable Step lastStep;
    private String lastPublicationProblem = "";
    private boolean isBusy;
    private boolean hasDeferred;

    /** {@code admitting} is false while the domain may lack data. It then publishes nothing, and keeps its neighbours' links. */
    public DirectoryUpdater(
            ConfigChanges configChanges,
            Scheduler scheduler,
            FeatureLevels levels,
            BooleanSupplier admitting,
            Runnable borderCloseListener) {
        this.state = configChanges.state();
        this.log = configChanges.log();
        this.environment = configChanges.environment();
        this.configChanges = configChanges;
        this.scheduler = scheduler;
        this.admitting = admitting;
        this.borderCloseListener = borderCloseListener;
        gossip = new DirectoryGossip(
                state,
                new BorderChannel(environment, configChanges.clockGuard()),
                scheduler,
                levels,
                this::requestPublication);
    }

    public void onNeighbourConnected(String neighbourId) {
        gossip.openSession(neighbourId);
    }

    public void onNeighbourDisconnected(String neighbourId) {
        gossip.closeSession(neighbourId);
        pendingOffers.remove(neighbourId);
    }

    public void onBorderMessage(String neighbourId, BorderMessage message) {
        switch (message.getKindCase()) {
            case EVIDENCE -> gossip.sendNextOffer(neighbourId);
            case DIRECTORY_ANSWER -> gossip.onAnswer(neighbourId, message.getDirectoryAnswer());
            case DIRECTORY_OFFER -> onOffer(neighbourId, message.getDirectoryOffer());
            default -> {}
        }
    }

    /** Has the neighbours offer their versions again, because an import may have made one of them acceptable. */
    public void requestOffers() {
        DescriptorTable table = state.getConfig().getDescriptors();
        log.runWhenAllDurable(() -> gossip.restartSessions(table));
    }

    /** Called after every entry. */
    public void startStepIfDue() {
        Step last = lastStep;
        if (isBusy
                || (pendingOffers.isEmpty()
                        && last != null
                        && isCurrent(last)
                        && last.publisher.equals(publisher)
                        && lastPublicationProblem.isEmpty())) {
            return;
        }
        Map<String, DirectoryOffer> offers = new LinkedHashMap<>();
        int sizeBytes = 0;
        for (Map.Entry<String, DirectoryOffer> pending : pendingOffers.entrySet()) {
            if (sizeBytes < MAX_STEP_BYTES) {
                offers.put(pending.getKey(), pending.getValue());
                sizeBytes += pending.getValue().getSerializedSize();
            }
        }
        Step step = new Step(
                state.getDomainId(),
                state.getConfig().getMessage().getDirectory(),
                state.getConfig().getDescriptors(),
                offers,
                publisher,
                admitting.getAsBoolean(),
                environment.getDomainTimeMs());
        DescriptorSigner signer = environment.getDescriptorSigner();
        isBusy = true;
        // The scheduler of an earlier leadership never runs the timer.
        environment.runInBackground(
                () -> computeStep(step, signer), result -> scheduler.schedule(0, () -> finishStep(step, result)));
    }

    private void onOffer(String neighbourId, DirectoryOffer offer) {
        if (offer.getVersionsCount() > DirectoryGossip.MAX_VERSION_COUNT
                || offer.getPublicationsCount() > DirectoryGossip.MAX_PUBLICATION_COUNT) {
            environment.logEvent("descriptor_rejected", "", "from " + neighbourId + ": the offer is too long");
        } else if (offer.getPublicationsCount() == 0) {
            gossip.answerOffer(neighbourId, offer);
        } else {
            pendingOffers.put(neighbourId, offer);
            startStepIfDue();
        }
    }

    private void requestPublication() {
        publisher = new OwnPublisher(true, publisher.lostPublication());
        startStepIfDue();
    }

    private boolean isCurrent(Step step) {
        return step.table == state.getConfig().getDescriptors()
                && step.directory == state.getConfig().getMessage().getDirectory()
                && step.isAdmitting == admitting.getAsBoolean();
    }

    private static StepResult computeStep(Step step, DescriptorSigner signer) {
        DomainDescriptor own = ConfigEditor.getOwnDescriptor(step.domainId, step.directory);
        SortedSet<String> neighbourIds = Directories.listNeighbours(step.domainId, step.directory);
        DirectoryMerge merge = new DirectoryMerge(own, neighbourIds, step.table, signer, step.isAdmitting);
        step.offers.forEach((senderId, offer) ->
                offer.getPublicationsList().forEach(signed -> merge.addPublication(senderId, signed)));
        DirectoryMerge.Result merged = merge.finishMerge(MAX_LEARNED_BYTES);
        DirectoryChange.Builder change =
                DirectoryChange.newBuilder().addAllRows(merged.rows()).addAllEvictedIds(merged.evictedIds());
        Publication publication =
                step.isAdmitting ? step.publisher.createPublication(own, neighbourIds, step.table, step.timeMs) : null;
        String problem = publication == null ? "" : addOwnRow(publication, step.table, signer, change);
        // A step without received changes needs no topology.
        boolean hasChanges = !merged.rows().isEmpty() || !merged.evictedIds().isEmpty();
        Directory directory = hasChanges
                ? step.table.withRows(merged.rows(), merged.evictedIds()).createDirectory(own)
                : Directory.getDefaultInstance();
        Topology topology = new Topology(directory);
        Set<String> closedIds = hasChanges
                ? ImmutableSet.copyOf(Sets.difference(neighbourIds, topology.getNeighbours(step.domainId)))
                : Set.of();
        return new StepResult(merged, change.build(), directory, topology, closedIds, problem);
    }

    /** Returns why {@code publication} cannot be published, or the empty string. */
    private static String addOwnRow(
            Publication publication, DescriptorTable table, DescriptorSigner signer, DirectoryChange.Builder change) {
        ByteString content = publication.toByteString();
        if (content.size() > PublicationParser.MAX_CONTENT_BYTES) {
            return "it has " + content.size() + " bytes, and only " + PublicationParser.MAX_CONTENT_BYTES + " spread";
        }
        SignedPublication signed = signer.signPublication(content, publication.getDomain());
        if (signed == null) {
            return "none of its CAs has issued the leader's certificate";
        }
        change.addRows(
                Objects.requireNonNull(table.findRow(publication.getDomain().getId())).toBuilder()
                        .setPublication(publication)
                        .setSigned(signed));
        return "";
    }

    private void finishStep(Step step, StepResult result) {
        long pauseMs = (long) PAUSE_MS_PER_VERIFICATION * result.merged.verificationCount()
                + step.table.listDomainIds().size() / DOMAINS_PER_PAUSE_MS;
        if (isCurrent(step)) {
            lastStep = step;
            pauseMs += applyResult(result);
            step.offers.forEach((neighbourId, offer) -> {
                pendingOffers.remove(neighbourId, offer);
                gossip.answerOffer(neighbourId, offer);
            });
        }
        scheduler.schedule(pauseMs, () -> {
            isBusy = false;
            startStepIfDue();
        });
    }

    /** Returns the pause that follows. */
    private long applyResult(StepResult result) {
        result.merged.events().forEach(event -> environment.logEvent(event.name(), "", event.detail()));
        if (!result.publicationProblem.isEmpty() && !result.publicationProblem.equals(lastPublicationProblem)) {
            environment.logEvent("descriptor_unpublished", "", result.publicationProblem);
        }
        lastPublicationProblem = result.publicationProblem;
        Publication lost = result.merged.lostPublication();
        if (lost != null) {
            publisher = new OwnPublisher(
                    publisher.isRequested(), OwnPublisher.selectNewer(publisher.lostPublication(), lost));
        }
        hasDeferred |= result.merged.hasDeferred();
        if (hasDeferred && admitting.getAsBoolean()) {
            hasDeferred = false;
            requestOffers();
        }
        if (result.change.getRowsCount() + result.change.getEvictedIdsCount() == 0) {
            return lastPublicationProblem.isEmpty() ? 0 : SIGNING_RETRY_MS;
        }
        appendChange(result);
        return result.change.getSerializedSize() / APPENDED_BYTES_PER_PAUSE_MS;
    }

    private void appendChange(StepResult result) {
        DescriptorTable previous = state.getConfig().getDescriptors();
        List<String> newVersionIds = new ArrayList<>();
        for (DescriptorRow row : result.change.getRowsList()) {
            DescriptorRow earlier = previous.findRow(DescriptorTable.getDomainId(row));
            if (earlier == null || !earlier.getPublication().equals(row.getPublication())) {
                newVersionIds.add(DescriptorTable.getDomainId(row));
            }
        }
        log.append(LogRecord.newBuilder()
                .setDirectoryChange(result.change.toBuilder()
                        .addAllFormerNeighbours(configChanges.listFormerNeighbours(result.closedIds))));
        state.getConfig().adoptTopology(result.directory, result.topology);
        DescriptorTable table = state.getConfig().getDescriptors();
        log.runWhenAllDurable(() -> gossip.offerVersions(table, newVersionIds));
        if (!result.closedIds.isEmpty()) {
            borderCloseListener.run();
        }
    }
}
