package io.bwbroker.node.documents;

import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.node.json.Field;
import io.bwbroker.node.json.JsonBody;
import io.bwbroker.proto.AddLink;
import io.bwbroker.proto.Credential;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.LinkCapacity;
import io.bwbroker.proto.MaintenanceWindow;
import io.bwbroker.proto.NodeAddress;

/** Parses the flat bodies of operator calls. {@code id} comes from the path. */
public final class ConfigRequests {
    private static final Field<Long> CAPACITY = Field.ofInteger("capacity_mbps");
    private static final Field<String> A = Field.ofString("a");
    private static final Field<String> B = Field.ofString("b");
    private static final Field<Boolean> ONE_WAY = Field.ofBoolean("one_way");
    private static final Field<String> LINK = Field.ofString("link");
    private static final Field<Long> START = Field.ofTime("start");
    private static final Field<Long> END = Field.ofTime("end");
    private static final Field<String> ID = Field.ofString("id");
    private static final Field<String> CUSTOMER = Field.ofString("customer");
    private static final Field<String> HOST = Field.ofString("host");
    private static final Field<Long> API_PORT = Field.ofInteger("api_port");
    private static final Field<Long> PEER_PORT = Field.ofInteger("peer_port");

    private ConfigRequests() {}

    public static LinkCapacity parseCapacity(String id, byte[] bytes) {
        return LinkCapacity.newBuilder()
                .setId(id)
                .setCapacityMbps(JsonBody.parse(bytes, CAPACITY).getRequired(CAPACITY))
                .build();
    }

    public static AddLink parseLink(String id, byte[] bytes) {
        JsonBody body = JsonBody.parse(bytes, A, B, ONE_WAY, CAPACITY);
        return AddLink.newBuilder()
                .setLink(Link.newBuilder()
                        .setId(id)
                        .setA(body.getRequired(A))
                        .setB(body.getRequired(B))
                        .setOneWay(body.getOrDefault(ONE_WAY, false)))
                .setCapacityMbps(body.getRequired(CAPACITY))
                .build();
    }

    public static MaintenanceWindow parseWindow(String id, byte[] bytes) {
        JsonBody body = JsonBody.parse(bytes, LINK, START, END, CAPACITY);
        return MaintenanceWindow.newBuilder()
                .setId(id)
                .setLink(body.getRequired(LINK))
                .setStartS(body.getRequired(START))
                .setEndS(body.getRequired(END))
                .setCapacityMbps(body.getRequired(CAPACITY))
                .build();
    }

    /** An empty {@code customer} is rejected: an unset shell variable must not yield an operator token. */
    public static Credential.Builder parseCredential(byte[] bytes, String defaultId) {
        JsonBody body = JsonBody.parse(bytes, ID, CUSTOMER);
        Credential.Builder credential = Credential.newBuilder().setId(body.getOrDefault(ID, defaultId));
        body.copyValue(CUSTOMER, customer -> {
            if (customer.isEmpty()) {
                throw new InvalidInputException(CUSTOMER.name(), "must not be empty; omit it for an operator token");
            }
            credential.setCustomer(customer);
        });
        return credential;
    }

    public static NodeAddress parseAddress(String id, byte[] bytes) {
        JsonBody body = JsonBody.parse(bytes, HOST, API_PORT, PEER_PORT);
        return NodeAddress.newBuilder()
                .setId(id)
                .setHost(body.getRequired(HOST))
                .setApiPort(getPort(body, API_PORT))
                .setPeerPort(getPort(body, PEER_PORT))
                .build();
    }

    private static int getPort(JsonBody body, Field<Long> field) {
        long port = body.getRequired(field);
        InvalidInputException.checkRange(field.name(), port, 1, 65_535);
        return (int) port;
    }
}
