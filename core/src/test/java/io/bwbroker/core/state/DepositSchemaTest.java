package io.bwbroker.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.bwbroker.core.model.feed.DepositedRows;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.Deposit;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedRecord;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Reservation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Sets every field of the schemas, so that a new field is covered without a change here. */
class DepositSchemaTest {
    private final Feed feed = (Feed) fillFields(Feed.newBuilder(), 0);
    private final Reservation reservation = ((Reservation) fillFields(Reservation.newBuilder(), 0))
            .toBuilder()
                    .setAttempt(fillFields(Attempt.newBuilder(), 0).toByteString())
                    .build();

    @Test
    void depositHasTheLastValueOfEachRowWhole() {
        Group group = ((Group) fillFields(Group.newBuilder(), 0))
                .toBuilder().clearDecidedSequences().build();
        DepositCollector collector = new DepositCollector(DomainState.FORMAT_VERSION);
        collector.collectRecord(LogRecord.newBuilder()
                .addRelatedReservations(reservation.toBuilder().clearRequest())
                .setFeed(FeedRecord.newBuilder().setFeed(feed.toBuilder().clearIntent()))
                .build());
        collector.collectRecord(LogRecord.newBuilder()
                .setGroup(group)
                .setReservation(reservation)
                .setFeed(FeedRecord.newBuilder().setFeed(feed))
                .build());

        Deposit deposit = collector.buildDeposit();

        assertThat(deposit.getReservationsList())
                .map(DepositedRows::unpackReservation)
                .containsExactly(reservation);
        assertThat(deposit.getGroupsList()).containsExactly(group);
        assertThat(deposit.getFeedsList()).extracting(FeedRecord::getFeed).containsExactly(feed);
    }

    @Test
    void feedReturnsWithEveryFieldThatTheRecoveryDoesNotDerive() {
        assertThat(listMissingFields(
                        feed,
                        DepositedRows.restoreFeed(feed, Feed.getDefaultInstance())
                                .build()))
                .containsExactlyInAnyOrder(
                        "request_ids",
                        "settled_micros",
                        "released",
                        "pending_releases",
                        "lacks_first",
                        "substitute_request_id",
                        "recovered_intent_ms",
                        "reduced_intent_ms",
                        "recovered_common_backup",
                        "reported_health",
                        "reported_unprotected",
                        "reported_outage",
                        "refused_reroutes",
                        "watch");
        assertThat(DepositedRows.restoreFeed(feed, feed).build()).isEqualTo(feed);
    }

    @Test
    void reservationReturnsWithEveryFieldThatItsReceiptsDoNotDetermine() {
        assertThat(listMissingFields(
                        reservation, DepositedRows.restoreReservation(reservation, Reservation.getDefaultInstance())))
                .containsExactlyInAnyOrder(
                        "phase",
                        "locked_feed_ids",
                        "hops",
                        "disruptions",
                        "released_at_s",
                        "replaced_by",
                        "replacement_reported",
                        "never_confirmed",
                        "group_release");
        assertThat(DepositedRows.restoreReservation(reservation, reservation)).isEqualTo(reservation);
    }

    private static List<String> listMissingFields(Message expected, Message actual) {
        return expected.getDescriptorForType().getFields().stream()
                .filter(field -> !expected.getField(field).equals(actual.getField(field)))
                .map(FieldDescriptor::getName)
                .toList();
    }

    private static Message fillFields(Message.Builder builder, int depth) {
        for (FieldDescriptor field :
                depth < 4 ? builder.getDescriptorForType().getFields() : List.<FieldDescriptor>of()) {
            Object value = switch (field.getJavaType()) {
                case INT -> field.getNumber();
                case LONG -> (long) field.getNumber();
                case FLOAT -> 1f;
                case DOUBLE -> 1d;
                case BOOLEAN -> true;
                case STRING -> field.getName();
                case BYTE_STRING -> ByteString.copyFromUtf8(field.getName());
                case ENUM -> field.getEnumType().getValues().getLast();
                case MESSAGE -> fillFields(builder.newBuilderForField(field), depth + 1);
            };
            if (field.isRepeated()) {
                builder.addRepeatedField(field, value);
            } else {
                builder.setField(field, value);
            }
        }
        return builder.build();
    }
}
