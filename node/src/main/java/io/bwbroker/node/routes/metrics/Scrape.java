package io.bwbroker.node.routes.metrics;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.ImmutableLongArray;
import com.google.errorprone.annotations.Immutable;
import io.bwbroker.core.api.DiskSpace;
import io.bwbroker.core.api.DomainView;
import io.bwbroker.core.api.DomainView.HoldStatus;
import io.bwbroker.core.api.RecoveryReport;
import io.bwbroker.core.api.WitnessReport;
import io.bwbroker.node.config.ProductVersion;
import io.bwbroker.node.documents.ReservationDocuments;
import io.bwbroker.node.http.ApiCounters;
import io.bwbroker.node.http.transport.Response;
import io.bwbroker.node.peer.Neighbours;
import io.bwbroker.node.security.NodeIdentity;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.StateHeader;
import io.bwbroker.raft.replica.Replica;
import io.bwbroker.raft.storage.DiskUsage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The metrics of a node at one instant. They need no token, so they hold no capacity, price or customer data. */
@Immutable
public final class Scrape {
    private static final Path PROCESS_STATUS = Path.of("/proc/self/status");

    @SuppressWarnings("Immutable") // It is thread-safe.
    private final NodeIdentity identity;

    private final ImmutableLongArray responseCounts;
    private final ImmutableMap<Refusal.Reason, Long> refusalCounts;
    private final ImmutableLongArray durationCounts;
    private final long confirmedCount;
    private final long pendingCount;
    private final double durationSumS;
    private final ImmutableList<HoldStatus> holds;
    private final int openReservationCount;
    private final int liveReservationCount;
    private final int maxLiveReservations;
    private final DiskUsage diskUsage;
    private final DiskSpace domainDiskSpace;
    private final StateHeader recordCounts;
    private final RecoveryReport.State recoveryState;
    private final @Nullable WitnessReport witnesses;
    private final Replica.Status status;
    private final Replica.Statistics statistics;
    private final ImmutableMap<String, Boolean> connectionStates;

    /** Copies the values, on the state thread. Only a leader has {@code witnesses}. */
    public Scrape(
            NodeIdentity identity,
            DomainView view,
            @Nullable WitnessReport witnesses,
            Replica replica,
            Neighbours neighbours,
            DiskUsage diskUsage,
            ApiCounters counters) {
        this.diskUsage = diskUsage;
        domainDiskSpace = view.getDiskSpace();
        this.identity = identity;
        responseCounts = ImmutableLongArray.copyOf(IntStream.range(0, counters.responseCountsByStatus.length())
                .mapToLong(counters.responseCountsByStatus::get));
        refusalCounts = ImmutableMap.copyOf(counters.refusalCounts);
        durationCounts = ImmutableLongArray.copyOf(counters.durationCounts);
        confirmedCount = counters.confirmedCount;
        pendingCount = counters.pendingCount;
        durationSumS = counters.durationSumS;
        holds = ImmutableList.copyOf(view.listHolds());
        openReservationCount = view.getOpenReservationCount();
        liveReservationCount = view.getLiveReservationCount();
        maxLiveReservations = view.getMaxLiveReservations();
        recordCounts = view.getCounts();
        recoveryState = view.getRecoveryState();
        this.witnesses = witnesses;
        status = replica.getStatus();
        statistics = replica.getStatistics();
        connectionStates = ImmutableMap.copyOf(neighbours.getConnectionStates());
    }

    boolean isLeader() {
        return status.role() == Replica.Role.LEADER;
    }

