package io.bwbroker.node.config;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.ImmutableList;
import io.bwbroker.node.json.Json;
import io.bwbroker.node.json.JsonReader;
import io.bwbroker.raft.replica.Membership;
import java.io.IOException;
import java.util.List;

/** A {@link Membership} as it appears in a node's file and in the API. */
public final class MembershipJson {
    private MembershipJson() {}

    public static Membership readMembership(JsonReader object) {
        object.rejectUnknownFields(List.of("version", "nodes", "learner"));
        int version = (int) object.getField("version").getLong(0, Integer.MAX_VALUE);
        ImmutableList<String> nodeIds = object.getField("nodes").getElements().stream()
                .map(node -> node.getString().isEmpty() ? Membership.UNUSED : NodeConfigFile.readId(node))
                .collect(ImmutableList.toImmutableList());
        JsonReader learner = object.getField("learner");
        if (learner.isPresent() && !nodeIds.contains(learner.getString())) {
            throw learner.createError("must be one of nodes, but is " + learner.getString());
        }
        try {
            return new Membership(
                    version,
                    nodeIds,
                    learner.isPresent() ? nodeIds.indexOf(learner.getString()) : Membership.NO_LEARNER);
        } catch (IllegalArgumentException e) {
            throw object.createError("is invalid: " + e.getMessage());
        }
    }

    public static String printMembership(Membership membership) {
        return Json.print(false, json -> {
            json.writeStartObject();
            writeFields(json, membership);
            json.writeEndObject();
        });
    }

    public static void writeFields(JsonGenerator json, Membership membership) throws IOException {
        json.writeNumberField("version", membership.version());
        Json.writeStrings(json, "nodes", membership.nodeIds());
        if (membership.learnerIndex() != Membership.NO_LEARNER) {
            json.writeStringField("learner", membership.getNodeId(membership.learnerIndex()));
        }
    }
}
