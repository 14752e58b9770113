package io.bwbroker.core.disruption;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.disruption.NoticeSender.NoticeKey;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.ledger.Page;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.FeedWatch;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Asks the owners of links about the outages that impair this origin's reservations, because an owner cannot withdraw one that it has lost. */
final class OutageVerifier {
    private final class Query extends Outbox.AttemptEntry {
        private final Disruption outage;
        private final NoticeKey key;

        Query(LocalAttempt local, Disruption outage) {
            super(local);
            this.outage = outage;
            this.key = new NoticeKey(local, outage);
        }

        @Override
        protected void send() {
            relayQuery(local, outage);
        }

        @Override
        protected void repeatAfterTimeout() {
            AttemptRecord record = reader.log().findAttemptRecord(local);
            if (record == null || record.hasReleasedAtS()) {
                cancel();
                queries.remove(key);
            } else {
                send();
            }
        }

        @Override
        protected List<String> getDomains() {
            return super.getDomains().subList(1, super.getDomains().indexOf(outage.getDomain()) + 1);
        }

        @Override
        protected Sweep<?> getSource() {
            return sweep;
        }

        @Override
        protected void onEvicted() {
            queries.remove(key);
        }
    }

    private final DomainState state;
    private final StoreReader reader;
    private final BrokerEnvironment environment;
    private final BooleanSupplier admitting;
    private final BiConsumer<LocalAttempt, Disruption> noticeSender;
    private final Sweep<Reservation> sweep;
    private final Map<NoticeKey, Query> queries = new HashMap<>();

    /** This domain answers only while {@code admitting}, because until then its operator may still repeat the outage. */
    OutageVerifier(
            DomainState state,
            StoreReader reader,
            BrokerEnvironment environment,
            BooleanSupplier admitting,
            BiConsumer<LocalAttempt, Disruption> noticeSender) {
        this.state = state;
        this.reader = reader;
        this.environment = environment;
        this.admitting = admitting;
        this.noticeSender = noticeSender;
        this.sweep = new Sweep<>(reader, () -> OutageVerifier::readPage, this::startQueries);
    }

    void startPass() {
        sweep.start();
    }

    void onNoticeRecorded(LocalAttempt local, Disruption outage) {
        Query query = queries.remove(new NoticeKey(local, outage));
        if (query != null) {
            query.complete();
        }
    }

    /** The owner answers that an outage which it does not have ends now. Any earlier end is announced with its withdrawal. */
    void relayQuery(LocalAttempt local, Disruption outage) {
        if (!outage.getDomain().equals(state.getDomainId())) {
            environment.sendSignal(
                    local.getDownstreamDomain(),
                    NoticeSender.createSignal(Signal.Type.VERIFY, local, outage).build());
        } else if (admitting.getAsBoolean()) {
            boolean known = state.getConfig().getMessage().getOutagesList().stream()
                    .anyMatch(own -> own.getSerial() == outage.getSerial());
            long maxEndS =
                    known ? outage.getEndS() : Math.max(outage.getStartS(), environment.getDomainTimeMs() / 1000);
            Disruption answer = outage.toBuilder()
                    .setEndS(Math.min(outage.getEndS(), maxEndS))
                    .build();
            // A deposed leader may not know the outage.
            reader.log()
                    .getOpenEntry()
                    .runWhenDurable(() -> reader.scheduler().enqueue(() -> noticeSender.accept(local, answer)));
        }
    }

    private void startQueries(Reservation reservation) {
        long nowS = environment.getDomainTimeMs() / 1000;
        for (Disruption outage : reservation.getDisruptionsList()) {
            if (!Disruptions.isTermination(outage) && Disruptions.overlaps(outage, nowS, reservation.getEndS())) {
                Query query =
                        new Query(LocalAttempt.parseStored(reservation.getAttempt(), state.getDomainId()), outage);
                if (queries.putIfAbsent(query.key, query) == null) {
                    reader.scheduler().getOutbox().add(query);
                }
            }
        }
    }

    private static Page<Reservation> readPage(History history, ByteString cursor) {
        Page<FeedWatch> watches = history.listPage(
                StoreKeys.Table.FEED_WATCH, FeedWatch.parser(), StoreKeys::createWatchKey, cursor, Sweep.PAGE_SIZE);
        return new Page<>(
                watches.rows().stream()
                        .flatMap(watch -> Stream.ofNullable(
                                FeedState.findStored(history.view()::get, watch.getCustomer(), watch.getFeedId())))
                        .flatMap(feed -> feed.listBooked().stream())
                        .toList(),
                watches.nextCursor());
    }
}
