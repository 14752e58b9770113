/*
 * Two replacements, a DELETE and a write-off race for one confirmed reservation. Its path is the origin (0) and domain 1. The
 * replacements also cross domain 2, which may be written off at any time. Domain 1 owns a link with capacity for one
 * reservation, which another customer also requests. A termination acts as the DELETE, because the origin orders it.
 * The network and the replication are those of signalling.pml. Each WITHOUT_ macro removes one rule.
 */

#define REPLACEMENT_COUNT 2
#define WAS_SENT(signal) ((signals & (signal)) != 0)
#define SEND(signal) signals = signals | (signal)

/* A domain's state for a replacement. Only the origin has CONFIRMED. */
#define ABSENT 0
#define HOLDING 1
#define CHARGED 2
#define CONFIRMED 3
#define DECLINED 4
#define WRITTEN_OFF 5

/* A domain's state for the old reservation. REPLACED has the credit of the setup fee. */
#define BOOKED 0
#define FREED 1
#define REPLACED 2

/* Signals between the origin and domain 1, as bits. All but the last concern the replacement r. */
#define HOLD (1 << r)
#define HELD (4 << r)
#define REFUSED (16 << r)
#define COMMIT (64 << r)
#define COMMITTED (256 << r)
#define ABORT (1024 << r)
#define SUPERSEDE (4096 << r)
#define RELEASE_NEW (16384 << r)
#define RELEASE_OLD 65536

#define COUNT(state, value) ((state.replacement[0] == value) + (state.replacement[1] == value))
#define OPEN_COUNT(state) (COUNT(state, HOLDING) + COUNT(state, CHARGED))
/* One replacement at a time shares its load with the old allocation, also after its commit. */
#define LOAD(state) (state.has_other_booking + (OPEN_COUNT(state) > 0 -> OPEN_COUNT(state) : state.old == BOOKED))

#if defined(WITHOUT_CHANGE_LOCK)
#define MAY_CHANGE (leader[0].old == BOOKED)
#elif defined(WITHOUT_LOCK_DURING_COMMIT)
#define MAY_CHANGE (leader[0].old == BOOKED && COUNT(leader[0], HOLDING) == 0)
#else
#define MAY_CHANGE (leader[0].old == BOOKED && OPEN_COUNT(leader[0]) == 0)
#endif

#ifdef WITHOUT_DURABLE_CONFIRMATION
#define CONFIRMING_STATE leader[0]
#else
#define CONFIRMING_STATE durable[0]
#endif

#ifdef WITHOUT_ALL_COMMITS
#define MAY_CONFIRM true
#else
#define MAY_CONFIRM WAS_SENT(COMMITTED)
#endif

typedef DomainState {
    byte old;
    byte replacement[REPLACEMENT_COUNT];
    bool has_other_booking
}

DomainState leader[2], durable[2];
int signals;
/* The hold comes from an earlier leader of the origin, which may have sent COMMIT. */
bool is_inherited[REPLACEMENT_COUNT];
byte r, d;

inline copy_state(target, source) {
    target.old = source.old;
    target.replacement[0] = source.replacement[0];
    target.replacement[1] = source.replacement[1];
    target.has_other_booking = source.has_other_booking
}

inline free_old(state, value) {
    state.old = (state.old == BOOKED -> value : state.old)
}

inline run_origin_action() {
    if
    :: leader[0].replacement[r] == ABSENT && !WAS_SENT(HOLD) && MAY_CHANGE ->
        leader[0].replacement[r] = HOLDING;
        SEND(HOLD)
    :: leader[0].replacement[r] == HOLDING && (!is_inherited[r] || WAS_SENT(REFUSED)) -> leader[0].replacement[r] = DECLINED
    :: leader[0].replacement[r] == HOLDING && WAS_SENT(HELD) -> leader[0].replacement[r] = CHARGED
    :: leader[0].replacement[r] == CHARGED && durable[0].replacement[r] != ABSENT -> SEND(COMMIT)
    :: durable[0].replacement[r] == DECLINED -> SEND(ABORT)
    :: leader[0].replacement[r] == CHARGED && durable[0].replacement[r] == CHARGED && MAY_CONFIRM ->
        leader[0].replacement[r] = CONFIRMED;
        free_old(leader[0], REPLACED)
    :: leader[0].replacement[r] == CHARGED -> leader[0].replacement[r] = WRITTEN_OFF
    :: durable[0].replacement[r] == WRITTEN_OFF -> SEND(RELEASE_NEW)
    :: MAY_CHANGE -> leader[0].old = FREED
    :: CONFIRMING_STATE.old != BOOKED -> SEND(RELEASE_OLD)
    :: CONFIRMING_STATE.replacement[r] == CONFIRMED -> SEND(SUPERSEDE)
    :: skip
    fi
}

inline run_shared_domain_action() {
    if
    :: WAS_SENT(HOLD) && leader[1].replacement[r] == ABSENT && leader[1].old == BOOKED && OPEN_COUNT(leader[1]) == 0 ->
        leader[1].replacement[r] = HOLDING
    :: WAS_SENT(HOLD) && leader[1].replacement[r] == ABSENT -> leader[1].replacement[r] = DECLINED
    :: durable[1].replacement[r] == HOLDING -> SEND(HELD)
    :: durable[1].replacement[r] == DECLINED && !WAS_SENT(HELD) -> SEND(REFUSED)
    :: WAS_SENT(ABORT) && leader[1].replacement[r] == HOLDING -> leader[1].replacement[r] = DECLINED
    :: WAS_SENT(COMMIT) && leader[1].replacement[r] == HOLDING ->
#ifdef WITHOUT_LATE_RELEASE
        free_old(leader[1], REPLACED);
#endif
        leader[1].replacement[r] = CHARGED
    :: durable[1].replacement[r] == CHARGED -> SEND(COMMITTED)
    :: WAS_SENT(RELEASE_NEW) && leader[1].replacement[r] == CHARGED -> leader[1].replacement[r] = WRITTEN_OFF
    :: WAS_SENT(RELEASE_OLD) -> free_old(leader[1], (COUNT(leader[1], CHARGED) > 0 -> REPLACED : FREED))
    :: WAS_SENT(SUPERSEDE) && leader[1].replacement[r] == CHARGED -> free_old(leader[1], REPLACED)
    :: LOAD(leader[1]) == 0 -> leader[1].has_other_booking = true
    :: skip
    fi
}

inline check_safety() {
    assert(LOAD(durable[1]) <= 1);
    assert(COUNT(durable[0], CONFIRMED) <= 1);
    /* The old reservation is whole until the origin has ended it, so a write-off never leaves the customer with neither. */
    assert(durable[1].old == BOOKED || durable[0].old != BOOKED);
    /* A confirmed replacement is committed everywhere, and every domain credits the old reservation as replaced. */
    assert(COUNT(durable[0], CONFIRMED) == 0 ||
        (durable[0].old == REPLACED && durable[1].old != FREED && COUNT(durable[1], CHARGED) == 1))
}

active proctype federation() {
    do
    :: atomic {
        select (r : 0 .. 1);
        select (d : 0 .. 1);
        if
        :: copy_state(durable[d], leader[d])
        :: copy_state(leader[d], durable[d]);
            is_inherited[0] = (d == 0 -> leader[0].replacement[0] == HOLDING : is_inherited[0]);
            is_inherited[1] = (d == 0 -> leader[0].replacement[1] == HOLDING : is_inherited[1])
        :: d == 0 -> run_origin_action()
        :: d == 1 -> run_shared_domain_action()
        fi;
        check_safety();
        r = 0; d = 0
    }
    od
}
