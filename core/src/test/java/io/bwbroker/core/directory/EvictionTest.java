package io.bwbroker.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.bwbroker.proto.DescriptorRow;
import io.bwbroker.proto.DescriptorRow.Trust;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.Publication;
import io.bwbroker.proto.SignedPublication;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EvictionTest {
    private static final long MAX_BYTES = 1_000_000;

    private long nextIndex;
    private final Map<String, DescriptorRow> rows = new LinkedHashMap<>();
    private final DomainDescriptor own = addDomain("own", "hub", Trust.INITIAL);

    EvictionTest() {
        addDomain("hub", "own", Trust.IMPORTED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void floodDisplacesOnlyItself(boolean isChain) {
        addDomain("liar", "hub", Trust.LEARNED);
        addDomain("behind-liar", "liar", Trust.LEARNED);
        for (int i = 0; i < 20; i++) {
            addDomain("honest-" + i, "hub", Trust.LEARNED);
        }
        for (int i = 0; i < 300; i++) {
            addDomain("invented-" + i, isChain && i > 0 ? "invented-" + (i - 1) : "liar", Trust.LEARNED);
            if (i % 20 == 0) {
                addDomain("newcomer-" + i, "honest-" + i / 20, Trust.LEARNED);
            }
            assertThat(Eviction.evictRows(own, rows, MAX_BYTES)).allMatch(id -> id.startsWith("invented-"));
        }
        assertThat(rows.values().stream()
                        .mapToLong(DescriptorRow::getSerializedSize)
                        .sum())
                .isBetween(MAX_BYTES / 4, MAX_BYTES);
    }

    @Test
    void unreachableDomainGoesBeforeANewerOne() {
        addDomain("departed", "nowhere", Trust.LEARNED);
        List<String> evictedIds = List.of();
        for (int i = 0; evictedIds.isEmpty(); i++) {
            addDomain("honest-" + i, "hub", Trust.LEARNED);
            evictedIds = Eviction.evictRows(own, rows, MAX_BYTES);
        }
        assertThat(evictedIds).containsExactly("departed");
    }

    @Test
    void holds10000Domains() {
        for (int i = 0; i < 10_000; i++) {
            addDomain("carrier-" + i, "hub", Trust.LEARNED);
        }
        assertThat(Eviction.evictRows(own, rows, DirectoryUpdater.MAX_LEARNED_BYTES))
                .isEmpty();
    }

    /** The row is as large as that of a domain with seven links, three sites and a certificate from its second CA. */
    private DomainDescriptor addDomain(String id, String otherId, Trust trust) {
        DomainDescriptor.Builder descriptor =
                DomainDescriptor.newBuilder().setId(id).addCaCertificates("c".repeat(700));
        for (int i = 0; i < 7; i++) {
            descriptor.addLinks(Link.newBuilder().setId(id + "-" + i).setA(id).setB(otherId));
        }
        descriptor.addAllSites(List.of(id + "-a", id + "-b", id + "-c"));
        Publication publication = Publication.newBuilder().setDomain(descriptor).build();
        rows.put(
                id,
                DescriptorRow.newBuilder()
                        .setPublication(publication)
                        .setSigned(SignedPublication.newBuilder()
                                .setContent(publication.toByteString())
                                .setCertificateChain("c".repeat(1_600))
                                .setSignature(ByteString.copyFrom(new byte[72])))
                        .setTrust(trust)
                        .setIndex(nextIndex++)
                        .build());
        return descriptor.build();
    }
}
