package io.bwbroker.core.origin.attempts;

import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.tariff.RefundTerms;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.util.List;

/** Applies the offers of a path, which are in path order, to a request. */
public final class Offers {
    private Offers() {}

    /** It depends only on logged values, so every leader of the origin reaches the same verdict on an attempt. */
    public static boolean areAcceptable(Reservation reservation, List<Offer> offers) {
        ReservationRequest request = Requests.getPriceTerms(reservation);
        return (!request.hasMaxPriceMicros() || Billing.sumPrices(offers) <= request.getMaxPriceMicros())
                && haveExpectedTerms(reservation, offers);
    }

    public static boolean haveExpectedTerms(Reservation reservation, List<Offer> offers) {
        ReservationRequest request = reservation.getRequest();
        return !request.hasExpectedTermsDigest()
                || request.getExpectedTermsDigest() == RefundTerms.computeDigest(offers);
    }

    /** Adds the hops and the total to {@code reservation}, and returns it. */
    public static Reservation.Builder addPrices(
            Reservation.Builder reservation, List<String> domains, List<Offer> offers) {
        long[] pricesMicros = OfferList.copyOf(offers).listPricesMicros();
        for (int i = 0; i < pricesMicros.length; i++) {
            reservation.addHops(
                    Hop.newBuilder().setDomain(domains.get(i)).setAdmitted(true).setChargeMicros(pricesMicros[i]));
        }
        return reservation.setTotalMicros(Billing.sumPrices(offers));
    }
}
