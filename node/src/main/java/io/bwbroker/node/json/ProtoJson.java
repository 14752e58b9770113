package io.bwbroker.node.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.Message;
import io.bwbroker.core.api.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Set;

/**
 * Converts between JSON and protobuf messages. Field names are those of the .proto file, integers of every width are
 * JSON numbers, enum values are their names, and bytes are Base64. Protobuf's {@code JsonFormat} is not used because
 * it quotes 64-bit integers, coerces between types and does not report the path of an invalid field.
 */
public final class ProtoJson {
    /** Protobuf would read each of these as 0 if it were absent, and the carrier would charge or refund nothing. */
    private static final Set<String> REQUIRED_FIELDS = Set.of(
            "bwbroker.DomainConfig.terms",
            "bwbroker.Terms.pricing",
            "bwbroker.Pricing.setup_fee_micros",
            "bwbroker.Pricing.micros_per_gbps_hour",
            "bwbroker.Rate.micros_per_gbps_hour",
            "bwbroker.RefundTier.refund_percent");

    /** An earlier release rejects a descriptor that has one of these, even an empty one. */
    private static final Set<String> OMITTED_IF_EMPTY = Set.of("bwbroker.Link.risk_groups");

    private ProtoJson() {}

    /**
     * Merges {@code json} into {@code builder} and returns {@code builder}. A {@code null} field counts as absent.
     *
     * @throws InvalidInputException for a syntax error, an unknown, repeated or missing field, or a value of the wrong type
     */
    public static <B extends Message.Builder> B parse(String json, B builder) {
        mergeMessage(JsonReader.parse(json), builder);
        return builder;
    }

    /** As {@link #parse}, but every failure is a {@link ConfigException} that names {@code file}. */
    public static <B extends Message.Builder> B read(Path file, B builder) {
        try {
            return parse(Files.readString(file), builder);
        } catch (IOException | InvalidInputException e) {
            throw new ConfigException(file, e);
        }
    }

    /** Returns one line. Unset messages and optional fields are omitted; other default values are printed. */
    public static String print(Message message) {
        return Json.print(false, generator -> writeMessage(generator, message));
    }

    /** As {@link #print}, but indented and with a final newline. */
    public static String printIndented(Message message) {
        return Json.print(true, generator -> writeMessage(generator, message));
    }

    /** As {@link #parse}, for a value inside a larger document. */
    public static Message.Builder mergeMessage(JsonReader object, Message.Builder builder) {
        List<FieldDescriptor> fields = builder.getDescriptorForType().getFields();
        object.rejectUnknownFields(fields.stream().map(FieldDescriptor::getName).toList());
        for (FieldDescriptor field : fields) {
            JsonReader value = object.getField(field.getName());
            if (!value.isPresent() && !REQUIRED_FIELDS.contains(field.getFullName())) {
                continue;
            }
            OneofDescriptor oneof = field.getRealContainingOneof();
            if (oneof != null && builder.hasOneof(oneof)) {
                throw value.createError("cannot be combined with "
                        + builder.getOneofFieldDescriptor(oneof).getName());
            }
            if (field.isRepeated()) {
                for (JsonReader element : value.getElements()) {
                    builder.addRepeatedField(field, readValue(element, field, builder));
                }
            } else {
                builder.setField(field, readValue(value, field, builder));
            }
        }
        return builder;
    }

    private static Object readValue(JsonReader value, FieldDescriptor field, Message.Builder parent) {
        return switch (field.getType()) {
            case INT32, SINT32, SFIXED32 -> (int) value.getLong(Integer.MIN_VALUE, Integer.MAX_VALUE);
            case UINT32, FIXED32 -> (int) value.getLong(0, Integer.MAX_VALUE);
            case INT64, SINT64, SFIXED64, FIXED64 -> value.getLong();
            case UINT64 -> value.getLong(0, Long.MAX_VALUE);
            case FLOAT -> (float) value.getDouble();
            case DOUBLE -> value.getDouble();
            case BOOL -> value.getBoolean();
            case STRING -> value.getString();
            case BYTES -> readBytes(value);
            case ENUM -> readEnum(value, field);
            case MESSAGE, GROUP ->
                mergeMessage(value, parent.newBuilderForField(field)).build();
        };
    }

    private static ByteString readBytes(JsonReader value) {
        String text = value.getString();
        try {
            return ByteString.copyFrom(Base64.getDecoder().decode(text));
        } catch (IllegalArgumentException e) {
            throw value.createError("must be Base64: " + e.getMessage());
        }
    }

    private static EnumValueDescriptor readEnum(JsonReader value, FieldDescriptor field) {
        EnumValueDescriptor constant = field.getEnumType().findValueByName(value.getString());
        if (constant == null) {
            throw value.createError("must be one of " + field.getEnumType().getValues());
        }
        return constant;
    }

    private static void writeMessage(JsonGenerator generator, Message message) throws IOException {
        generator.writeStartObject();
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            if (field.hasPresence()
                    ? message.hasField(field)
                    : !OMITTED_IF_EMPTY.contains(field.getFullName()) || message.getRepeatedFieldCount(field) > 0) {
                generator.writeFieldName(field.getName());
                writeValue(generator, message.getField(field));
            }
        }
        generator.writeEndObject();
    }

    private static void writeValue(JsonGenerator generator, Object value) throws IOException {
        switch (value) {
            case Message message -> writeMessage(generator, message);
            case List<?> elements -> {
                generator.writeStartArray();
                for (Object element : elements) {
                    writeValue(generator, element);
                }
                generator.writeEndArray();
            }
            case ByteString bytes -> generator.writeBinary(bytes.toByteArray());
            case EnumValueDescriptor constant -> generator.writeString(constant.getName());
            default -> generator.writeObject(value);
        }
    }
}
