package io.bwbroker.node.routes;

import static io.bwbroker.node.http.Route.Access.OPERATOR;

import com.google.protobuf.Message;
import io.bwbroker.core.api.BrokerService;
import io.bwbroker.core.api.DomainView;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.config.ConfigValidator;
import io.bwbroker.core.config.DescriptorSerials;
import io.bwbroker.core.model.names.Tokens;
import io.bwbroker.node.config.MembershipJson;
import io.bwbroker.node.documents.ConfigDocuments;
import io.bwbroker.node.documents.ConfigRequests;
import io.bwbroker.node.http.ApiCall;
import io.bwbroker.node.http.Route;
import io.bwbroker.node.http.RouteTable;
import io.bwbroker.node.http.transport.Response;
import io.bwbroker.node.json.Json;
import io.bwbroker.node.json.ProtoJson;
import io.bwbroker.node.security.Pem;
import io.bwbroker.node.security.TokenGenerator;
import io.bwbroker.proto.AddLink;
import io.bwbroker.proto.CaCertificates;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Credential;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.LinkUpdate;
import io.bwbroker.proto.MaintenanceWindow;
import io.bwbroker.proto.NodeAddress;
import io.bwbroker.proto.PreferredLeaders;
import io.bwbroker.proto.SiteCustomers;
import io.bwbroker.proto.Terms;
import io.bwbroker.raft.replica.Replica;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** The operator calls that read and change a domain's configuration. */
public final class ConfigRoutes {
    /** A change, and the response that follows once it is durable. */
    private record Edit(ConfigChange.Builder change, Response response) {}

    private final String domain;
    private final BrokerService broker;
    private final Replica replica;
    private final Executor worker;
    private CompletableFuture<Boolean> lastEditAnswered = CompletableFuture.completedFuture(true);

    public ConfigRoutes(String domain, BrokerService broker, Replica replica, Executor worker) {
        this.replica = replica;
        this.domain = domain;
        this.broker = broker;
        this.worker = worker;
    }

    public void addTo(RouteTable routes) {
        routes.add(createRoute("GET", "terms", call -> sendPart(call, ConfigRoutes::exportTerms)));
        routes.add(createRoute("GET", "descriptor", call -> sendPart(call, this::exportDescriptor)));
        routes.add(createEditRoute("PATCH", "links/{id}", ConfigRoutes::updateLink));
        routes.add(createEditRoute("PUT", "links/{id}", ConfigRoutes::addLink));
        routes.add(createEditRoute("PUT", "sites/{id}", ConfigRoutes::addSite));
        routes.add(createEditRoute("PUT", "sites/{id}/customers", ConfigRoutes::setSiteCustomers));
        routes.add(createRemovalRoute("links/{id}", ConfigChange.Builder::setRemoveLink));
        routes.add(createRemovalRoute("sites/{id}", ConfigChange.Builder::setRemoveSite));
        routes.add(createRemovalRoute("descriptors/{domain}", ConfigChange.Builder::setRemoveDescriptor));
        routes.add(createEditRoute("PUT", "terms", ConfigRoutes::setTerms));
        routes.add(createEditRoute("PUT", "maintenance/{id}", ConfigRoutes::putWindow));
        routes.add(createRemovalRoute("maintenance/{id}", ConfigChange.Builder::setRemoveMaintenanceWindow));
        routes.add(createEditRoute("POST", "tokens", ConfigRoutes::createToken).withoutRepetition());
        routes.add(createRemovalRoute("tokens/{id}", ConfigChange.Builder::setRevokeCredential));
        routes.add(createEditRoute("PUT", "descriptors/{domain}", ConfigRoutes::putDescriptor)
                .withMaxBodyBytes(Limits.MAX_CONFIG_BYTES));
        routes.add(createEditRoute("PUT", "nodes/{id}", ConfigRoutes::setNodeAddress));
        routes.add(createRoute("GET", "members", this::sendMembership));
        routes.add(createEditRoute("PUT", "members/{id}", ConfigRoutes::addNode));
        routes.add(createRoute("DELETE", "members/{id}", this::removeNode).withoutRepetition());
        routes.add(createEditRoute("PUT", "ca-certificates", ConfigRoutes::setCaCertificates));
        routes.add(createRoute("GET", "preferred-leaders", ConfigRoutes::sendPreferredLeaders));
        routes.add(createEditRoute("PUT", "preferred-leaders", ConfigRoutes::setPreferredLeaders));
    }

    private static Route createRoute(String method, String name, Consumer<ApiCall> handler) {
        return new Route(method, "/v1/domain/" + name, OPERATOR, handler);
    }

    /** {@code prepareEdit} runs on a worker thread, since it may compile CEL, parse certificates or load classes. */
    private Route createEditRoute(String method, String name, Function<ApiCall, Edit> prepareEdit) {
        return createRoute(
                method,
                name,
                call -> runOnWorker(call, () -> prepareEdit.apply(call), edit -> enqueueEdit(call, edit)));
    }

