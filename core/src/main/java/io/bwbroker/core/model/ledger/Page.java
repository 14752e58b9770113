package io.bwbroker.core.model.ledger;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One step of a scan. The empty cursor starts a scan, and a null {@code nextCursor} ends it. A page before the end may
 * have no rows. A cursor is valid only on the node that returned it.
 */
public record Page<T>(List<T> rows, @Nullable ByteString nextCursor) {}
