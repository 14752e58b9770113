package io.bwbroker.node.documents;

import io.bwbroker.node.json.JsonReader;
import io.bwbroker.proto.AddLink;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Credential;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.LinkUpdate;
import io.bwbroker.proto.LinkUpdateOrBuilder;
import io.bwbroker.proto.MaintenanceWindow;
import io.bwbroker.proto.NodeAddress;
import io.bwbroker.proto.PreferredLeaders;
import io.bwbroker.proto.SiteCustomers;
import java.util.List;

/** Parses the flat bodies of operator calls. {@code id} comes from the path. */
public final class ConfigRequests {

    private ConfigRequests() {}

    public static ConfigChange.Builder parseSite(String id, byte[] bytes) {
        JsonReader body = JsonReader.parseBody(bytes, List.of("capacity_mbps", "customers"));
        ConfigChange.Builder change = ConfigChange.newBuilder();
        change.getAddSiteBuilder()
                .setId(id)
                .setCapacityMbps(body.getField("capacity_mbps").getLong());
        if (body.getField("customers").isPresent()) {
            change.getAddedSiteCustomersBuilder()
                    .addAllNames(body.getField("customers").getStrings());
        }
        return change;
    }

    public static SiteCustomers parseSiteCustomers(String id, byte[] bytes) {
        JsonReader customers = JsonReader.parseBody(bytes, List.of("customers")).getField("customers");
        if (!customers.isPresent()) {
            throw customers.createError("is missing; an empty list opens the site to all");
        }
        return SiteCustomers.newBuilder()
                .setSite(id)
                .addAllCustomers(customers.getStrings())
                .build();
    }

    public static LinkUpdate parseLinkUpdate(String id, byte[] bytes) {
        JsonReader body = JsonReader.parseBody(bytes, List.of("capacity_mbps", "delay_us", "risk_groups", "clear"));
        LinkUpdate.Builder update = LinkUpdate.newBuilder().setId(id);
        if (body.getField("delay_us").isPresent()) {
            update.setDelayUs(body.getField("delay_us").getLong());
        }
        if (body.getField("risk_groups").isPresent()) {
            update.getRiskGroupsBuilder()
                    .addAllNames(body.getField("risk_groups").getStrings());
        }
        JsonReader cleared = body.getField("clear");
        for (String name : cleared.isPresent() ? cleared.getStrings() : List.<String>of()) {
            if (!name.equals("delay_us") || update.hasDelayUs()) {
                throw cleared.createError("may name only delay_us, and only without a value of that");
            }
            update.setClearsDelay(true);
        }
        if (body.getField("capacity_mbps").isPresent() || !changesDescriptor(update)) {
            update.setCapacityMbps(body.getField("capacity_mbps").getLong());
        }
        return update.build();
    }

    public static boolean changesDescriptor(LinkUpdateOrBuilder update) {
        return update.hasDelayUs() || update.getClearsDelay() || update.hasRiskGroups();
    }

    public static AddLink parseLink(String id, byte[] bytes) {
        JsonReader body =
                JsonReader.parseBody(bytes, List.of("a", "b", "one_way", "capacity_mbps", "delay_us", "risk_groups"));
        Link.Builder link = Link.newBuilder()
                .setId(id)
                .setA(body.getField("a").getString())
                .setB(body.getField("b").getString())
                .setOneWay(body.getField("one_way").getBooleanOrFalse());
        if (body.getField("delay_us").isPresent()) {
            link.setDelayUs(body.getField("delay_us").getLong());
        }
        if (body.getField("risk_groups").isPresent()) {
            link.addAllRiskGroups(body.getField("risk_groups").getStrings());
        }
        return AddLink.newBuilder()
                .setLink(link)
                .setCapacityMbps(body.getField("capacity_mbps").getLong())
                .build();
    }

    public static MaintenanceWindow parseWindow(String id, byte[] bytes) {
        JsonReader body = JsonReader.parseBody(bytes, List.of("link", "start", "end", "capacity_mbps"));
        return MaintenanceWindow.newBuilder()
                .setId(id)
                .setLink(body.getField("link").getString())
                .setStartS(body.getField("start").getTimeS())
                .setEndS(body.getField("end").getTimeS())
                .setCapacityMbps(body.getField("capacity_mbps").getLong())
                .build();
    }

    /** An empty {@code customer} is rejected: an unset shell variable must not yield an operator token. */
    public static Credential.Builder parseCredential(byte[] bytes, String defaultId) {
        JsonReader body = JsonReader.parseBody(bytes, List.of("id", "customer", "role", "expires_at"));
        Credential.Builder credential =
                Credential.newBuilder().setId(body.getField("id").getStringOrDefault(defaultId));
        JsonReader customer = body.getField("customer");
        if (customer.isPresent() && customer.getString().isEmpty()) {
            throw customer.createError("must not be empty; omit it for an operator token");
        }
        credential.setCustomer(customer.getStringOrDefault(""));
        JsonReader role = body.getField("role");
        credential.setRole(
                switch (role.getStringOrDefault("full")) {
                    case "full" -> Credential.Role.FULL;
                    case "viewer" -> Credential.Role.VIEWER;
                    case "backup" -> Credential.Role.BACKUP;
                    default -> throw role.createError("must be full, viewer or backup");
                });
        if (body.getField("expires_at").isPresent()) {
            credential.setExpiryS(body.getField("expires_at").getTimeS());
        }
        return credential;
    }

    public static NodeAddress parseAddress(String id, byte[] bytes) {
        JsonReader body = JsonReader.parseBody(bytes, List.of("host", "api_port", "peer_port"));
        return NodeAddress.newBuilder()
                .setId(id)
                .setHost(body.getField("host").getString())
                .setApiPort(getPort(body.getField("api_port")))
                .setPeerPort(getPort(body.getField("peer_port")))
                .build();
    }

    public static PreferredLeaders parsePreferredLeaders(byte[] bytes) {
        JsonReader nodes = JsonReader.parseBody(bytes, List.of("nodes")).getField("nodes");
        if (!nodes.isPresent()) {
            throw nodes.createError("is missing; an empty list clears the preference");
        }
        return PreferredLeaders.newBuilder().addAllNodes(nodes.getStrings()).build();
    }

    private static int getPort(JsonReader field) {
        return (int) field.getLong(1, 65_535);
    }
}
