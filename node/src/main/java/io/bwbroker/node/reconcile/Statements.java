package io.bwbroker.node.reconcile;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.bwbroker.proto.reconcile.AccountTotals;
import io.bwbroker.proto.reconcile.LedgerSummary;
import io.bwbroker.proto.reconcile.Mismatch;
import io.bwbroker.proto.reconcile.Proposal;
import io.bwbroker.proto.reconcile.Statement;
import io.bwbroker.proto.reconcile.Total;
import java.util.List;
import java.util.Locale;

/** Builds statements and names the documents that hold them. */
final class Statements {
    static final String NAME_PREFIX = "reconciliation/";

    private static final String FORMAT = "bwbroker reconciliation statement 1";
    /** Together with two signatures and two lists of findings, these limits keep a statement below the 256 KiB of a document. */
    private static final int MAX_DIFFERENCE_BYTES = 184 << 10;

    private static final int MAX_IN_FLIGHT_BYTES = 16 << 10;

    private Statements() {}

    static Statement.Builder createBuilder(
            Proposal proposal, String currency, LedgerSummary initiator, LedgerSummary responder) {
        Statement.Builder statement =
                Statement.newBuilder().setFormat(FORMAT).setProposal(proposal).setCurrency(currency);
        for (int account = 0; account < BucketDigests.ACCOUNT_COUNT; account++) {
            statement.addAccounts(AccountTotals.newBuilder()
                    .setAccountValue(account)
                    .setInitiator(getTotal(initiator, account))
                    .setResponder(getTotal(responder, account)));
        }
        if (!initiator.getFindings().isEmpty() && !responder.getFindings().isEmpty()) {
            statement
                    .setInitiatorFindings(Findings.decodeList(initiator.getFindings()))
                    .setResponderFindings(Findings.decodeList(responder.getFindings()));
        }
        return statement;
    }

    /** Lists the mismatches, and takes those in flight out of the totals. */
    static void addMismatches(Statement.Builder statement, List<Mismatch> differences, List<Mismatch> inFlight) {
        statement
                .setDifferenceCount(differences.size())
                .addAllDifferences(limitSize(differences, MAX_DIFFERENCE_BYTES));
        statement.setInFlightCount(inFlight.size()).addAllInFlightEntries(limitSize(inFlight, MAX_IN_FLIGHT_BYTES));
        for (Mismatch mismatch : inFlight) {
            AccountTotals.Builder totals = statement.getAccountsBuilder(mismatch.getAccountValue());
            totals.setInitiator(subtractTotal(totals.getInitiator(), mismatch.getInitiator()))
                    .setResponder(subtractTotal(totals.getResponder(), mismatch.getResponder()));
        }
    }

    private static Total getTotal(LedgerSummary summary, int account) {
        return Total.newBuilder()
                .setCount(summary.getAccountCounts(account))
                .setMicros(summary.getAccountMicros(account))
                .setMicrosCarry(
                        summary.getAccountMicrosCarriesCount() == 0 ? 0 : summary.getAccountMicrosCarries(account))
                .build();
    }

    private static Total subtractTotal(Total total, Total part) {
        return Totals.createTotal(
                total.getCount() - part.getCount(), Totals.getMicros(total).subtract(Totals.getMicros(part)));
    }

    /** Returns the longest prefix that takes at most {@code maxBytes} in a repeated field. */
    static <T extends MessageLite> List<T> limitSize(List<T> messages, int maxBytes) {
        int byteCount = 0;
        for (int index = 0; index < messages.size(); index++) {
            byteCount += CodedOutputStream.computeMessageSize(Statement.DIFFERENCES_FIELD_NUMBER, messages.get(index));
            if (byteCount > maxBytes) {
                return messages.subList(0, index);
            }
        }
        return messages;
    }

    static boolean isAgreed(Statement statement) {
        return statement.getDifferenceCount() == 0
                && statement.getUnexaminedBucketCount() == 0
                && !Findings.hasFailure(statement.getInitiatorFindings())
                && !Findings.hasFailure(statement.getResponderFindings())
                && statement.getAccountsList().stream()
                        .allMatch(totals -> totals.getInitiator().equals(totals.getResponder()));
    }

    static String getNamePrefix(String neighbourId) {
        return NAME_PREFIX + neighbourId + "/";
    }

    /** The name depends on the content, so a neighbour cannot replace an earlier statement. */
    static String createName(String neighbourId, long timeMs, ByteString statement) {
        String hash = Hashing.sha256().hashBytes(statement.toByteArray()).toString();
        return getNamePrefix(neighbourId) + String.format(Locale.ROOT, "%015d-%.32s", timeMs, hash);
    }
}
