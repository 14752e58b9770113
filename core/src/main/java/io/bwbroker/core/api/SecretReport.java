package io.bwbroker.core.api;

/**
 * The result of a rotation.
 *
 * @param activeId the fingerprint of the secret that signs and seals
 * @param acceptsRetiredSecret whether a recovery still takes records that an earlier secret proves
 */
public record SecretReport(long activeId, boolean acceptsRetiredSecret) {}
