package io.bwbroker.core.signalling;

import com.google.protobuf.CodedOutputStream;
import io.bwbroker.core.admission.AdmissionControl;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.admission.RefusalScopes;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.codec.AttemptSignal;
import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.core.model.tariff.ListPrices;
import io.bwbroker.core.model.tariff.PricedParts;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.AttemptContext;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.PlannedLoad;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Signal;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks what a neighbour has sent against the path that the signal carries. */
public final class SignalValidator {
    public static final int MAX_CONTEXT_BYTES = 14 << 10;

    private SignalValidator() {}

    /** Returns the problem with {@code signal}, or null if {@code sender} may send it to this domain. */
    static @Nullable String findProblem(String sender, LocalAttempt local, AttemptSignal signal) {
        boolean fromUpstream = switch (signal.type()) {
            case HOLD, COMMIT, ABORT, RELEASE, PROBE, QUOTE, RECOVER, SUPERSEDE -> true;
            default -> false;
        };
        if (!sender.equals(fromUpstream ? local.getUpstreamDomain() : local.getDownstreamDomain())) {
            return "the sender is not at that position of the path";
        }
        String problem = switch (signal.type()) {
            case HELD, CLEAR -> findOfferProblem(signal.offers(), local.getDownstreamCount());
            case COMMIT -> findOfferProblem(signal.offers(), local.getDownstreamCount() + 1);
            case HOLD, PROBE, RECOVER ->
                local.isCanonical() ? null : "the attempt has unknown, repeated or reordered fields";
            default -> null;
        };
        return problem != null || signal.isPlain() ? problem : findExtensionProblem(local, signal.extension());
    }

    private static @Nullable String findExtensionProblem(LocalAttempt local, Signal signal) {
        if (signal.hasContext() && !hasValidSize(signal.getContext())) {
            return "the context exceeds " + MAX_CONTEXT_BYTES + " bytes, or its origin_receipt "
                    + ReceiptSealer.MAX_HOLD_RECEIPT_BYTES;
        }
        if (!areValidDisruptions(signal.getDisruptionsList())
                || signal.getFurtherDisruptionsCount() > Disruptions.MAX_OUTAGE_COUNT
                || !signal.getFurtherDisruptionsList().stream().allMatch(SignalValidator::isValidDisruption)
                || !areValidDisruptions(signal.getContext().getDisruptionsList())) {
            return "disruptions is out of range";
        }
        if (signal.hasContext()
                && !signal.getContext().getSiblings().getPlannedLoadsList().stream()
                        .allMatch(load -> signal.getType() != Signal.Type.HOLD && isValidLoad(load))) {
            return "planned_loads is out of range";
        }
        if (signal.getType() != Signal.Type.QUOTE
                && signal.getContext().getSiblings().getPlannedHoldsCount() > 0) {
            return "planned_holds is valid only in a QUOTE";
        }
        int downstreamCount = local.getDownstreamCount();
        return switch (signal.getType()) {
            case CLEAR ->
                hasValidPriceScopes(signal)
                                && signal.getOffersList().stream()
                                        .allMatch(offer -> offer.getReplacementCreditMicros() >= 0
                                                && offer.getReplacementCreditMicros() <= offer.getPriceMicros())
                        ? null
                        : "price_scopes or replacement_credit_micros is out of range";
            case REFUSED, PROBE_REFUSED, BLOCKED, UNREACHABLE -> findRefusalProblem(local, signal);
            case QUEUED, BUSY, OVERLOADED -> signal.hasRefusal() ? findRefusalProblem(local, signal) : null;
            case ABORTED -> signal.getDisruptionsCount() == 1 ? null : "it needs one disruption";
            case RELEASE ->
                isValidTime(signal.getReleasedAtS())
                                && signal.getReplacementAttempt().size() <= MAX_CONTEXT_BYTES
                        ? findPresumptionProblem(local, signal)
                        : "released_at_s or replacement_attempt is out of range";
            case RELEASED ->
                (signal.getReleaseTimesSCount() == 0 || signal.getReleaseTimesSCount() == downstreamCount)
                                && signal.getReleaseTimesSList().stream().allMatch(SignalValidator::isValidTime)
                                && areValidCredits(signal.getExtraCreditsMicrosList(), downstreamCount)
                                && signal.getPresumerIndex() >= 0
                                && signal.getPresumerIndex() < local.getDomainCount()
                        ? null
                        : "release_times_s, extra_credits_micros or presumer_index does not fit the path";
            case DISRUPTED, NOTED, VERIFY, TYPE_UNSPECIFIED, UNRECOGNIZED -> "unknown type";
            default -> null;
        };
    }

    private static @Nullable String findPresumptionProblem(LocalAttempt local, Signal release) {
        int domainCount = local.getDownstreamCount() + 1;
        return !release.hasPresumerIndex()
                        || (release.getPresumerIndex() >= 0
                                && release.getPresumerIndex() < local.index()
                                && release.getReleaseTimesSCount() == domainCount
                                && release.getReleaseTimesSList().stream().allMatch(SignalValidator::isValidTime)
                                && areValidCredits(release.getExtraCreditsMicrosList(), domainCount))
                ? null
                : "the presumed credits do not fit the path";
    }