    private Route createRemovalRoute(
            String name, BiFunction<ConfigChange.Builder, String, ConfigChange.Builder> setId) {
        return createEditRoute(
                        "DELETE",
                        name,
                        call -> new Edit(
                                setId.apply(ConfigChange.newBuilder(), call.getParameter()),
                                describeRemoval(call.getParameter())))
                .withoutRepetition();
    }

    /** One change is in progress at a time, so a burst of them cannot keep signals and Raft from the state thread. */
    private void enqueueEdit(ApiCall call, Edit edit) {
        CompletableFuture<Boolean> previous = lastEditAnswered;
        CompletableFuture<Boolean> answered = new CompletableFuture<>();
        lastEditAnswered = answered;
        call.await(previous, _ -> commitEdit(call, edit, answered));
    }

    private void commitEdit(ApiCall call, Edit edit, CompletableFuture<Boolean> answered) {
        if (call.isTokenRevoked()) {
            answered.complete(true);
            call.reauthorize();
            return;
        }
        ConfigChange change = DescriptorSerials.assignSerial(
                edit.change().build(), broker.getLocalView().getTimeMs());
        call.<DomainConfig>callBroker(
                callback -> broker.changeConfig(
                        call.getCredential().getId(), change, callback.andThen(_ -> answered.complete(true))),
                _ -> call.respond(edit.response()));
    }

    private void sendPart(ApiCall call, Function<DomainConfig, Message> getPart) {
        call.read(
                DomainView::getConfig,
                config -> runOnWorker(call, () -> describeMessage(getPart.apply(config)), call::respond));
    }

    private <T> void runOnWorker(ApiCall call, Supplier<T> work, Consumer<T> onSuccess) {
        call.await(CompletableFuture.supplyAsync(work, worker), onSuccess);
    }

    private DomainDescriptor exportDescriptor(DomainConfig config) {
        return DescriptorSerials.exportDescriptor(domain, config.getDirectory());
    }

    /** Stored terms may lack {@code pricing}. They are shown with the prices that they charge, which are 0. */
    private static Terms exportTerms(DomainConfig config) {
        return config.getTerms().toBuilder()
                .setPricing(config.getTerms().getPricing())
                .build();
    }

    /** A change of the capacity alone also applies to a site, and leaves the descriptor as it is. */
    private static Edit updateLink(ApiCall call) {
        LinkUpdate update = ConfigRequests.parseLinkUpdate(call.getParameter(), call.getBody());
        ConfigChange.Builder change = ConfigChange.newBuilder();
        if (ConfigRequests.changesDescriptor(update)) {
            change.setUpdateLink(update);
        } else {
            change.getSetCapacityBuilder().setId(update.getId()).setCapacityMbps(update.getCapacityMbps());
        }
        return new Edit(change, Response.createJson(200, json -> ConfigDocuments.writeLinkUpdate(json, update)));
    }

    private static Edit addLink(ApiCall call) {
        AddLink addition = ConfigRequests.parseLink(call.getParameter(), call.getBody());
        return new Edit(
                ConfigChange.newBuilder().setAddLink(addition),
                describeCapacity(addition.getLink().getId(), addition.getCapacityMbps()));
    }

    private static Edit addSite(ApiCall call) {
        ConfigChange.Builder change = ConfigRequests.parseSite(call.getParameter(), call.getBody());
        return new Edit(
                change,
                describeCapacity(call.getParameter(), change.getAddSite().getCapacityMbps()));
    }

    private static Edit setSiteCustomers(ApiCall call) {
        SiteCustomers site = ConfigRequests.parseSiteCustomers(call.getParameter(), call.getBody());
        return new Edit(
                ConfigChange.newBuilder().setSetSiteCustomers(site),
                Response.createJson(200, json -> ConfigDocuments.writeSiteCustomers(json, site)));
    }

    /** Validation caches the compiled rules, so the broker's own validation does not stall the state thread. */
    private static Edit setTerms(ApiCall call) {
        Terms terms = parseMessage(call, Terms.newBuilder()).build();
        ConfigValidator.validateTerms(terms);
        return new Edit(ConfigChange.newBuilder().setSetTerms(terms), describeMessage(terms));
    }

    private static Edit putWindow(ApiCall call) {
        MaintenanceWindow window = ConfigRequests.parseWindow(call.getParameter(), call.getBody());
        return new Edit(
                ConfigChange.newBuilder().setPutMaintenanceWindow(window),
                Response.createJson(200, json -> ConfigDocuments.writeWindow(json, window)));
    }

