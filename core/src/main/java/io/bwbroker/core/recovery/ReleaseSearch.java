package io.bwbroker.core.recovery;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.signalling.BorderChannel;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.BorderRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Asks the neighbours for their records of an attempt that a hold in the backup replaces. The lost state may have released that attempt
 * with another credit, so the hold's {@code COMMIT} would otherwise wait for their scans. The queries are repeated with the {@code COMMIT}.
 */
final class ReleaseSearch {
    private final BorderChannel channel;
    private final BorderRecords records;
    private final RecordImporter importer;
    private final DomainRecovery recovery;
    private final CommitTracer tracer;

    /** The neighbours that have answered, by replaced attempt. The holds in the backup bound its size. */
    private final Map<ByteString, Set<String>> answeredIdsByAttempt = new HashMap<>();

    ReleaseSearch(
            BorderChannel channel,
            BorderRecords records,
            RecordImporter importer,
            DomainRecovery recovery,
            CommitTracer tracer) {
        this.channel = channel;
        this.records = records;
        this.importer = importer;
        this.recovery = recovery;
        this.tracer = tracer;
    }

    /** Returns true, and sends the queries, if a neighbour may still return a release of the attempt that {@code local} replaces. */
    boolean awaitReplacedRelease(LocalAttempt local) {
        if (!local.hasContext()) {
            return false;
        }
        ByteString attempt = local.context().getReplacedAttempt();
        Set<String> awaitedIds = Sets.difference(
                recovery.listUnscannedNeighbours(), answeredIdsByAttempt.getOrDefault(attempt, Set.of()));
        if (!importer.replacements().mayLackRelease(local.context(), awaitedIds)) {
            return false;
        }
        answeredIdsByAttempt.putIfAbsent(attempt, new HashSet<>());
        LocalAttempt old = LocalAttempt.parseStored(attempt, records.domainId());
        if (awaitedIds.contains(old.getUpstreamDomain())) {
            channel.sendMessage(
                    old.getUpstreamDomain(), BorderMessage.newBuilder().setCommitQuery(attempt));
        }
        if (awaitedIds.contains(old.getDownstreamDomain())) {
            tracer.startTrace(old);
        }
        return true;
    }

    /** Imports the release in {@code received}, if that answers a query and has one. */
    void onRecord(String neighbourId, BorderRecord received) {
        Set<String> answeredIds = answeredIdsByAttempt.get(received.getAttempt());
        if (answeredIds == null || !recovery.awaitsFirstScan(neighbourId)) {
            return;
        }
        VerifiedRecord record = records.verifyRecord(records.addMissingReceipt(received), neighbourId);
        if (record != null
                && importer.importRecord(record, recovery.listUnscannedNeighbours(), /* standsAlone= */ false)
                        == null) {
            answeredIds.add(neighbourId);
        }
    }
}