    private static boolean isValidLoad(PlannedLoad load) {
        return load.getMbps() > 0
                && load.getMbps() <= Limits.MAX_MBPS
                && isValidTime(load.getStartS())
                && isValidTime(load.getEndS())
                && load.getStartS() < load.getEndS();
    }

    private static boolean hasValidSize(AttemptContext context) {
        int receiptBytes = context.hasOriginReceipt()
                ? CodedOutputStream.computeBytesSize(
                        AttemptContext.ORIGIN_RECEIPT_FIELD_NUMBER, context.getOriginReceipt())
                : 0;
        return context.getOriginReceipt().size() <= ReceiptSealer.MAX_HOLD_RECEIPT_BYTES
                && context.getSerializedSize() - receiptBytes <= MAX_CONTEXT_BYTES;
    }

    public static boolean isValidDisruption(Disruption disruption) {
        return Identifiers.isValidName(disruption.getDomain())
                && Stream.of(disruption.getLink(), disruption.getWrittenOffDomain())
                        .allMatch(name -> name.isEmpty() || Identifiers.isValidName(name))
                && disruption.getReason().length()
                        <= (Disruptions.isTermination(disruption) ? Limits.MAX_DETAIL_LENGTH : 0)
                && isValidTime(disruption.getStartS())
                && isValidTime(disruption.getEndS());
    }

    private static boolean areValidDisruptions(List<Disruption> disruptions) {
        return disruptions.isEmpty()
                || (disruptions.size() <= Disruptions.MAX_COUNT
                        && disruptions.stream().allMatch(SignalValidator::isValidDisruption));
    }

    public static boolean isValidTime(long timeS) {
        return timeS >= 0 && timeS <= Limits.MAX_TIME_S;
    }

    public static boolean areValidCredits(List<Long> creditsMicros, int domainCount) {
        return creditsMicros.size() <= domainCount
                && creditsMicros.stream().allMatch(micros -> micros >= 0 && micros <= Limits.MAX_PRICE_MICROS);
    }

    private static @Nullable String findOfferProblem(OfferList offers, int expectedCount) {
        if (offers.size() != expectedCount) {
            return "offerCount=" + offers.size() + " differs from expectedCount=" + expectedCount;
        }
        return offers.isInRange()
                        && (!offers.hasParts()
                                || offers.stream()
                                        .flatMap(offer -> offer.getPartsList().stream())
                                        .allMatch(PricedParts::isInRange))
                ? null
                : "an offer or its refund_percent is out of range";
    }

    private static @Nullable String findRefusalProblem(LocalAttempt local, Signal signal) {
        Refusal refusal = signal.getRefusal();
        Attempt attempt = local.attempt();
        boolean validReason = switch (refusal.getReason()) {
            case CAPACITY, POLICY, NO_ROUTE -> signal.getType() != Signal.Type.UNREACHABLE;
            case UNREACHABLE ->
                signal.getType() == Signal.Type.UNREACHABLE || signal.getType() == Signal.Type.OVERLOADED;
            case TIMEOUT ->
                Set.of(Signal.Type.REFUSED, Signal.Type.QUEUED, Signal.Type.BUSY)
                        .contains(signal.getType());
            default -> false;
        };
        int index = attempt.getDomainsList().indexOf(refusal.getDomain());
        boolean validText = refusal.getDetail().length() <= Limits.MAX_DETAIL_LENGTH
                && (refusal.getRule().isEmpty() || Identifiers.isValidName(refusal.getRule()));
        return validReason
                        && validText
                        && index > local.index()
                        && (refusal.getLink().isEmpty() || isAdjacentLink(attempt, index, refusal.getLink()))
                        && areValidNames(refusal.getOtherFullLinksList(), RefusalScopes.MAX_OTHER_FULL_LINKS)
                ? null
                : "the refusal does not fit the path";
    }

    /** Returns whether the path enters or leaves the domain at {@code index}, which is not 0, on {@code linkId}. */
    private static boolean isAdjacentLink(Attempt attempt, int index, String linkId) {
        return linkId.equals(attempt.getLinks(index - 1))
                || linkId.equals(index < attempt.getLinksCount() ? attempt.getLinks(index) : attempt.getDestination());
    }

    private static boolean hasValidPriceScopes(Signal signal) {
        return signal.getPriceScopesCount() <= signal.getOffersCount()
                && signal.getPriceScopesList().stream()
                        .allMatch(scope -> areValidNames(
                                        scope.getExceptedNeighboursList(), AdmissionControl.MAX_EXCEPTED_NEIGHBOURS)
                                && (!scope.hasListPrice() || ListPrices.isInRange(scope.getListPrice())));
    }

    private static boolean areValidNames(List<String> names, int maxCount) {
        return names.size() <= maxCount && names.stream().allMatch(Identifiers::isValidName);
    }
}
