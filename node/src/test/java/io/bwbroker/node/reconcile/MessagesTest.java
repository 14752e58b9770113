package io.bwbroker.node.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.bwbroker.proto.reconcile.BorderEntry;
import io.bwbroker.proto.reconcile.ReconcileMessage;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class MessagesTest {
    @Property
    void decodesOrRefusesAMutatedPage(@ForAll @IntRange(max = 1000) int index, @ForAll byte value) {
        BorderEntry entry =
                BorderEntry.newBuilder().setReservationId("a/b/c").setMicros(5).build();
        byte[] bytes = Messages.encodeMessage(
                        7, ReconcileMessage.newBuilder().setEntries(Messages.encodeEntries(List.of(entry, entry))))
                .toByteArray();
        bytes[index % bytes.length] = value;
        try {
            List<BorderEntry> entries = Messages.decodeEntries(
                    Messages.decodeMessage(ByteString.copyFrom(bytes)).getEntries());
            assertThat(Messages.decodeEntries(Messages.encodeEntries(entries))).isEqualTo(entries);
        } catch (ReconciliationException exception) {
            assertThat(exception).hasMessageStartingWith("invalid reconciliation message");
        }
    }

    @Example
    void refusesAPageWithTooManyEntries() {
        ByteString emptyEntries = ByteString.copyFrom(new byte[BucketDigests.MAX_PAGE_ENTRY_COUNT + 1]);
        assertThatThrownBy(() -> Messages.decodeEntries(emptyEntries)).hasMessageContaining("too many entries");
    }

    @Example
    void reducesAnErrorToOneLine() {
        assertThat(Messages.getError(
                        ReconcileMessage.newBuilder().setError("one\ntwo").build()))
                .isEqualTo("one?two");
    }
}
