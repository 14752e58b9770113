package io.bwbroker.core.model.codec;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.proto.Attempt;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** Reads a serialized {@link Attempt} in one pass. A string is represented by the offset of its length in {@code bytes}. */
final class AttemptReader {
    private static final int ABSENT = -1;

    private final byte[] bytes;
    final int term;
    final long sequence;
    final int domainCount;
    final long mbps;
    final long startS;
    final long endS;
    final long arrivalMs;
    final int firstDomain;
    final int firstLink;
    private final int linkCount;
    private final int customer;
    private final int requestId;
    private final int source;
    private final int destination;
    private int offset;
    private boolean irregular;

    AttemptReader(byte[] bytes) {
        this.bytes = bytes;
        long wideTerm = readNumber(Attempt.TERM_FIELD_NUMBER);
        term = (int) wideTerm;
        sequence = readNumber(Attempt.SEQUENCE_FIELD_NUMBER);
        firstDomain = offset + 1;
        domainCount = skipStrings(Attempt.DOMAINS_FIELD_NUMBER);
        firstLink = offset + 1;
        linkCount = skipStrings(Attempt.LINKS_FIELD_NUMBER);
        customer = readString(Attempt.CUSTOMER_FIELD_NUMBER);
        requestId = readString(Attempt.REQUEST_ID_FIELD_NUMBER);
        source = readString(Attempt.SOURCE_FIELD_NUMBER);
        destination = readString(Attempt.DESTINATION_FIELD_NUMBER);
        mbps = readNumber(Attempt.MBPS_FIELD_NUMBER);
        startS = readNumber(Attempt.START_S_FIELD_NUMBER);
        endS = readNumber(Attempt.END_S_FIELD_NUMBER);
        arrivalMs = readNumber(Attempt.ARRIVAL_MS_FIELD_NUMBER);
        irregular |= term != wideTerm || offset != bytes.length;
    }

    /** Returns whether the fields are as generated code writes them. No other result is valid otherwise. */
    boolean isRegular() {
        return !irregular;
    }

    boolean isWellFormed() {
        if (domainCount > Limits.MAX_PATH_DOMAINS || linkCount != domainCount - 1) {
            return false;
        }
        for (int index = 0, domain = firstDomain; index < domainCount; index++, domain = getNext(domain)) {
            if (!isName(domain)) {
                return false;
            }
            for (int earlier = firstDomain; earlier != domain; earlier = getNext(earlier)) {
                if (areEqualNames(earlier, domain)) {
                    return false;
                }
            }
        }
        for (int index = 0, link = firstLink; index < linkCount; index++, link = getNext(link)) {
            if (!isName(link)) {
                return false;
            }
        }
        return isName(customer)
                && isIdentifier(requestId, Identifiers.MAX_REQUEST_ID_LENGTH)
                && isName(source)
                && isName(destination)
                && !areEqualNames(source, destination)
                && mbps > 0
                && mbps <= Limits.MAX_MBPS
                && arrivalMs >= 0
                && arrivalMs / 1000 <= Limits.MAX_TIME_S
                && startS >= 0
                && startS < endS
                && endS <= Limits.MAX_TIME_S
                && endS - startS <= Limits.MAX_DURATION_S;
    }

    /** This and the following methods require a well-formed attempt. Returns -1 if the path does not contain {@code domainId}. */
    int findDomainIndex(String domainId) {
        for (int index = 0, domain = firstDomain; index < domainCount; index++, domain = getNext(domain)) {
            if (NameCache.hasBytes(domainId, bytes, domain + 1, bytes[domain])) {
                return index;
            }
        }
        return -1;
    }

    /** Returns the empty string for an {@code index} outside the path. */
    String getDomain(int index) {
        return index < 0 || index >= domainCount ? "" : getName(firstDomain, index);
    }

    /** Returns the source for the {@code index} before the first link, and the destination for the one after the last. */
    String getLink(int index) {
        return index < 0
                ? getName(source, 0)
                : index == linkCount ? getName(destination, 0) : getName(firstLink, index);
    }

    String getCustomer() {
        return getName(customer, 0);
    }

    String getRequestId() {
        return new String(bytes, getStart(requestId), getLength(requestId), StandardCharsets.ISO_8859_1);
    }

    int hashReservationId() {
        return extendHash(31 * extendHash(31 * extendHash(0, firstDomain) + '/', customer) + '/', requestId);
    }

    private int extendHash(int prefixHash, int string) {
        if (string == ABSENT) {
            return prefixHash;
        }
        int hash = prefixHash;
        for (int index = getStart(string), end = index + getLength(string); index < end; index++) {
            hash = 31 * hash + bytes[index];
        }
        return hash;
    }

    /** Returns the size of the links with their tags. */
    int getLinkFieldBytes() {
        return customer - firstLink;
    }

    void writeName(int fieldNumber, int name, CodedOutputStream output) throws IOException {
        output.writeByteArray(fieldNumber, bytes, name + 1, bytes[name]);
    }

    private String getName(int first, int index) {
        int name = first;
        for (int count = 0; count < index; count++) {
            name = getNext(name);
        }
        return NameCache.getName(bytes, name + 1, bytes[name]);
    }

    /** Returns the string that follows {@code string} in a repeated field. */
    int getNext(int string) {
        return getStart(string) + getLength(string) + 1;
    }

    private int getStart(int string) {
        return string + (bytes[string] < 0 ? 2 : 1);
    }

    int getLength(int string) {
        return Byte.toUnsignedInt(bytes[string]);
    }

    private boolean isName(int string) {
        return isIdentifier(string, Identifiers.MAX_NAME_LENGTH);
    }

    private boolean isIdentifier(int string, int maxLength) {
        return string != ABSENT && Identifiers.isValid(bytes, getStart(string), getLength(string), maxLength);
    }

    /** Compares from the end, where the names of a federation differ. */
    private boolean areEqualNames(int left, int right) {
        int index = bytes[left];
        if (index != bytes[right]) {
            return false;
        }
        while (index > 0 && bytes[left + index] == bytes[right + index]) {
            index--;
        }
        return index == 0;
    }

    private long readNumber(int fieldNumber) {
        return skipTag(fieldNumber, WireFormat.WIRETYPE_VARINT) ? readVarint() : 0;
    }

    private int skipStrings(int fieldNumber) {
        int count = 0;
        while (readString(fieldNumber) != ABSENT) {
            count++;
        }
        return count;
    }

    /** The first byte of a varint up to 255 equals its value. No identifier is longer. */
    private int readString(int fieldNumber) {
        if (!skipTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED)) {
            return ABSENT;
        }
        int string = offset;
        long length = readVarint();
        irregular |= length != (length & 0xFF);
        offset += (int) length & 0xFF;
        return string;
    }

    private boolean skipTag(int fieldNumber, int wireType) {
        boolean found = offset < bytes.length && bytes[offset] == (fieldNumber << 3 | wireType);
        offset += found ? 1 : 0;
        return found;
    }

    private long readVarint() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE && offset < bytes.length; shift += 7) {
            byte next = bytes[offset++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                // Generated code writes no zero, no padding, and no bit beyond 64.
                irregular |= next == 0 || value >>> shift != next;
                return value;
            }
        }
        irregular = true;
        return 0;
    }
}
