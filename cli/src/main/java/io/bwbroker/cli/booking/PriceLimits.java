package io.bwbroker.cli.booking;

import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.Quote;
import io.bwbroker.client.ReservationRequest;

/**
 * A replacement inherits the price limit of the old reservation. The console sets that limit to the price that it quoted, so
 * every later upgrade would exceed it.
 */
public final class PriceLimits {
    private PriceLimits() {}

    /** Quotes {@code request}. If only an inherited limit prevents it, sets its limit to the quoted price. */
    public static Quote quoteAndRaiseLimit(BrokerClient origin, ReservationRequest.Builder request) {
        ReservationRequest original = request.build();
        Quote quote = origin.quote(original);
        if (quote.refusal() == null
                || !quote.refusal().reason().equals("price")
                || original.replaces() == null
                || original.maxPriceMicros() != null) {
            return quote;
        }
        Quote unlimited = origin.quote(request.maxPriceMicros(Long.MAX_VALUE).build());
        request.maxPriceMicros(unlimited.available() ? unlimited.totalMicros() : null);
        return unlimited;
    }
}
