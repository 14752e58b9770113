package io.bwbroker.core.signalling;

import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.SignalBatch;
import java.util.List;

/** Decodes a neighbour's frame. It keeps only known fields, so that nothing else can be relayed or enter the log. */
public final class SignalDecoder {
    private static final Parser<SignalBatch> PARSER = DiscardUnknownFieldsParser.wrap(SignalBatch.parser());

    private SignalDecoder() {}

    public static List<Signal> decodeSignals(byte[] payload) throws InvalidProtocolBufferException {
        return PARSER.parseFrom(payload).getSignalsList();
    }
}
