package io.bwbroker.cli.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The calls that need a token. */
final class ApiRoutes {
    private interface Action {
        /** @param id the first ID in the path, or the empty string */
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
        addRoute("GET", "groups/ID", router::sendGroupRead);
        addRoute("POST", "quotes", (call, _) -> router.sendQuote(call));
        addRoute("POST", "transit-lookups", (call, _) -> router.sendTransitLookup(call));
        addRoute(
                "GET",
                "reservations",
                (call, _) -> MergedListing.RESERVATIONS.fetchPage(origins, router.listTargets(call), call));
        addRoute("GET", "feeds", (call, _) -> MergedListing.FEEDS.fetchPage(origins, router.listTargets(call), call));
        addRoute("GET", "events", (call, _) -> events.answerCall(call));
        addRoute("GET", "directory", (call, _) -> origins.sendToAny(call));
        addRoute("GET", "statement", (call, _) -> statements.answerCall(call));
        addRoute("GET", "subscriptions", (_, _) -> subscriptions.listSubscriptions());
        addRoute("PUT", "subscriptions/ID", subscriptions::putSubscription);
        addRoute("GET", "subscriptions/ID", (_, id) -> subscriptions.getSubscription(id));
        addRoute("DELETE", "subscriptions/ID", (_, id) -> subscriptions.deleteSubscription(id));
        addRoute("GET", "console-link", (_, _) -> Answer.createJson(200, Map.of("url", consoleUrl.get())));
    }

    Answer answerCall(Call call) throws InterruptedException {
        List<String> allowedMethods = new ArrayList<>();
        for (Route route : routes) {
            Matcher match = route.path.matcher(call.path());
            if (!match.matches()) {
                continue;
            }
            if (route.methods.contains(call.method())) {
                for (int index = 1; index <= match.groupCount(); index++) {
                    if (!CallRouter.ID.matcher(match.group(index)).matches()) {
                        return Answer.createProblem(400, "an ID in the path must match " + CallRouter.ID);
                    }
                }
                return route.action.answerCall(call, match.groupCount() == 0 ? "" : match.group(1));
            }
            allowedMethods.addAll(route.methods);
        }
        return allowedMethods.isEmpty()
                ? Answer.createProblem(404, "the gateway serves only a customer's calls, and has none at this path")
                : Answer.createProblem(405, "this path takes " + String.join(", ", allowedMethods));
    }

    private void addRoute(String methods, String path, Action action) {
        routes.add(new Route(
                List.of(methods.split(" ", -1)), Pattern.compile("/v1/" + path.replace("ID", "([^/]+)")), action));
    }
}