    /** Returns these metrics and those in {@code exposition}. Runs on a worker thread, since it reads files and loads the Prometheus client. */
    Response format(Exposition exposition) {
        addApiMetrics(exposition);
        addBrokerMetrics(exposition);
        if (witnesses != null) {
            addWitnessMetrics(exposition, witnesses);
        }
        addReplicaMetrics(exposition);
        addDiskMetrics(exposition);
        addCertificateMetrics(exposition);
        try {
            addProcessMetrics(exposition);
            return exposition.toResponse();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void addApiMetrics(Exposition exposition) {
        Exposition.Family setups = exposition.addCounters("setups", "PUT calls answered as leader, retries included.");
        setups.addSample(confirmedCount, "outcome", ReservationDocuments.CONFIRMED, "reason", "");
        setups.addSample(pendingCount, "outcome", ReservationDocuments.PENDING, "reason", "");
        for (Refusal.Reason reason : EnumSet.range(Refusal.Reason.CAPACITY, Refusal.Reason.TIMEOUT)) {
            long count = refusalCounts.getOrDefault(reason, 0L);
            setups.addSample(
                    count,
                    "outcome",
                    ReservationDocuments.REFUSED,
                    "reason",
                    ReservationDocuments.getReasonName(reason));
        }
        exposition.addHistogram(
                "setup_duration_seconds",
                "Time from the first PUT of a request on the leader to its outcome.",
                ApiCounters.DURATION_BOUNDS_S.toArray(),
                durationCounts.toArray(),
                durationSumS);
        Exposition.Family responses = exposition.addCounters("http_responses", "Responses of this node.");
        for (int code = 0; code < responseCounts.length(); code++) {
            if (responseCounts.get(code) > 0) {
                responses.addSample(responseCounts.get(code), "status", Integer.toString(code));
            }
        }
    }

    private void addBrokerMetrics(Exposition exposition) {
        long oldestAgeMs = holds.stream().mapToLong(HoldStatus::ageMs).max().orElse(0);
        exposition.addGauges("holds", "Tentative holds.").addSample(holds.size());
        exposition
                .addGauges("oldest_hold_age_seconds", "Age of the oldest hold, or 0.")
                .addSample(oldestAgeMs / 1e3);
        exposition
                .addGauges("open_reservations", "Undecided or committing reservations of this origin.")
                .addSample(openReservationCount);
        exposition
                .addGauges("live_reservations", "Holds and allocations in the calendars.")
                .addSample(liveReservationCount);
        exposition
                .addGauges(
                        "max_live_reservations", "The count from which this node, as leader, refuses new reservations.")
                .addSample(maxLiveReservations);
        exposition
                .addCounters("decisions", "Decision records of the domain.")
                .addSample(recordCounts.getDecisionCount());
        exposition.addCounters("charges", "Charge records of the domain.").addSample(recordCounts.getChargeCount());
        exposition.addCounters("credits", "Credit records of the domain.").addSample(recordCounts.getCreditCount());
        exposition
                .addCounters("adjustments", "Adjustments of the domain's credits.")
                .addSample(recordCounts.getAdjustmentCount());
        exposition
                .addGauges(
                        "domain_suspended", "Whether the domain admits nothing, because it has or may have lost data.")
                .addFlag(recoveryState != RecoveryReport.State.SERVING);
        exposition
                .addGauges("domain_recovery_incomplete", "Whether a recovery from the neighbours has not ended.")
                .addFlag(recordCounts.hasRecovery());
        Exposition.Family sessions =
                exposition.addGauges("neighbour_connected", "Whether the leader has a session with a neighbour.");
        connectionStates.forEach((neighbour, connected) -> sessions.addFlag(connected, "neighbour", neighbour));
    }

    private static void addWitnessMetrics(Exposition exposition, WitnessReport report) {
        exposition
                .addGauges("witness_quorum", "Whether enough witnesses are current to keep each answer.")
                .addFlag(report.hasQuorum());
        exposition
                .addGauges("last_backup_timestamp_seconds", "Unix time of the last recorded backup, or 0.")
                .addSample(report.backupTimeMs() / 1000);
        Exposition.Family states = exposition.addGauges("witness_current", "Whether answers wait for a witness.");
        Exposition.Family usages =
                exposition.addGauges("witness_window_usage_ratio", "The used fraction of a witness's window.");
        Exposition.Family starts = exposition.addGauges(
                "witness_window_start_timestamp_seconds",
                "Unix time of the last deposit that a witness has dropped, or 0.");
        for (WitnessReport.Witness witness : report.witnesses()) {
            states.addFlag(witness.state() == WitnessReport.State.CURRENT, "witness", witness.domainId());
            usages.addSample(
                    (double) witness.windowBytes() / Math.max(1, witness.maxWindowBytes()),
                    "witness",
                    witness.domainId());
            starts.addSample(witness.windowStartMs() / 1000, "witness", witness.domainId());
        }
    }

    private void addReplicaMetrics(Exposition exposition) {
        exposition.addGauges("is_leader", "Whether this node leads.").addFlag(isLeader());
        exposition.addGauges("has_leader", "Whether this node knows a leader.").addFlag(status.leaderIndex() >= 0);
        exposition
                .addGauges("recovering", "Whether this node is recovering lost state.")
                .addFlag(status.role() == Replica.Role.RECOVERING);
        exposition.addGauges("term", "The Raft term.").addSample(status.term());
        exposition
                .addGauges("applied_offset", "The log offset that has been applied.")
                .addSample(statistics.appliedOffset());
        exposition.addGauges("log_end_offset", "The end of this node's log.").addSample(statistics.logEndOffset());
        exposition
                .addCounters("proposed_entries", "Log entries that this node has proposed.")
                .addSample(statistics.proposedEntryCount());
        exposition
                .addCounters("leader_changes", "Changes of leader that this node has seen.")
                .addSample(statistics.leaderChangeCount());
    }

    private void addDiskMetrics(Exposition exposition) {
        exposition
                .addGauges("disk_free_bytes", "Free space for this node's data.")
                .addSample(diskUsage.freeBytes());
        exposition
                .addGauges("disk_reserve_bytes", "The free space below which this node's disk is nearly full.")
                .addSample(diskUsage.reserveBytes());
        exposition
                .addGauges(
                        "disk_shedding", "Whether the domain sheds new requests, because no majority has disk space.")
                .addFlag(domainDiskSpace != DiskSpace.SUFFICIENT);
    }

    private void addCertificateMetrics(Exposition exposition) {
        Exposition.Family expiries = exposition.addGauges(
                "certificate_expiry_timestamp_seconds", "Unix time at which the node's certificate or its CA expires.");
        expiries.addSample(identity.getCertifiedKey().getExpiry().getEpochSecond(), "certificate", "node");
        expiries.addSample(identity.getIssuerExpiry().getEpochSecond(), "certificate", "ca");
    }

    private static void addProcessMetrics(Exposition exposition) throws IOException {
        exposition
                .addGauges("build_info", "Always 1. The label is the number of this release.")
                .addSample(1, "version", ProductVersion.NUMBER);
        ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .ifPresent(duration -> exposition
                        .addCounters("process_cpu_seconds", "User and system CPU time.")
                        .addSample(duration.toNanos() / 1e9));
        Runtime runtime = Runtime.getRuntime();
        exposition
                .addGauges("heap_used_bytes", "Used Java heap, garbage included.")
                .addSample(runtime.totalMemory() - runtime.freeMemory());
        if (Files.exists(PROCESS_STATUS)) {
            for (String line : Files.readAllLines(PROCESS_STATUS)) {
                if (line.startsWith("VmRSS:")) {
                    exposition
                            .addGauges("process_resident_bytes", "Resident memory, on Linux.")
                            .addSample(1_024 * Long.parseLong(line.replaceAll("\\D", "")));
                }
            }
        }
    }
}
