package io.bwbroker.raft.storage;

import com.google.protobuf.ByteString;
import io.bwbroker.core.broker.warmup.SampleConfigs;
import io.bwbroker.core.model.codec.AttemptKey;
import io.bwbroker.core.model.codec.DecodedAttempt;
import io.bwbroker.core.model.codec.Load;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.core.model.codec.ReceiptList;
import io.bwbroker.core.model.codec.RecordCodec;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.BootstrapRecord;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LogEntry;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.RefundTier;
import java.util.List;
import java.util.Random;

/** Generates the log of the third of five domains on the paths of 30 origins. Each entry commits the holds of the one before. */
final class TransitLog {
    static final String DOMAIN_ID = "a";
    static final long START_S = 1_800_000_000;

    private static final int ORIGIN_COUNT = 30;
    private static final String NEIGHBOUR_IDS = "bcdefghi";

    private final Random random = new Random(1);
    private final long[] sequencesByOrigin = new long[ORIGIN_COUNT];
    private final int spreadS;
    private long holdCount;
    private long commitCount;

    /** Each start is delayed by a random time of up to {@code spreadS}. */
    TransitLog(int spreadS) {
        this.spreadS = spreadS;
    }

    static byte[] createBootstrapEntry() {
        Directory directory = SampleConfigs.createDirectory(
                NEIGHBOUR_IDS.chars().mapToObj(id -> "a-" + (char) id).toArray(String[]::new));
        DomainConfig.Builder config = SampleConfigs.createConfig(directory.getDomains(0), directory).toBuilder();
        config.getCapacitiesBuilderList().forEach(link -> link.setCapacityMbps(1L << 40));
        return DomainState.serializeEntry(
                LogRecord.newBuilder().setBootstrap(BootstrapRecord.newBuilder().setConfig(config)));
    }

    /** Adds the attempts of the new holds to {@code attempts}. */
    byte[] createEntry(int setupCount, List<DecodedAttempt> attempts) {
        LogEntry.Builder entry = LogEntry.newBuilder()
                .setFormatVersion(DomainState.FORMAT_VERSION)
                .setTimeMs(START_S * 1000 + holdCount / 3);
        while (commitCount < holdCount) {
            entry.addRecords(RecordCodec.encodeCommit(
                            ++commitCount,
                            START_S * 1000 + commitCount / 3,
                            OfferList.copyOf(List.of(createOffer(), createOffer())),
                            ReceiptList.copyOf(List.of(createReceipt(130), createReceipt(45), createReceipt(45))),
                            LogRecord.getDefaultInstance())
                    .getRecord());
        }
        for (int index = 0; index < setupCount; index++) {
            LoggedHold hold = createHold();
            attempts.add(hold.getAttempt());
            entry.addRecords(hold.getRecord());
        }
        return entry.build().toByteArray();
    }

    private LoggedHold createHold() {
        int originIndex = Math.min(random.nextInt(ORIGIN_COUNT), random.nextInt(ORIGIN_COUNT));
        String origin = "d" + (10 + originIndex);
        String upstream = String.valueOf(NEIGHBOUR_IDS.charAt(originIndex % 4));
        String downstream = String.valueOf(NEIGHBOUR_IDS.charAt(4 + random.nextInt(4)));
        long startS = START_S + ++holdCount / 3000 + random.nextInt(spreadS + 1);
        Attempt attempt = Attempt.newBuilder()
                .setTerm(1)
                .setSequence(++sequencesByOrigin[originIndex])
                .addAllDomains(List.of(origin, upstream, DOMAIN_ID, downstream, "d42"))
                .addAllLinks(List.of("l001", "l117", "a." + downstream, "l" + random.nextInt(400)))
                .setCustomer("jelvane")
                .setRequestId(Long.toHexString(random.nextLong()))
                .setSource("stadium-" + random.nextInt(400))
                .setDestination("studio-" + random.nextInt(20))
                .setMbps(2000 + random.nextInt(6000))
                .setStartS(startS)
                .setEndS(startS + 3600 + random.nextInt(7200))
                .setArrivalMs(startS * 1000)
                .build();
        DecodedAttempt local = DecodedAttempt.decodeTrusted(new AttemptKey(attempt.toByteString()), 2);
        return RecordCodec.encodeHold(
                local,
                holdCount,
                attempt.getArrivalMs(),
                Load.create(local, false, true),
                OfferList.copyOf(List.of(createOffer())),
                Hold.getDefaultInstance());
    }

    private Offer createOffer() {
        long usageMicros = random.nextInt(20_000_000);
        return Offer.newBuilder()
                .setPriceMicros(usageMicros + 1_250_000)
                .setUsageMicros(usageMicros)
                .addRefundTiers(RefundTier.newBuilder().setMinNoticeS(604_800).setRefundPercent(100))
                .addRefundTiers(RefundTier.newBuilder().setMinNoticeS(86_400).setRefundPercent(75))
                .addRefundTiers(RefundTier.newBuilder().setRefundPercent(25))
                .setMac(random.nextLong())
                .build();
    }

    private ByteString createReceipt(int byteCount) {
        byte[] sealed = new byte[byteCount];
        random.nextBytes(sealed);
        return ByteString.copyFrom(sealed);
    }
}
