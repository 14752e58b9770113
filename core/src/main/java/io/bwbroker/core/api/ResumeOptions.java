package io.bwbroker.core.api;

/**
 * What an operator gives up to end a suspension.
 *
 * @param force admits without the neighbours that are not recovered, and takes their records when they return
 * @param abandonsDeposits gives up, for good, the deposits that no quorum of the witnesses has returned
 */
public record ResumeOptions(boolean force, boolean abandonsDeposits) {}
