package io.bwbroker.core.recovery;

/**
 * Why an authentic record cannot be imported now.
 *
 * @param isConflict false if the record only waits for another one, which needs no operator
 */
record ImportFailure(String detail, boolean isConflict) {}
