package io.bwbroker.node.peer;

import java.net.ProtocolException;

/** The frames of the peer protocol, described in docs/reference/security.md. */
enum FrameType {
    HELLO(1),
    GROUP_MESSAGE(2),
    STATUS(3),
    HEARTBEAT(4),
    SIGNALS(5),
    REQUEST(6),
    RESPONSE(7),
    FAILURE(8);

    private static final FrameType[] VALUES = values();

    private final int code;

    FrameType(int code) {
        this.code = code;
    }

    int getCode() {
        return code;
    }

    static FrameType fromCode(int code) throws ProtocolException {
        for (FrameType type : VALUES) {
            if (type.code == code) {
                return type;
            }
        }
        throw new ProtocolException("unknown frame type " + code);
    }
}
