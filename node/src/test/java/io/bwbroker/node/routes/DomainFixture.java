package io.bwbroker.node.routes;

import static io.bwbroker.node.routes.TestDomain.BODY;

import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.node.http.transport.ApiLimits;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a domain of its own, which it starts with the limits that it needs. */
abstract class DomainFixture {
    static final long LONG_TIMEOUT_MS = 120_000;

    @TempDir
    Path directory;

    TestDomain domain;
    boolean useIoThreads;
    long requestTimeoutMs = LONG_TIMEOUT_MS;
    long writeTimeoutMs = LONG_TIMEOUT_MS;
    long idleTimeoutMs = LONG_TIMEOUT_MS;
    long leaderTimeoutMs = LONG_TIMEOUT_MS;
    long turnTimeoutMs = LONG_TIMEOUT_MS;
    long listingTimeoutMs = LONG_TIMEOUT_MS;
    int maxConnectionCount = ApiLimits.DEFAULT.maxConnectionCount();
    long maxBufferedBytes = ApiLimits.DEFAULT.maxBufferedBytes();
    int maxCallCount = ApiLimits.DEFAULT.maxCallCount();
    int maxListingCount = ApiLimits.DEFAULT.maxListingCount();

    void startDomain(int nodeCount) throws Exception {
        domain = new TestDomain(
                directory,
                nodeCount,
                new ApiLimits(
                        requestTimeoutMs,
                        writeTimeoutMs,
                        idleTimeoutMs,
                        leaderTimeoutMs,
                        turnTimeoutMs,
                        listingTimeoutMs,
                        maxConnectionCount,
                        maxBufferedBytes,
                        maxCallCount,
                        maxListingCount),
                useIoThreads);
    }

    @AfterEach
    void stopDomain() {
        domain.close();
    }

    static List<String> listValues(Iterable<JsonNode> objects, String field) {
        List<String> values = new ArrayList<>();
        objects.forEach(object -> values.add(object.get(field).asText()));
        return values;
    }

    static String addFields(String fields) {
        return BODY.replace("}", ", " + fields + "}");
    }
}
