package io.bwbroker.cli.gateway;

import io.bwbroker.cli.gateway.Answer.Rejection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The calls that need a token. */
final class ApiRoutes {
    private interface Action {
        /**
         * Must not block.
         *
         * @param id the first ID in the path, or the empty string
         */
        CompletableFuture<Answer> startCall(Call call, String id);
    }

    private interface BlockingAction {
        Answer answerCall(Call call, String id) throws InterruptedException;
    }

    private record Route(List<String> methods, Pattern path, Action action) {}

    private final List<Route> routes = new ArrayList<>();

    ApiRoutes(
            Origins origins,
            CallRouter router,
            MergedEvents events,
            SubscriptionCalls subscriptions,
            StatementCall statements,
            Supplier<String> consoleUrl) {
        addRoute("PUT", "reservations/ID", router::sendReservation);
        addRoute("GET DELETE", "(?:reservations|feeds)/ID", router::sendById);
        addRoute("GET", "(?:reservations|feeds)/ID/refund", router::sendById);
        addRoute("GET", "reservations/ID/trace", router::sendById);
        addRoute("POST", "feeds/ID/quotes", router::sendById);
        addRoute("PUT GET", "feeds/ID/revisions/ID", router::sendById);
        addRoute("PUT", "groups/ID", (call, _) -> router.sendGroup(call));
        addBlockingRoute("GET", "groups/ID", router::sendGroupRead);
        addRoute("POST", "quotes", (call, _) -> router.sendQuote(call));
        addBlockingRoute("POST", "transit-lookups", (call, _) -> router.sendTransitLookup(call));
        addBlockingRoute(
                "GET",
                "reservations",
                (call, _) -> MergedListing.RESERVATIONS.fetchPage(origins, router.listTargets(call), call));
        addBlockingRoute(
                "GET", "feeds", (call, _) -> MergedListing.FEEDS.fetchPage(origins, router.listTargets(call), call));
        addBlockingRoute("GET", "events", (call, _) -> events.answerCall(call));
        addBlockingRoute("GET", "directory", (call, _) -> origins.sendToAny(call));
        addBlockingRoute("GET", "statement", (call, _) -> statements.answerCall(call));
        addBlockingRoute("GET", "subscriptions", (_, _) -> subscriptions.listSubscriptions());
        addBlockingRoute("PUT", "subscriptions/ID", subscriptions::putSubscription);
        addBlockingRoute("GET", "subscriptions/ID", (_, id) -> subscriptions.getSubscription(id));
        addBlockingRoute("DELETE", "subscriptions/ID", (_, id) -> subscriptions.deleteSubscription(id));
        addBlockingRoute("GET", "console-link", (_, _) -> Answer.createJson(200, Map.of("url", consoleUrl.get())));
    }

    /** Does not block. */
    CompletableFuture<Answer> startCall(Call call) {
        List<String> allowedMethods = new ArrayList<>();
        for (Route route : routes) {
            Matcher match = route.path.matcher(call.path());
            if (!match.matches()) {
                continue;
            }
            if (route.methods.contains(call.method())) {
                for (int index = 1; index <= match.groupCount(); index++) {
                    if (!CallRouter.ID.matcher(match.group(index)).matches()) {
                        throw new Rejection(400, "an ID in the path must match " + CallRouter.ID);
                    }
                }
                return route.action.startCall(call, match.groupCount() == 0 ? "" : match.group(1));
            }
            allowedMethods.addAll(route.methods);
        }
        throw allowedMethods.isEmpty()
                ? new Rejection(404, "the gateway serves only a customer's calls, and has none at this path")
                : new Rejection(405, "this path takes " + String.join(", ", allowedMethods));
    }

    private void addBlockingRoute(String methods, String path, BlockingAction action) {
        addRoute(methods, path, (call, id) -> BlockingTasks.startTask(() -> action.answerCall(call, id)));
    }

    private void addRoute(String methods, String path, Action action) {
        routes.add(new Route(
                List.of(methods.split(" ", -1)), Pattern.compile("/v1/" + path.replace("ID", "([^/]+)")), action));
    }
}
