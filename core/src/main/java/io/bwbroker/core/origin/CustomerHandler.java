package io.bwbroker.core.origin;

import com.google.protobuf.ByteString;
import io.bwbroker.core.InvalidInputException;
import io.bwbroker.core.Reply;
import io.bwbroker.core.config.Identifiers;
import io.bwbroker.core.origin.Calls.Call;
import io.bwbroker.core.state.LeaderContext;
import io.bwbroker.core.store.StoreKeys;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Segment;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers the calls of customers. Every answer that is derived from the state waits for a barrier. */
public final class CustomerHandler {
    /** Stands for the request ID of a quote, which has none. */
    private static final String QUOTE_REQUEST_ID = "quote";

    private final LeaderContext context;
    private final Coordinator coordinator;
    private final RequestResolver resolver;

    public CustomerHandler(LeaderContext context, Coordinator coordinator) {
        this.context = context;
        this.coordinator = coordinator;
        this.resolver = new RequestResolver(context);
    }

    public void reserve(String customer, String requestId, ReservationRequest request, Call<Reservation> call) {
        Identifiers.checkRequestId("request_id", requestId);
        ReservationRequest normalized = RequestResolver.normalize(request);
        ByteString key = StoreKeys.createReservationKey(customer, requestId);
        call.onTimeout(() -> answerPending(key, call));
        loadReferenced(
                customer,
                normalized,
                call,
                () -> load(key, call, () -> {
                    Reservation existing = context.log().findReservation(key);
                    if (existing == null) {
                        startSetup(key, resolver.resolve(customer, requestId, normalized), call);
                    } else if (RequestResolver.removeEmptyPaths(existing.getRequest())
                            .equals(normalized)) {
                        awaitOutcome(key, call);
                    } else {
                        throw new InvalidInputException(
                                Reply.Kind.PARAMETER_MISMATCH,
                                "request_id",
                                requestId + " was used with different parameters");
                    }
                }));
    }

    public void getReservation(String customer, String requestId, Call<Reservation> call) {
        loadCertain(
                customer, requestId, call, reservation -> call.completeAfterBarrier(new Reply.Success<>(reservation)));
    }

    public void release(String customer, String requestId, Call<Reservation> call) {
        ByteString key = StoreKeys.createReservationKey(customer, requestId);
        loadCertain(customer, requestId, call, reservation -> {
            switch (reservation.getPhase()) {
                case CONFIRMED ->
                    load(
                            StoreKeys.Table.SEGMENT.createKey(reservation.getAttempt()),
                            call,
                            () -> startRelease(key, call));
                case RELEASING, RELEASED -> awaitRelease(key, call);
                default ->
                    throw new InvalidInputException(
                            Reply.Kind.CONFLICT, "request_id", "the reservation " + requestId + " is not confirmed");
            }
        });
    }

    public void quote(String customer, ReservationRequest request, Call<Reservation> call) {
        ReservationRequest normalized = RequestResolver.normalize(request);
        loadReferenced(customer, normalized, call, () -> {
            Reservation reservation = resolver.resolve(customer, QUOTE_REQUEST_ID, normalized);
            RouteSearch search = resolver.createRouteSearch(reservation);
            if (!shedIfOverloaded(call)) {
                // No reservation key starts with a digit.
                Quote quote = new Quote(
                        coordinator,
                        ByteString.copyFromUtf8(Long.toString(coordinator.takeSequence())),
                        reservation,
                        search);
                quote.addCall(call);
                coordinator.startNegotiation(quote);
            }
        });
    }

    public void awaitReservationListing(String customer, Call<Long> call) {
        Operation uncertain = coordinator.findUncertainCompletion(customer);
        if (uncertain == null) {
            call.completeAfterBarrier(new Reply.Success<>(context.getTimeMs()));
        } else {
            uncertain.addListener(call, confirmed -> awaitReservationListing(customer, call));
        }
    }

    private void startSetup(ByteString key, Reservation reservation, Call<Reservation> call) {
        ByteString predecessorKey = reservation.getRequest().hasExtendedRequestId()
                ? coordinator.getRelations().findUndecidedExtension(reservation)
                : null;
        if (predecessorKey != null) {
            Objects.requireNonNull(coordinator.findOperation(predecessorKey))
                    .addListener(
                            call,
                            _ -> call.runHandler(() -> reserve(
                                    reservation.getCustomer(),
                                    reservation.getRequestId(),
                                    reservation.getRequest(),
                                    call)));
            return;
        }
        Setup setup = new Setup(coordinator, key, reservation, resolver.createRouteSearch(reservation));
        if (!shedIfOverloaded(call)) {
            context.log().append(LogRecord.newBuilder().setReservation(reservation));
            setup.addCall(call);
            coordinator.startNegotiation(setup);
        }
    }

