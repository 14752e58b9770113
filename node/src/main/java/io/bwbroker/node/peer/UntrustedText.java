package io.bwbroker.node.peer;

/** Prepares text that a peer controls for logs and error messages. */
final class UntrustedText {
    private static final int MAX_LENGTH = 500;

    private UntrustedText() {}

    static String sanitize(String text) {
        return text.substring(0, Math.min(text.length(), MAX_LENGTH)).replaceAll("\\p{Cc}", " ");
    }
}
