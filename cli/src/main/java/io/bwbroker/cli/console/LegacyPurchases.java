package io.bwbroker.cli.console;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bwbroker.cli.booking.ReserveCommand;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.Feed;
import io.bwbroker.client.FeedRevision;
import io.bwbroker.client.Group;
import io.bwbroker.client.Json;
import io.bwbroker.client.Quote;
import io.bwbroker.client.RejectedException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Buys at an origin that runs adc90eb, which knows neither {@code max_cost_micros} nor preconditions. Its {@code max_total_micros}
 * limits the charges of a revision, and so also the cost. It has no such limit for a new feed, nor for a credit.
 */
final class LegacyPurchases {
    private static final String COST_FIELD = "max_cost_micros";
    private static final List<String> PRECONDITION_FIELDS =
            List.of("expected_changed_by", "expected_start", "expected_end");
    private static final Pattern UNKNOWN_FIELD =
            Pattern.compile("(max_cost_micros|expected_\\w+)\\W* is not a known field");

    private LegacyPurchases() {}

    /** Throws {@code rejection} unless the origin runs adc90eb, or did when this class has sent it the group. */
    static Group bookRejectedGroup(BrokerClient origin, Parameters group, RejectedException rejection) {
        boolean conflict = rejection.getStatusCode() == ReserveCommand.PARAMETER_CONFLICT_STATUS;
        List<Parameters> members = group.getObjects("members");
        boolean onlyRevises = members.stream().allMatch(member -> member.hasField("revision"));
        if (!(conflict && onlyRevises)
                && !UNKNOWN_FIELD
                        .matcher(String.valueOf(rejection.getMessage()))
                        .find()) {
            throw rejection;
        }
        if (!onlyRevises) {
            throw createUnsupportedError("the price of a new feed");
        }
        String groupId = group.getText("group_id");
        boolean repeated = origin.getGroup(groupId).isPresent();
        if (conflict && !repeated) {
            throw rejection;
        }
        Map<String, FeedRevision> revisionsByFeedId = new LinkedHashMap<>();
        for (Parameters member : members) {
            String feedId = member.getText("id");
            ObjectNode fields = Json.MAPPER.valueToTree(member.getValue("revision", FeedRevision.class));
            if (!repeated) {
                checkRevision(origin, feedId, fields);
            }
            revisionsByFeedId.put(feedId, convertRevision(fields));
        }
        return origin.reserveGroup(groupId, Map.of(), revisionsByFeedId);
    }

    private static FeedRevision convertRevision(ObjectNode fields) {
        ObjectNode converted = fields.deepCopy().remove(PRECONDITION_FIELDS);
        if (converted.has(COST_FIELD)) {
            converted.put(
                    "max_total_micros", Math.max(0, converted.remove(COST_FIELD).asLong()));
        }
        return Json.MAPPER.convertValue(converted, FeedRevision.class);
    }

    /** Throws if the feed is no longer as the page has shown it, or if the quoted cost depends on a credit. */
    private static void checkRevision(BrokerClient origin, String feedId, ObjectNode fields) {
        Feed feed = origin.getFeed(feedId).orElseThrow(() -> new HttpException(409, "there is no feed " + feedId));
        ObjectNode present = Json.MAPPER.valueToTree(FeedRevision.EMPTY.withExpectedFeed(feed));
        if (PRECONDITION_FIELDS.stream()
                .anyMatch(name -> fields.has(name) && !fields.get(name).equals(present.get(name)))) {
            throw new HttpException(409, "the feed " + feedId + " has changed");
        }
        if (fields.has(COST_FIELD)) {
            Quote quote = origin.quoteRevision(
                    feedId, convertRevision(fields.deepCopy().without(COST_FIELD)));
            long maxCostMicros = fields.get(COST_FIELD).asLong();
            if (maxCostMicros < 0
                    || (Purchases.getCreditMicros(quote) > 0
                            && quote.getNetMicros() + Purchases.getCreditMicros(quote) > maxCostMicros)) {
                throw createUnsupportedError("the cost of a change that replaces or releases reservations");
            }
        }
    }

    private static HttpException createUnsupportedError(String subject) {
        return new HttpException(
                409,
                "the origin runs an earlier release, which cannot limit " + subject
                        + " to its quote; use the commands, or that release's console");
    }
}
