package io.bwbroker.client;

import java.util.Map;

/** The credits that a release would give now. */
public record Refund(long creditMicros, Map<String, Long> creditMicrosByDomain) {}
