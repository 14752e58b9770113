package io.bwbroker.core.origin.transactions;

import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.origin.attempts.HeldAttempt;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.feeds.ReleaseCredits;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;

/** Checks that the sums in the documents of a change and of its feeds fit 64 bits. The total of one reservation always does. */
public final class AmountRange {
    static final String DETAIL = "a sum of the amounts exceeds " + Long.MAX_VALUE + " micros";

    private final LeaderLog log;
    private final Feeds feeds;
    private final Map<String, BigInteger> netMicrosByFeedId = new HashMap<>();
    private BigInteger chargeMicros = BigInteger.ZERO;
    private BigInteger creditMicros = BigInteger.ZERO;

    AmountRange(LeaderLog log, Feeds feeds) {
        this.log = log;
        this.feeds = feeds;
    }

    /** The change releases {@code requestId} without a replacement. */
    void addRelease(String customer, String requestId) {
        Reservation booked = feeds.findReservation(customer, requestId);
        if (booked != null && Reservations.isBooked(booked)) {
            addAmounts(booked, 0, Reservations.sumCreditsMicros(ReleaseCredits.begin(log, booked, feeds.getNowS())));
        }
    }

    void addVote(HeldAttempt vote) {
        Reservation member = vote.accepted().build();
        Reservation old = feeds.findReplaced(member);
        addAmounts(
                member,
                member.getTotalMicros(),
                old == null
                        ? 0
                        : Reservations.sumCreditsMicros(
                                ReleaseCredits.beginReplacement(log, old, member, vote.offers())));
    }

    boolean isInRange() {
        return fitsLong(chargeMicros)
                && fitsLong(creditMicros)
                && netMicrosByFeedId.values().stream().allMatch(AmountRange::fitsLong);
    }

    /** Returns a revision's {@code quote}, whose last member {@code originId} refuses if a sum does not fit. */
    public static FeedStatus limitQuote(FeedStatus.Builder quote, String originId) {
        BigInteger charges = BigInteger.ZERO;
        BigInteger credits = BigInteger.valueOf(quote.getReleaseCreditMicros());
        for (Reservation member : quote.getReservationsList()) {
            charges = charges.add(BigInteger.valueOf(member.getTotalMicros()));
            credits = credits.add(BigInteger.valueOf(member.getReplacedCreditMicros()));
        }
        if (!fitsLong(charges) || !fitsLong(credits)) {
            quote.getReservationsBuilder(quote.getReservationsCount() - 1)
                    .setPhase(Reservation.Phase.REFUSED)
                    .setRefusal(Refusal.newBuilder()
                            .setReason(Refusal.Reason.PRICE)
                            .setDomain(originId)
                            .setDetail(DETAIL))
                    .clearReplacedCreditMicros();
        }
        return quote.build();
    }

    private void addAmounts(Reservation reservation, long addedChargeMicros, long addedCreditMicros) {
        chargeMicros = chargeMicros.add(BigInteger.valueOf(addedChargeMicros));
        creditMicros = creditMicros.add(BigInteger.valueOf(addedCreditMicros));
        String feedId = Reservations.getFeedId(reservation);
        BigInteger netMicros = netMicrosByFeedId.computeIfAbsent(feedId, _ -> {
            Reservation first = feeds.findReservation(reservation.getCustomer(), feedId);
            return BigInteger.valueOf(
                    first != null && Reservations.wasConfirmed(first)
                            ? feeds.getFeed(first).getNetMicros()
                            : 0);
        });
        netMicrosByFeedId.put(feedId, netMicros.add(BigInteger.valueOf(addedChargeMicros - addedCreditMicros)));
    }

    private static boolean fitsLong(BigInteger micros) {
        return micros.bitLength() < Long.SIZE;
    }
}