    private static Edit createToken(ApiCall call) {
        String token = TokenGenerator.generateToken();
        Credential.Builder requested =
                ConfigRequests.parseCredential(call.getBody(), UUID.randomUUID().toString());
        Credential creator = call.getCredential();
        // Otherwise its holder could outlast the expiry with a token of their own making.
        if (creator.hasExpiryS() && (!requested.hasExpiryS() || requested.getExpiryS() > creator.getExpiryS())) {
            throw new InvalidInputException(
                    "expires_at",
                    "must not be later than that of the caller's token, "
                            + Instant.ofEpochSecond(creator.getExpiryS()));
        }
        Credential credential =
                requested.setTokenSha256(Tokens.hashToken(token)).build();
        return new Edit(ConfigChange.newBuilder().setAddCredential(credential), Response.createJson(201, json -> {
            ConfigDocuments.writeCredential(json, credential);
            json.writeStringField("token", token);
        }));
    }

    private static Edit putDescriptor(ApiCall call) {
        DomainDescriptor descriptor =
                parseMessage(call, DomainDescriptor.newBuilder()).build();
        if (!descriptor.getId().equals(call.getParameter())) {
            throw new InvalidInputException("id", "must equal the domain in the path, " + call.getParameter());
        }
        ConfigValidator.validateDescriptor(descriptor);
        checkCertificates("ca_certificates", descriptor.getCaCertificatesList());
        return new Edit(ConfigChange.newBuilder().setPutDescriptor(descriptor), describeMessage(descriptor));
    }

    private static Edit setNodeAddress(ApiCall call) {
        NodeAddress address = ConfigRequests.parseAddress(call.getParameter(), call.getBody());
        return new Edit(ConfigChange.newBuilder().setSetNodeAddress(address), describeMessage(address));
    }

    private void sendMembership(ApiCall call) {
        call.read(
                _ -> replica.getMembership(),
                membership ->
                        call.respond(Response.createJson(200, json -> MembershipJson.writeFields(json, membership))));
    }

    private static Edit addNode(ApiCall call) {
        NodeAddress address = ConfigRequests.parseAddress(call.getParameter(), call.getBody());
        return new Edit(ConfigChange.newBuilder().setAddNode(address), describeMessage(address));
    }

    private void removeNode(ApiCall call) {
        String nodeId = call.getParameter();
        if (replica.canRemoveMember(nodeId)) {
            enqueueEdit(call, new Edit(ConfigChange.newBuilder().setRemoveNode(nodeId), describeRemoval(nodeId)));
        } else {
            call.respond(Response.createProblem(
                    409,
                    "id",
                    "without node " + nodeId + ", no majority of the voters would be connected and up to date"));
        }
    }

    private static Edit setCaCertificates(ApiCall call) {
        if (call.getCredential().hasExpiryS()) {
            throw new InvalidInputException(
                    "ca_certificates",
                    "cannot be changed with a token that expires, since the key of a CA can create a permanent one");
        }
        CaCertificates certificates =
                parseMessage(call, CaCertificates.newBuilder()).build();
        checkCertificates("certificates", certificates.getCertificatesList());
        return new Edit(ConfigChange.newBuilder().setSetCaCertificates(certificates), describeMessage(certificates));
    }

    private static void sendPreferredLeaders(ApiCall call) {
        call.read(view -> view.getConfig().getPreferredLeaders(), leaders -> call.respond(describeLeaders(leaders)));
    }

    private static Edit setPreferredLeaders(ApiCall call) {
        PreferredLeaders leaders = ConfigRequests.parsePreferredLeaders(call.getBody());
        return new Edit(ConfigChange.newBuilder().setSetPreferredLeaders(leaders), describeLeaders(leaders));
    }

    private static Response describeLeaders(PreferredLeaders leaders) {
        return Response.createJson(200, json -> Json.writeStrings(json, "nodes", leaders.getNodesList()));
    }

    private static void checkCertificates(String field, List<String> certificates) {
        for (int index = 0; index < certificates.size(); index++) {
            try {
                Pem.parseCertificates(certificates.get(index));
            } catch (CertificateException e) {
                throw new InvalidInputException(
                        field + "[" + index + "]", "is not a PEM certificate: " + e.getMessage());
            }
        }
    }

    private static <B extends Message.Builder> B parseMessage(ApiCall call, B builder) {
        return ProtoJson.parse(new String(call.getBody(), StandardCharsets.UTF_8), builder);
    }

    private static Response describeMessage(Message message) {
        return Response.createJson(200, ProtoJson.print(message).getBytes(StandardCharsets.UTF_8));
    }

    private static Response describeCapacity(String id, long capacityMbps) {
        return Response.createJson(200, json -> {
            json.writeStringField("id", id);
            json.writeNumberField("capacity_mbps", capacityMbps);
        });
    }

    private static Response describeRemoval(String id) {
        return Response.createJson(200, json -> json.writeStringField("id", id));
    }
}
