package io.bwbroker.node.config;

import com.fasterxml.jackson.core.JsonGenerator;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.node.config.NodeConfig.Member;
import io.bwbroker.node.json.ConfigException;
import io.bwbroker.node.json.Json;
import io.bwbroker.node.json.JsonReader;
import io.bwbroker.raft.replica.Membership;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Reads and writes {@link NodeConfig} as JSON. */
public final class NodeConfigFile {

    private static final Pattern ID_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._:-]{0,127}");
    private static final Pattern PEER_PATTERN = Pattern.compile(ID_PATTERN + "/" + ID_PATTERN);
    private static final Pattern HOST_PATTERN = Pattern.compile("[A-Za-z0-9.:_-]{1,253}");
    private static final List<String> MEMBER_FIELDS = List.of("id", "host", "api_port", "peer_port");
    private static final List<String> FIELDS = List.of(
            "format_version",
            "domain",
            "node",
            "members",
            "membership",
            "bind_host",
            "data_dir",
            "pid_file",
            "ca_file",
            "certificate_file",
            "key_file",
            "bootstrap_file",
            "emulated_delays_us");

    private NodeConfigFile() {}

    /**
     * Relative paths in {@code file} are resolved against its directory.
     *
     * @throws ConfigException if {@code file} is unreadable or invalid
     */
    public static NodeConfig read(Path file) {
        try {
            Path directory = Objects.requireNonNullElse(file.toAbsolutePath().getParent(), file);
            return readConfig(JsonReader.parse(Files.readString(file)), directory);
        } catch (IOException | InvalidInputException e) {
            throw new ConfigException(file, e);
        }
    }

    /** Writes the paths in {@code config} unchanged, relative or absolute. */
    public static void write(Path file, NodeConfig config) throws IOException {
        Files.writeString(file, Json.print(true, generator -> writeConfig(generator, config)));
    }

    private static NodeConfig readConfig(JsonReader root, Path directory) {
        JsonReader version = root.getField("format_version");
        if (version.getLong(0, Integer.MAX_VALUE) != NodeConfig.FORMAT_VERSION) {
            throw version.createError("must be " + NodeConfig.FORMAT_VERSION + ", but is " + version.value());
        }
        root.rejectUnknownFields(FIELDS);
        JsonReader bindHost = root.getField("bind_host");
        JsonReader membership = root.getField("membership");
        List<Member> members = readMembers(root.getField("members"));
        NodeConfig config = new NodeConfig(
                NodeConfig.FORMAT_VERSION,
                readId(root.getField("domain")),
                readId(root.getField("node")),
                members,
                membership.isPresent()
                        ? MembershipJson.readMembership(membership)
                        : NodeConfig.createFirstMembership(members),
                bindHost.isPresent() ? readHost(bindHost) : null,
                readPath(root.getField("data_dir"), directory),
                readPath(root.getField("pid_file"), directory),
                readPath(root.getField("ca_file"), directory),
                readPath(root.getField("certificate_file"), directory),
                readPath(root.getField("key_file"), directory),
                readPath(root.getField("bootstrap_file"), directory),
                readDelays(root.getField("emulated_delays_us")));
        if (config.getLocalIndex() < 0 || config.findMember(config.node()).isEmpty()) {
            throw root.getField("node").createError("must be the id of a member, but is " + config.node());
        }
        return config;
    }

    private static List<Member> readMembers(JsonReader array) {
        List<JsonReader> elements = array.getElements();
        if (elements.isEmpty() || elements.size() > Membership.MAX_MEMBER_COUNT) {
            throw array.createError(
                    "must have 1 to " + Membership.MAX_MEMBER_COUNT + " elements, but has " + elements.size());
        }
        List<Member> members = new ArrayList<>();
        Set<String> ids = new HashSet<>();
        Set<String> addresses = new HashSet<>();
        for (JsonReader element : elements) {
            element.rejectUnknownFields(MEMBER_FIELDS);
            String id = readId(element.getField("id"));
            if (!ids.add(id)) {
                throw element.getField("id").createError("repeats the id " + id);
            }
            String host = readHost(element.getField("host"));
            members.add(new Member(
                    id,
                    host,
                    readPort(element.getField("api_port"), host, addresses),
                    readPort(element.getField("peer_port"), host, addresses)));
        }
        return List.copyOf(members);
    }

    private static Map<String, Long> readDelays(JsonReader object) {
        Map<String, Long> delaysUs = new HashMap<>();
        for (String peer : object.isPresent() ? object.getFieldNames() : Set.<String>of()) {
            if (!PEER_PATTERN.matcher(peer).matches()) {
                throw object.getField(peer).createError("must have a name of the form DOMAIN/NODE");
            }
            delaysUs.put(peer, object.getField(peer).getLong(0, NodeConfig.MAX_EMULATED_DELAY_US));
        }
        return delaysUs;
    }

    private static int readPort(JsonReader field, String host, Set<String> usedAddresses) {
        int port = (int) field.getLong(1, 65535);
        if (!usedAddresses.add(host + ":" + port)) {
            throw field.createError("repeats the address " + host + ":" + port);
        }
        return port;
    }

    static String readId(JsonReader field) {
        if (!ID_PATTERN.matcher(field.getString()).matches()) {
            throw field.createError("must match " + ID_PATTERN);
        }
        return field.getString();
    }

    private static String readHost(JsonReader field) {
        if (!HOST_PATTERN.matcher(field.getString()).matches()) {
            throw field.createError("must be an IP address or a DNS name");
        }
        return field.getString();
    }

    private static Path readPath(JsonReader field, Path directory) {
        if (field.getString().isEmpty()) {
            throw field.createError("must not be empty");
        }
        try {
            return directory.resolve(field.getString()).normalize();
        } catch (InvalidPathException e) {
            throw field.createError("is not a valid path: " + e.getReason());
        }
    }

    private static void writeConfig(JsonGenerator generator, NodeConfig config) throws IOException {
        generator.writeStartObject();
        generator.writeNumberField("format_version", config.formatVersion());
        generator.writeStringField("domain", config.domain());
        generator.writeStringField("node", config.node());
        generator.writeArrayFieldStart("members");
        for (Member member : config.members()) {
            generator.writeStartObject();
            generator.writeStringField("id", member.id());
            generator.writeStringField("host", member.host());
            generator.writeNumberField("api_port", member.apiPort());
            generator.writeNumberField("peer_port", member.peerPort());
            generator.writeEndObject();
        }
        generator.writeEndArray();
        if (config.membership().version() > 0) {
            generator.writeObjectFieldStart("membership");
            MembershipJson.writeFields(generator, config.membership());
            generator.writeEndObject();
        }
        if (config.bindHost() != null) {
            generator.writeStringField("bind_host", config.bindHost());
        }
        generator.writeStringField("data_dir", config.dataDir().toString());
        generator.writeStringField("pid_file", config.pidFile().toString());
        generator.writeStringField("ca_file", config.caFile().toString());
        generator.writeStringField("certificate_file", config.certificateFile().toString());
        generator.writeStringField("key_file", config.keyFile().toString());
        generator.writeStringField("bootstrap_file", config.bootstrapFile().toString());
        if (!config.emulatedDelaysUs().isEmpty()) {
            generator.writeObjectFieldStart("emulated_delays_us");
            for (Map.Entry<String, Long> delay : new TreeMap<>(config.emulatedDelaysUs()).entrySet()) {
                generator.writeNumberField(delay.getKey(), delay.getValue());
            }
            generator.writeEndObject();
        }
        generator.writeEndObject();
    }
}
