package io.bwbroker.cli.console;

/** Identifies a feed, or the unconfirmed request for one. {@code feedId} is unique only within {@code origin}. */
record FeedKey(String origin, String feedId) {
    static FeedKey parse(Parameters parameters) {
        return new FeedKey(parameters.getText("origin"), parameters.getText("feed_id"));
    }
}
