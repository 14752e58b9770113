package io.bwbroker.core.directory;

import static io.bwbroker.core.api.InvalidInputException.checkRange;

import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.config.ConfigValidator;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.proto.Publication;
import io.bwbroker.proto.SignedPublication;

/** Decodes what a neighbour has relayed into known, bounded fields. */
final class PublicationParser {
    /** With its certificates, a publication must fit a frame. */
    static final int MAX_CONTENT_BYTES = 192 << 10;

    private static final int MAX_CHAIN_BYTES = 16 << 10;
    private static final int MAX_SIGNATURE_BYTES = 256;

    /** Leaves room for the successors of a serial or sequence. */
    private static final long MAX_VERSION = 1L << 62;

    private static final Parser<Publication> PARSER = DiscardUnknownFieldsParser.wrap(Publication.parser());

    private PublicationParser() {}

    /** @throws InvalidInputException if {@code signed} is malformed. The signature is not verified. */
    static Publication parsePublication(SignedPublication signed) {
        checkRange("size of content", signed.getContent().size(), 1, MAX_CONTENT_BYTES);
        checkRange(
                "size of certificate_chain", signed.getCertificateChainBytes().size(), 0, MAX_CHAIN_BYTES);
        checkRange("size of signature", signed.getSignature().size(), 0, MAX_SIGNATURE_BYTES);
        Publication publication;
        try {
            publication = PARSER.parseFrom(signed.getContent());
        } catch (InvalidProtocolBufferException _) {
            throw new InvalidInputException("content", "is not a Publication");
        }
        ConfigValidator.validateDescriptor(publication.getDomain());
        checkRange("serial", publication.getDomain().getSerial(), 0, MAX_VERSION);
        if (signed.getSignature().isEmpty()) {
            checkRange("sequence without a signature", publication.getSequence(), 0, 0);
            checkRange("number of neighbour_ids without a signature", publication.getNeighbourIdsCount(), 0, 0);
        } else {
            checkRange("sequence", publication.getSequence(), 1, MAX_VERSION);
            String previousId = "";
            for (String neighbourId : publication.getNeighbourIdsList()) {
                Identifiers.checkName("neighbour_ids", neighbourId);
                if (neighbourId.compareTo(previousId) <= 0) {
                    throw new InvalidInputException("neighbour_ids", "must be in ascending order");
                }
                previousId = neighbourId;
            }
        }
        return publication;
    }
}