    private boolean shedIfOverloaded(Call<Reservation> call) {
        boolean overloaded = coordinator.getShedder().shedsRequest(context.getNowMs());
        if (overloaded) {
            call.fail(Reply.Kind.OVERLOADED, "the origin has too many requests in progress");
        }
        return overloaded;
    }

    /** A retry joins the running operation only after a barrier, so that a deposed leader answers none. */
    private void awaitOutcome(ByteString key, Call<Reservation> call) {
        Reservation reservation = getExisting(key);
        context.log().getOpenEntry().afterCommit(() -> {
            if (!isPending(reservation)) {
                call.succeed(reservation);
            } else if (isPending(getExisting(key))) {
                Objects.requireNonNull(coordinator.findOperation(key)).addCall(call);
            } else {
                awaitOutcome(key, call);
            }
        });
    }

    /** Rule 7: the request is committed before the client sees it as pending. */
    private void answerPending(ByteString key, Call<Reservation> call) {
        Reservation reservation = context.state().findOpenReservation(key);
        if (reservation != null && findUncertainCompletion(key) == null) {
            call.completeAfterBarrier(new Reply.Success<>(reservation));
        }
    }

    private void startRelease(ByteString key, Call<Reservation> call) {
        Reservation reservation = getExisting(key);
        if (reservation.getPhase() == Reservation.Phase.CONFIRMED) {
            Segment segment = Objects.requireNonNull(context.log().findSegment(reservation.getAttempt()));
            long releasedAtS = context.getTimeMs() / 1000;
            Reservation.Builder releasing = Completion.addCredits(
                            reservation,
                            segment.toBuilder().setReleasedAtS(releasedAtS).build())
                    .setPhase(Reservation.Phase.RELEASING)
                    .setReleasedAtS(releasedAtS);
            coordinator.startCompletion(key, releasing.build(), false);
        }
        awaitRelease(key, call);
    }

    private void awaitRelease(ByteString key, Call<Reservation> call) {
        Operation operation = coordinator.findOperation(key);
        if (operation == null) {
            call.completeAfterBarrier(new Reply.Success<>(getExisting(key)));
        } else {
            call.onTimeout(() -> answerPending(key, call));
            operation.addCall(call);
        }
    }

    /** Passes the reservation to {@code handler}, once it is not one that may be confirmed but looks pending. */
    private void loadCertain(String customer, String requestId, Call<Reservation> call, Consumer<Reservation> handler) {
        Identifiers.checkRequestId("request_id", requestId);
        ByteString key = StoreKeys.createReservationKey(customer, requestId);
        load(key, call, () -> {
            Reservation reservation = context.log().findReservation(key);
            Operation uncertain = findUncertainCompletion(key);
            if (reservation == null) {
                throw new InvalidInputException(
                        Reply.Kind.NOT_FOUND, "request_id", "this origin has no reservation " + requestId);
            } else if (uncertain != null) {
                uncertain.addListener(call, confirmed -> loadCertain(customer, requestId, call, handler));
            } else {
                handler.accept(reservation);
            }
        });
    }

    /** Rule 6: a new leader cannot tell whether its predecessor has answered "confirmed". */
    private @Nullable Operation findUncertainCompletion(ByteString key) {
        return coordinator.findOperation(key) instanceof Completion completion && completion.mayBeConfirmed()
                ? completion
                : null;
    }

    private void loadReferenced(String customer, ReservationRequest request, Call<Reservation> call, Runnable handler) {
        String referencedId = RequestResolver.findReferencedId(request);
        if (referencedId == null) {
            handler.run();
        } else {
            load(StoreKeys.createReservationKey(customer, referencedId), call, handler);
        }
    }

    /** Runs {@code handler} once reading {@code key} does not block. */
    private void load(ByteString key, Call<Reservation> call, Runnable handler) {
        if (context.store().isResident(key)) {
            call.runHandler(handler);
        } else {
            context.prefetch(key, () -> call.runHandler(handler));
        }
    }

    private Reservation getExisting(ByteString key) {
        return Objects.requireNonNull(context.log().findReservation(key), "a reservation has disappeared");
    }

    private static boolean isPending(Reservation reservation) {
        return reservation.getPhase() == Reservation.Phase.UNDECIDED
                || reservation.getPhase() == Reservation.Phase.COMMITTING;
    }
}
