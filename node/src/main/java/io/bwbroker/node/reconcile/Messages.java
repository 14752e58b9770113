package io.bwbroker.node.reconcile;

import static io.bwbroker.node.reconcile.ReconciliationException.checkMessage;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.bwbroker.proto.reconcile.BorderEntry;
import io.bwbroker.proto.reconcile.ReconcileMessage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Encodes and decodes the messages of the protocol. */
final class Messages {
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_ERROR_LENGTH = 300;

    private Messages() {}

    static ByteString encodeMessage(long sessionId, ReconcileMessage.Builder message) {
        return message.setFormatVersion(FORMAT_VERSION)
                .setSessionId(sessionId)
                .build()
                .toByteString();
    }

    static ByteString encodeError(long sessionId, String error) {
        return encodeMessage(sessionId, ReconcileMessage.newBuilder().setError(error));
    }

    static ReconcileMessage decodeMessage(ByteString bytes) {
        ReconcileMessage message;
        try {
            message = DiscardUnknownFieldsParser.wrap(ReconcileMessage.parser()).parseFrom(bytes);
        } catch (InvalidProtocolBufferException exception) {
            throw new ReconciliationException("invalid reconciliation message: " + exception.getMessage());
        }
        checkMessage(
                message.getFormatVersion() == FORMAT_VERSION,
                "formatVersion=" + message.getFormatVersion() + " instead of " + FORMAT_VERSION);
        return message;
    }

    static ByteString encodeEntries(List<BorderEntry> entries) {
        byte[] bytes = new byte
                [entries.stream()
                        .mapToInt(CodedOutputStream::computeMessageSizeNoTag)
                        .sum()];
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        try {
            for (BorderEntry entry : entries) {
                output.writeMessageNoTag(entry);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    static List<BorderEntry> decodeEntries(ByteString page) {
        List<BorderEntry> entries = new ArrayList<>();
        CodedInputStream input = page.newCodedInput();
        Parser<BorderEntry> parser = DiscardUnknownFieldsParser.wrap(BorderEntry.parser());
        try {
            while (!input.isAtEnd()) {
                checkMessage(entries.size() < BucketDigests.MAX_PAGE_ENTRY_COUNT, "the page has too many entries");
                entries.add(input.readMessage(parser, ExtensionRegistryLite.getEmptyRegistry()));
            }
        } catch (IOException exception) {
            throw new ReconciliationException("invalid reconciliation message: " + exception.getMessage());
        }
        return entries;
    }

    /** Returns the neighbour's error as one short line of printable ASCII. */
    static String getError(ReconcileMessage message) {
        String error = Ascii.truncate(message.getError(), MAX_ERROR_LENGTH, "...");
        return CharMatcher.inRange(' ', '~').negate().replaceFrom(error, '?');
    }
}
