package io.bwbroker.node.reconcile;

import io.bwbroker.proto.reconcile.Total;
import java.math.BigInteger;

/** Converts the sums of a statement, which can exceed a {@code long}. One that fits has no carry. */
final class Totals {
    private Totals() {}

    static Total createTotal(long count, BigInteger micros) {
        long low = micros.longValue();
        return Total.newBuilder()
                .setCount(count)
                .setMicros(low)
                .setMicrosCarry(micros.subtract(BigInteger.valueOf(low))
                        .shiftRight(Long.SIZE)
                        .longValue())
                .build();
    }

    static BigInteger getMicros(Total total) {
        return BigInteger.valueOf(total.getMicrosCarry())
                .shiftLeft(Long.SIZE)
                .add(BigInteger.valueOf(total.getMicros()));
    }
}
