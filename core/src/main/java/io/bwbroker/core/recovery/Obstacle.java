package io.bwbroker.core.recovery;

/**
 * Why an authentic record cannot be adopted now.
 *
 * @param isConflict false if the record only waits for another one, which needs no operator
 */
record Obstacle(String detail, boolean isConflict) {}
