package io.bwbroker.cli.console;

/** Ends a browser's request with {@code statusCode} and a message that the page shows. */
final class HttpException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final int statusCode;

    HttpException(int statusCode, String message) {
        super(message);
        this.statusCode = statusCode;
    }
}
