package io.bwbroker.node.backup;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Preconditions;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;

/**
 * The first line of a backup. A backup is newline-delimited JSON: this header, lines with one store chunk each in
 * {@code rows}, and a last line with the {@code sha256} of the header's values and the chunks.
 *
 * @param term the Raft term of the last entry that the backup includes
 */
public record BackupHeader(String domain, long timeS, int term) {
    static final String FORMAT = "bwbroker-backup";
    static final int FORMAT_VERSION = 1;
    static final String ROWS_FIELD = "rows";
    static final String CHECKSUM_FIELD = "sha256";

    /** @throws IllegalArgumentException unless {@code fields} are those of a supported header */
    static BackupHeader parseFields(Map<String, String> fields) {
        Preconditions.checkArgument(FORMAT.equals(fields.get("format")), "it does not start with a backup header");
        String version = fields.get("format_version");
        Preconditions.checkArgument(
                Integer.toString(FORMAT_VERSION).equals(version),
                "it has format_version %s, but this release reads %s",
                version,
                FORMAT_VERSION);
        return new BackupHeader(
                fields.getOrDefault("domain", ""),
                Long.parseLong(fields.getOrDefault("time_s", "")),
                Integer.parseInt(fields.getOrDefault("term", "")));
    }

    void writeFields(JsonGenerator json) throws IOException {
        json.writeStringField("format", FORMAT);
        json.writeNumberField("format_version", FORMAT_VERSION);
        json.writeStringField("domain", domain);
        json.writeNumberField("time_s", timeS);
        json.writeNumberField("term", term);
    }

    Hasher beginChecksum() {
        return Hashing.sha256().newHasher().putString(domain + "/" + timeS + "/" + term + "\n", StandardCharsets.UTF_8);
    }
}
