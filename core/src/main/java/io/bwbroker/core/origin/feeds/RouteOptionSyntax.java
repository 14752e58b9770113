package io.bwbroker.core.origin.feeds;

import static io.bwbroker.core.api.InvalidInputException.checkRange;

import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.proto.NameList;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.RouteOptions;
import java.util.Set;
import java.util.TreeSet;

/** The part of {@link RequestSyntax} for {@link RouteOptions}. */
final class RouteOptionSyntax {
    private static final int MAX_EXCLUDED_COUNT = 256;

    /** A receipt has up to four copies of the list. */
    private static final int MAX_EXCLUDED_LENGTH = 2048;

    private RouteOptionSyntax() {}

    /** Also removes the values that equal the default, where {@code request} has no feed from which it could inherit others. */
    static ReservationRequest normalizeRequest(ReservationRequest request) {
        if (!request.hasRouteOptions()) {
            return request;
        }
        RouteOptions.Builder options = normalizeOptions(request.getRouteOptions()).toBuilder();
        if (options.getExcludeDomains().getNamesCount() == 0 && !request.hasReplaces()) {
            options.clearExcludeDomains();
        }
        if (options.getOptimize() == RouteOptions.Objective.HOPS && Requests.findReferencedId(request) == null) {
            options.clearOptimize();
        }
        ReservationRequest.Builder result = request.toBuilder().setRouteOptions(options);
        return (result.getRouteOptions().getSerializedSize() == 0 ? result.clearRouteOptions() : result).build();
    }

    static RouteOptions normalizeOptions(RouteOptions options) {
        checkRange("max_delay_us", options.getMaxDelayUs(), 0, Long.MAX_VALUE);
        checkRange("max_delay_difference_us", options.getMaxDelayDifferenceUs(), 0, Long.MAX_VALUE);
        if (!options.hasExcludeDomains()) {
            return options;
        }
        Set<String> domainIds = new TreeSet<>(options.getExcludeDomains().getNamesList());
        checkRange("number of exclude_domains", domainIds.size(), 0, MAX_EXCLUDED_COUNT);
        domainIds.forEach(domainId -> Identifiers.checkName("exclude_domains", domainId));
        checkRange(
                "total length of exclude_domains",
                domainIds.stream().mapToInt(String::length).sum(),
                0,
                MAX_EXCLUDED_LENGTH);
        return options.toBuilder()
                .setExcludeDomains(NameList.newBuilder().addAllNames(domainIds))
                .build();
    }
}
