package io.bwbroker.core.model.feed;

import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.NameList;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.RouteOptions;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The part of {@link FeedTerms} that selects routes. A request for the primary sets the feed's {@link RouteOptions}, as a revision does. One
 * for a backup can only narrow them. That stays with its leg, except {@code max_delay_difference_us}, which concerns every leg.
 */
public final class RouteTerms {
    public static final List<String> LIMIT_NAMES =
            List.of("max_delay_us", "max_delay_difference_us", "exclude_domains");

    private RouteTerms() {}

    /** Returns the options of {@code reservation}, or of the next one of its leg, if the feed has {@code feedOptions}. */
    static RouteOptions getOptions(RouteOptions feedOptions, Reservation reservation) {
        return narrowOptions(feedOptions, Requests.getEffective(reservation).getOwnRouteOptions());
    }

    /** Completes {@code effective}, which has the {@code own_route_options} that it inherits. {@code sent} is the customer's request. */
    static void applyToChange(
            ReservationRequest.Builder effective, RouteOptions sent, boolean isPrimary, RouteOptions feedOptions) {
        if (isPrimary) {
            setOptions(effective, overrideOptions(feedOptions, sent), RouteOptions.getDefaultInstance());
            return;
        }
        RouteOptions.Builder shared = RouteOptions.newBuilder();
        if (sent.hasMaxDelayDifferenceUs()) {
            shared.setMaxDelayDifferenceUs(sent.getMaxDelayDifferenceUs());
        }
        RouteOptions.Builder own = overrideOptions(effective.getOwnRouteOptions(), sent).toBuilder()
                .clearMaxDelayDifferenceUs();
        // A request that repeats a value of the feed follows its later changes.
        sent.getAllFields().forEach((field, value) -> {
            if (value.equals(feedOptions.getAllFields().get(field))) {
                own.clearField(field);
            }
        });
        setOptions(effective, narrowOptions(feedOptions, shared.build()), own.build());
    }

    /** Completes {@code effective}, which the origin has planned, and which has the {@code own_route_options} that it inherits. */
    static void applyToPlanned(ReservationRequest.Builder effective, RouteOptions feedOptions) {
        setOptions(effective, feedOptions, effective.getOwnRouteOptions());
    }

    /** Returns {@code primary} with the {@code max_delay_difference_us} of its sibling {@code backup}, so that its route leaves one for that. */
    public static Reservation adoptDifference(Reservation primary, Reservation backup) {
        RouteOptions options = Requests.getEffective(backup).getRouteOptions();
        if (!backup.getRequest().getRouteOptions().hasMaxDelayDifferenceUs()) {
            return primary;
        }
        ReservationRequest.Builder effective = Requests.getEffective(primary).toBuilder();
        effective.getRouteOptionsBuilder().setMaxDelayDifferenceUs(options.getMaxDelayDifferenceUs());
        return primary.toBuilder().setEffectiveRequest(effective).build();
    }

    /** {@code member} is the latest change of {@code feed}. That of a revision matters only if a recovery has not returned the revision. */
    static void adoptOptions(Feed.Builder feed, Reservation member) {
        RouteOptions options = Requests.getEffective(member).getRouteOptions();
        if (Reservations.isPrimary(member)
                && (member.hasIntent() || member.getRequest().hasRouteOptions())) {
            setOptions(feed, options);
        } else if (member.getRequest().getRouteOptions().hasMaxDelayDifferenceUs()) {
            feed.getRouteOptionsBuilder().setMaxDelayDifferenceUs(options.getMaxDelayDifferenceUs());
        }
    }

    /** Returns the feed's options after {@code revision}. */
    static RouteOptions reviseOptions(RouteOptions feedOptions, FeedRevision revision) {
        return overrideOptions(removeRevisedFields(feedOptions, revision), revision.getRouteOptions());
    }

    /** Returns {@code options} without the fields that {@code revision} sets or clears. */
    static RouteOptions removeRevisedFields(RouteOptions options, FeedRevision revision) {
        RouteOptions.Builder result = options.toBuilder();
        options.getAllFields().keySet().stream()
                .filter(field ->
                        revision.getRouteOptions().hasField(field) || Revisions.isCleared(revision, field.getName()))
                .forEach(result::clearField);
        return result.build();
    }

    static void setOptions(Feed.Builder feed, RouteOptions options) {
        feed.clearRouteOptions();
        if (!isEmpty(options)) {
            feed.setRouteOptions(options);
        }
    }

    static void setOwnOptions(ReservationRequest.Builder effective, RouteOptions own) {
        effective.clearOwnRouteOptions();
        if (!isEmpty(own)) {
            effective.setOwnRouteOptions(own);
        }
    }

    static RouteOptions narrowOptions(RouteOptions feedOptions, RouteOptions own) {
        if (isEmpty(own)) {
            return feedOptions;
        }
        RouteOptions.Builder result = overrideOptions(feedOptions, own).toBuilder();
        if (feedOptions.hasMaxDelayUs()) {
            result.setMaxDelayUs(Math.min(feedOptions.getMaxDelayUs(), result.getMaxDelayUs()));
        }
        if (feedOptions.hasMaxDelayDifferenceUs()) {
            result.setMaxDelayDifferenceUs(
                    Math.min(feedOptions.getMaxDelayDifferenceUs(), result.getMaxDelayDifferenceUs()));
        }
        if (feedOptions.hasExcludeDomains()) {
            Set<String> domainIds =
                    new TreeSet<>(feedOptions.getExcludeDomains().getNamesList());
            domainIds.addAll(own.getExcludeDomains().getNamesList());
            result.setExcludeDomains(NameList.newBuilder().addAllNames(domainIds));
        }
        return result.build();
    }

    private static void setOptions(ReservationRequest.Builder effective, RouteOptions feedOptions, RouteOptions own) {
        setOwnOptions(effective, own);
        RouteOptions options = narrowOptions(feedOptions, own);
        effective.clearRouteOptions();
        if (!isEmpty(options)) {
            effective.setRouteOptions(options);
        }
    }

    /** An empty {@code exclude_domains} of {@code changes} removes the field. */
    private static RouteOptions overrideOptions(RouteOptions options, RouteOptions changes) {
        RouteOptions.Builder result = options.toBuilder();
        changes.getAllFields().forEach(result::setField);
        return (result.getExcludeDomains().getNamesCount() == 0 ? result.clearExcludeDomains() : result).build();
    }

    private static boolean isEmpty(RouteOptions options) {
        return options.getSerializedSize() == 0;
    }
}
