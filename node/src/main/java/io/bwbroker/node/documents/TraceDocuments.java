package io.bwbroker.node.documents;

import com.fasterxml.jackson.core.JsonGenerator;
import io.bwbroker.core.api.SetupTrace;
import io.bwbroker.node.json.Json;
import io.bwbroker.proto.Signal;
import java.io.IOException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The JSON of a setup's trace. */
public final class TraceDocuments {
    private TraceDocuments() {}

    public static void writeTrace(JsonGenerator json, SetupTrace trace) throws IOException {
        json.writeBooleanField("finished", trace.finished());
        json.writeNumberField("total_ms", trace.totalMs());
        json.writeNumberField("queue_ms", trace.queueMs());
        json.writeNumberField("attempt_count", trace.attemptCount());
        Json.writeObjects(json, "attempts", trace.attempts(), TraceDocuments::writeAttempt);
    }

    private static void writeAttempt(JsonGenerator json, SetupTrace.Attempt attempt) throws IOException {
        json.writeStringField("type", formatType(attempt.type()));
        json.writeNumberField("start_ms", attempt.startMs());
        json.writeNumberField("duration_ms", attempt.durationMs());
        json.writeStringField("result", formatType(attempt.answer()));
        Json.writeObjects(json, "hops", attempt.hops(), TraceDocuments::writeHop);
        json.writeNumberField("unknown_ms", attempt.unknownMs());
    }

    private static void writeHop(JsonGenerator json, SetupTrace.Hop hop) throws IOException {
        json.writeStringField("domain", hop.domain());
        Long durationMs = hop.durationMs();
        if (durationMs == null) {
            json.writeNullField("duration_ms");
        } else {
            json.writeNumberField("duration_ms", durationMs);
        }
    }

    private static String formatType(Signal.@Nullable Type type) {
        return switch (type) {
            case null -> "unanswered";
            case BLOCKED, PROBE_REFUSED -> "refused";
            default -> type.name().toLowerCase(Locale.ROOT);
        };
    }
}
