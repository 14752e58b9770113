package io.bwbroker.core.origin.attempts;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Reservation;
import java.util.List;

/** Every domain of {@code local} has voted {@code HELD}. {@code accepted} is the reservation with that route and its prices. */
public record HeldAttempt(LocalAttempt local, List<Offer> offers, Reservation.Builder accepted) {}
