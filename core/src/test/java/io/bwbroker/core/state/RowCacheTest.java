package io.bwbroker.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.bwbroker.proto.Document;
import org.junit.jupiter.api.Test;

class RowCacheTest {
    private final RowCache cache = new RowCache();

    @Test
    void followsTheWritesOfCachedKeysOnly() {
        cache.addRow(createKey(0), createRow(1));
        cache.addRow(createKey(1), createRow(1));

        cache.updateRow(createKey(0), createRow(2));
        cache.updateRow(createKey(1), null);
        cache.updateRow(createKey(2), createRow(2));

        assertThat(cache.findRow(createKey(0))).isEqualTo(createRow(2));
        assertThat(cache.findRow(createKey(1))).isNull();
        assertThat(cache.findRow(createKey(2))).isNull();
    }

    @Test
    void evictsTheLeastRecentlyUsedRowBySize() {
        cache.addRow(createKey(0), createRow(6_400_000));
        cache.addRow(createKey(1), createRow(1));
        cache.updateRow(createKey(1), createRow(6_400_000));
        assertThat(cache.findRow(createKey(0))).isNotNull();

        cache.addRow(createKey(2), createRow(6_400_000));

        assertThat(cache.findRow(createKey(0))).isNotNull();
        assertThat(cache.findRow(createKey(1))).isNull();
    }

    private static ByteString createKey(int index) {
        return ByteString.copyFromUtf8("key" + index);
    }

    private static Document createRow(int byteCount) {
        return Document.newBuilder()
                .setContent(ByteString.copyFrom(new byte[byteCount]))
                .build();
    }
}
