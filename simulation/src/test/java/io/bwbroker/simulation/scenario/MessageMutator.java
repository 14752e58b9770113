package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.SignalFuzzTest.pickElement;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.bwbroker.core.model.codec.SignalCodec;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.BorderMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;

/** Changes any field of a message by reflection, to a boundary value, a nearby value or one that another message had. */
final class MessageMutator {
    private static final List<Integer> REPETITION_COUNTS = List.of(1, 1, 1, 2, 17, 70, 300);
    private static final List<String> INVALID_NAMES = List.of("", "unknown", "\0", "a/b", "x".repeat(2_000));

    private final Random random;
    /** By the name of the message type, or of the field if it has a scalar type. */
    private final Map<String, List<Object>> observedValues = new HashMap<>();

    MessageMutator(Random random) {
        this.random = random;
    }

    void observeMessage(Message message) {
        message.getAllFields().forEach((field, value) -> {
            for (Object element : field.isRepeated() ? (List<?>) value : List.of(value)) {
                listObserved(field).add(element);
                if (element instanceof Message nested) {
                    observeMessage(nested);
                } else if (element instanceof ByteString bytes) {
                    parseBytes(field, bytes).ifPresent(this::observeMessage);
                }
            }
        });
    }

    Message mutateMessage(Message message) {
        List<FieldDescriptor> presentFields = List.copyOf(message.getAllFields().keySet());
        FieldDescriptor field = pickElement(
                random,
                presentFields.isEmpty() || random.nextInt(3) == 0
                        ? message.getDescriptorForType().getFields()
                        : presentFields);
        Message.Builder builder = message.toBuilder();
        int elementCount = field.isRepeated() ? builder.getRepeatedFieldCount(field) : 0;
        if (random.nextInt(8) == 0) {
            builder.clearField(field);
        } else if (!field.isRepeated()) {
            builder.setField(field, mutateValue(field, message.getField(field)));
        } else if (elementCount > 0 && random.nextInt(3) > 0) {
            int index = random.nextInt(elementCount);
            builder.setRepeatedField(field, index, mutateValue(field, builder.getRepeatedField(field, index)));
        } else {
            Object element = mutateValue(field, createDefaultElement(builder, field));
            boolean isVaried = random.nextBoolean();
            for (int count = pickElement(random, REPETITION_COUNTS); count > 0; count--) {
                builder.addRepeatedField(field, element);
                if (builder.build().getSerializedSize() > SignalCodec.MAX_SIGNAL_BYTES / 2) {
                    break;
                }
                element = isVaried ? mutateValue(field, element) : element;
            }
        }
        return builder.build();
    }

    private static Object createDefaultElement(Message.Builder builder, FieldDescriptor field) {
        return switch (field.getJavaType()) {
            case MESSAGE -> builder.newBuilderForField(field).build();
            case STRING -> "";
            case BYTE_STRING -> ByteString.EMPTY;
            case INT -> 0;
            case LONG -> 0L;
            default -> throw new IllegalArgumentException("no default element for field=" + field);
        };
    }

    private Object mutateValue(FieldDescriptor field, Object value) {
        List<Object> observed = listObserved(field);
        if (!observed.isEmpty() && random.nextInt(3) == 0) {
            // The recent values belong to attempts that are still in progress.
            value = pickElement(
                    random,
                    observed.subList(random.nextBoolean() ? 0 : Math.max(0, observed.size() - 20), observed.size()));
            if (random.nextBoolean()) {
                return value;
            }
        }
        return switch (value) {
            case Message nested -> mutateMessage(nested);
            case Long number -> mutateNumber(number);
            case Integer number -> (int) mutateNumber(number);
            case Boolean flag -> !flag;
            case String _ when random.nextInt(4) == 0 -> "name" + random.nextInt(1_000_000);
            case String _ ->
                observed.isEmpty() || random.nextBoolean()
                        ? pickElement(random, INVALID_NAMES)
                        : pickElement(random, observed);
            case ByteString bytes ->
                parseBytes(field, bytes)
                        .map(nested -> mutateMessage(nested).toByteString())
                        .orElseGet(() -> mutateBytes(bytes));
            default -> pickElement(random, field.getEnumType().getValues());
        };
    }

    private long mutateNumber(long number) {
        return switch (random.nextInt(3)) {
            case 0 -> pickElement(random, SignalFuzzTest.NUMBERS);
            case 1 -> number + random.nextInt(-2, 3);
            default -> number + random.nextInt(-4_000, 4_000);
        };
    }

    private ByteString mutateBytes(ByteString bytes) {
        byte[] suffix = new byte[pickElement(random, List.of(0, 1, 8, 40, 20_000))];
        random.nextBytes(suffix);
        return bytes.substring(0, random.nextInt(bytes.size() + 1)).concat(ByteString.copyFrom(suffix));
    }

    /** Returns nothing unless {@code bytes} is a serialized message. */
    private static Optional<Message> parseBytes(FieldDescriptor field, ByteString bytes) {
        try {
            return switch (getPoolName(field)) {
                case "attempt" -> Optional.of(Attempt.parseFrom(bytes));
                case "border_message" -> Optional.of(BorderMessage.parseFrom(bytes));
                default -> Optional.empty();
            };
        } catch (InvalidProtocolBufferException _) {
            return Optional.empty();
        }
    }

    private List<Object> listObserved(FieldDescriptor field) {
        return observedValues.computeIfAbsent(getPoolName(field), _ -> new ArrayList<>());
    }

    private static String getPoolName(FieldDescriptor field) {
        return switch (field.getJavaType()) {
            case MESSAGE -> field.getMessageType().getFullName();
            case STRING ->
                field.getName().contains("domain")
                        ? "domain"
                        : field.getName().contains("link") ? "link" : field.getFullName();
            case BYTE_STRING ->
                field.getName().endsWith("attempt") || field.getName().equals("commit_query")
                        ? "attempt"
                        : field.getName().contains("receipt") ? "receipt" : field.getName();
            default -> field.getFullName();
        };
    }
}
