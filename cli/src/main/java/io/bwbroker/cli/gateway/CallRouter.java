package io.bwbroker.cli.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.cache.CacheBuilder;
import io.bwbroker.cli.gateway.Answer.Rejection;
import io.bwbroker.cli.gateway.Origins.Results;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Json;
import io.bwbroker.client.OutcomeUnknownException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Sends a call about one request, feed or group to its origin. docs/customer/gateway.md states the rules. Its package-private
 * methods that return a future do not block, and switch threads only to ask the origins for an ID or a site. Thread-safe.
 */
final class CallRouter {
    static final Pattern ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._:-]{0,127}");

    private static final Set<Integer> RECORDED_STATUSES = Set.of(201, 202, 409, 410);
    private static final int MAX_CLAIM_COUNT = 100_000;

    private record Claim(Origin origin, Optional<String> source) {}

    private final Origins origins;
    private final FederationClient federation;
    private final Map<String, String> listedOriginIdsBySite;
    /** By request ID, the origins of the purchases that were sent, but are neither recorded nor rejected yet. */
    private final ConcurrentMap<String, Claim> claims = CacheBuilder.newBuilder()
            .maximumSize(MAX_CLAIM_COUNT)
            .<String, Claim>build()
            .asMap();

    CallRouter(Origins origins, FederationClient federation, Map<String, String> listedOriginIdsBySite) {
        this.origins = origins;
        this.federation = federation;
        this.listedOriginIdsBySite = listedOriginIdsBySite;
    }

    /** For a call whose path names an existing request or feed. */
    CompletableFuture<Answer> sendById(Call call, String requestId) {
        return BlockingTasks.composeTask(
                call.originId() == null && !isResolvedByIndex(requestId),
                () -> findSelectedOrigin(call)
                        .or(() -> findOriginOfRequest(requestId))
                        .map(origin -> origin.startCall(call))
                        .orElseGet(() -> completedFuture(
                                Answer.createProblem(404, "no origin has the request ID " + requestId))));
    }

    /** Events do not name groups, so every origin is asked. */
    Answer sendGroupRead(Call call, String groupId) {
        Results<Answer> results = origins.callEach(listTargets(call), origin -> requireFinal(origin.sendCall(call)));
        results.values().values().removeIf(answer -> answer.status() == 404);
        return selectOnly(results.values().keySet(), results.missingIds(), groupId)
                .map(results.values()::get)
                .orElseGet(() -> Answer.createProblem(404, "no origin has the group ID " + groupId));
    }

    CompletableFuture<Answer> sendQuote(Call call) {
        return sendPurchase(call, List.of(call.parseBody()), List.of());
    }

    CompletableFuture<Answer> sendReservation(Call call, String requestId) {
        return sendPurchase(call, List.of(call.parseBody()), List.of(requestId));
    }

    CompletableFuture<Answer> sendGroup(Call call) {
        JsonNode body = call.parseBody();
        List<JsonNode> members = Stream.of("reservations", "revisions")
                .flatMap(name -> body.path(name).valueStream())
                .toList();
        return sendPurchase(call, members, listTexts(members, "request_id"));
    }

    /** Without a selected domain, the result is the union over all domains. */
    Answer sendTransitLookup(Call call) {
        Results<JsonNode> results = origins.callEach(
                listTargets(call), origin -> origin.sendCall(call).requireJson());
        List<JsonNode> requestIds = results.values().values().stream()
                .flatMap(result -> result.path("request_ids").valueStream())
                .distinct()
                .toList();
        return Answer.createJson(200, Map.of("request_ids", requestIds, "missing_origins", results.missingIds()));
    }

    Collection<Origin> listTargets(Call call) {
        return findSelectedOrigin(call).<Collection<Origin>>map(List::of).orElseGet(origins::listAll);
    }

    private Optional<Origin> findSelectedOrigin(Call call) {
        return Optional.ofNullable(call.originId()).map(origins::getOrigin);
    }

    /** @param newIds the request IDs that the call records */
    private CompletableFuture<Answer> sendPurchase(Call call, List<JsonNode> members, List<String> newIds) {
        Optional<Origin> selected = findSelectedOrigin(call);
        if (selected.isPresent()) {
            return sendAndIndex(selected.get(), call, newIds);
        }
        Optional<String> source = listTexts(members, "source").stream().findFirst();
        Optional<String> referencedId = source.isPresent()
                ? Optional.empty()
                : listTexts(members, "extends", "replaces", "feed_id", "diverse_from").stream()
                        .filter(id -> ID.matcher(id).matches() && !newIds.contains(id))
                        .findFirst();
        boolean isResolvedLocally = source.map(listedOriginIdsBySite::containsKey)
                .or(() -> referencedId.map(this::isResolvedByIndex))
                .orElse(false);
        return BlockingTasks.composeTask(!isResolvedLocally, () -> routePurchase(call, source, referencedId, newIds));
    }

    /** Blocks unless the connection files list {@code source}, or the index resolves {@code referencedId}. */
    private CompletableFuture<Answer> routePurchase(
            Call call, Optional<String> source, Optional<String> referencedId, List<String> newIds) {
        Set<Origin> owners = collectIndexedOrigins(newIds);
        if (owners.isEmpty()
                && !newIds.isEmpty()
                && source.isPresent()
                && !listedOriginIdsBySite.containsKey(source.get())) {
            // The site may have moved. A group is recorded whole, so one of its IDs suffices.
            List<Origin> unindexed = origins.listAll().stream()
                    .filter(origin -> !origin.isIndexed())
                    .toList();
            addSilentOwners(askOrigins(unindexed, newIds.getFirst(), owners), newIds.getFirst(), owners);
        }
        if (owners.size() == 1) {
            return sendToOwner(owners.iterator().next(), call, newIds);
        }
        Claim claim = newIds.isEmpty() ? null : claims.get(newIds.getFirst());
        if (claim != null
                && source.isPresent()
                && claim.source.equals(source)
                && !claim.origin.getId().equals(listedOriginIdsBySite.get(source.get()))) {
            // The earlier attempt has gone to the new domain of a site that has moved.
            return sendAndIndex(claim.origin, call, newIds);
        }
        Optional<Origin> target =
                source.isPresent() ? findOriginOfSite(source.get()) : referencedId.flatMap(this::findOriginOfRequest);
        if (target.isEmpty()) {
            return rejectUnroutable(call, source);
        }
        if (!owners.isEmpty() && !owners.contains(target.get())) {
            throw createAmbiguity(String.join(", ", newIds), owners);
        }
        return claimAndSend(new Claim(target.get(), source), call, newIds)
                .thenCompose(answer -> answer.status() == 421 && source.isPresent()
                        ? BlockingTasks.composeTask(
                                true, () -> sendToSuccessor(target.get(), answer, source.get(), call, newIds))
                        : completedFuture(answer));
    }

    /** {@code site} has moved, and its {@code former} domain has no record of {@code newIds}. Blocks. */
    private CompletableFuture<Answer> sendToSuccessor(
            Origin former, Answer formerAnswer, String site, Call call, List<String> newIds) {
        federation.refreshDirectory();
        Origin successor = origins.getOrigin(federation.findOrigin(site));
        return successor.equals(former)
                ? completedFuture(formerAnswer)
                : claimAndSend(new Claim(successor, Optional.of(site)), call, newIds);
    }

    /** The body has no source, or names an ID that no origin has. Any broker rejects that, and names the field. */
    private CompletableFuture<Answer> rejectUnroutable(Call call, Optional<String> source) {
        if (source.isPresent()) {
            throw new Rejection(400, "source '" + source.get() + "' is not a site in the directory");
        }
        return BlockingTasks.startTask(() -> origins.sendToAny(call));
    }

    /** A retry gets its outcome there, also after its site has moved. A different request must not reuse the ID elsewhere. */
    private CompletableFuture<Answer> sendToOwner(Origin owner, Call call, List<String> newIds) {
        return sendAndIndex(owner, call, newIds)
                .thenApply(answer -> answer.status() == 421
                                && newIds.stream()
                                        .map(Origin::computeFingerprint)
                                        .anyMatch(owner::hasRequest)
                        ? Answer.createProblem(
                                422, "a request ID was used with different parameters, at " + owner.getId())
                        : answer);
    }

    private CompletableFuture<Answer> claimAndSend(Claim claim, Call call, List<String> newIds) {
        synchronized (claims) {
            for (String id : newIds) {
                Claim other = claims.get(id);
                if (other != null && !other.origin.equals(claim.origin)) {
                    throw new Rejection(
                            503, "a call with the request ID " + id + " is open at " + other.origin.getId());
                }
            }
            // A call may have ended since the caller read the index. It enters the index before it drops its claims.
            Set<Origin> owners = collectIndexedOrigins(newIds);
            if (!owners.isEmpty() && !owners.contains(claim.origin)) {
                throw new Rejection(503, "another origin has just recorded a request ID of this call");
            }
            newIds.forEach(id -> claims.put(id, claim));
        }
        return sendAndIndex(claim.origin, call, newIds);
    }

    /** A call without an answer keeps its claims, since the origin may have recorded it. */
    private CompletableFuture<Answer> sendAndIndex(Origin origin, Call call, List<String> newIds) {
        return origin.startCall(call).thenApply(answer -> {
            for (String id : newIds) {
                if (RECORDED_STATUSES.contains(answer.status())) {
                    origin.addRequest(id);
                }
                if (answer.status() != 429) {
                    claims.computeIfPresent(id, (_, claim) -> claim.origin.equals(origin) ? null : claim);
                }
            }
            return answer;
        });
    }

    /** The domain that cluster.json lists comes first even after a move, so that no restart sends a retry elsewhere. */
    private Optional<Origin> findOriginOfSite(String site) {
        String listedId = listedOriginIdsBySite.get(site);
        try {
            return Optional.of(origins.getOrigin(listedId != null ? listedId : federation.findOrigin(site)));
        } catch (OutcomeUnknownException failure) {
            throw failure;
        } catch (BrokerException _) {
            return Optional.empty();
        }
    }

    private Set<Origin> collectIndexedOrigins(List<String> requestIds) {
        Set<Origin> owners = new LinkedHashSet<>();
        requestIds.forEach(id -> owners.addAll(listIndexedOrigins(id)));
        return owners;
    }

    private List<Origin> listIndexedOrigins(String requestId) {
        long fingerprint = Origin.computeFingerprint(requestId);
        return origins.listAll().stream()
                .filter(origin -> origin.hasRequest(fingerprint))
                .toList();
    }

    /** Returns whether {@link #findOriginOfRequest} asks no origin. Once true, it stays true. */
    private boolean isResolvedByIndex(String requestId) {
        return origins.listAll().stream().allMatch(Origin::isIndexed)
                && !listIndexedOrigins(requestId).isEmpty();
    }

    private Optional<Origin> findOriginOfRequest(String requestId) {
        Set<Origin> owners = new LinkedHashSet<>(listIndexedOrigins(requestId));
        // An index lacks pending requests, and those of the last poll period.
        List<Origin> unknowns = origins.listAll().stream()
                .filter(origin -> owners.isEmpty() || !(origin.isIndexed() || owners.contains(origin)))
                .toList();
        Set<String> missingIds = askOrigins(unknowns, requestId, owners);
        if (owners.size() == 1) {
            addSilentOwners(missingIds, requestId, owners);
        }
        return selectOnly(owners, missingIds, requestId);
    }

    /** Adds those of {@code targets} that have {@code requestId} to {@code owners}. Returns the IDs of those that do not answer. */
    private Set<String> askOrigins(List<Origin> targets, String requestId, Set<Origin> owners) {
        if (!ID.matcher(requestId).matches()) {
            return Set.of();
        }
        Results<Answer> results =
                origins.callEach(targets, origin -> requireFinal(origin.sendGet("/v1/reservations/" + requestId)));
        results.values().forEach((origin, answer) -> {
            if (answer.status() == 200 || answer.status() == 410) {
                origin.addRequest(requestId);
                owners.add(origin);
            }
        });
        return results.missingIds();
    }

    private void addSilentOwners(Set<String> silentIds, String requestId, Set<Origin> owners) {
        silentIds.stream()
                .map(origins::getOrigin)
                .filter(silent -> !silent.isIndexed() && isCarriedForSilentOrigin(silent, requestId))
                .forEach(owners::add);
    }

    /** The other domains know every request of {@code silent} that has crossed them. */
    private boolean isCarriedForSilentOrigin(Origin silent, String requestId) {
        byte[] body = Json.write(Map.of("origin", silent.getId(), "request_ids", List.of(requestId)))
                .getBytes(UTF_8);
        List<Origin> others = new ArrayList<>(origins.listAll());
        others.remove(silent);
        return origins
                .callEach(others, origin -> requireFinal(origin.sendCall("POST", "/v1/transit-lookups", body)))
                .values()
                .values()
                .stream()
                // The previous release lacks this call.
                .anyMatch(answer -> answer.status() == 200
                        && !answer.requireJson().path("request_ids").isEmpty());
    }

    private static Optional<Origin> selectOnly(Set<Origin> owners, Set<String> missingIds, String id) {
        if (owners.size() > 1) {
            throw createAmbiguity(id, owners);
        }
        if (owners.isEmpty() && !missingIds.isEmpty()) {
            throw new Rejection(
                    503,
                    "no origin that answers has the ID " + id + "; no answer from " + String.join(", ", missingIds));
        }
        return owners.stream().findFirst();
    }

    private static Rejection createAmbiguity(String id, Set<Origin> owners) {
        List<String> ownerIds = owners.stream().map(Origin::getId).sorted().toList();
        return new Rejection(
                400,
                id + " exists at the origins " + String.join(", ", ownerIds) + "; name one in the header "
                        + Origin.HEADER);
    }

    /** A 429 says nothing about what the origin has. */
    private static Answer requireFinal(Answer answer) {
        if (answer.status() == 429) {
            throw new Rejection(answer);
        }
        return answer;
    }

    private static List<String> listTexts(List<JsonNode> members, String... fieldNames) {
        return members.stream()
                .flatMap(member -> Stream.of(fieldNames).map(member::path))
                .filter(JsonNode::isTextual)
                .map(JsonNode::asText)
                .toList();
    }
}
