/*
 * Two replacements and a DELETE race for one confirmed reservation. Its path is the origin (0), domain 1 and domain 2, and
 * the replacements end in domain 1. Domain 1 owns a link with room for one of them, which another customer also requests.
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

/* A domain's state for the old reservation. REPLACED has the credit of the setup fee. */
#define BOOKED 0
#define FREED 1
#define REPLACED 2

/* Signals, as bits. The first six concern the replacement r. */
#define HOLD (1 << r)
#define HELD (4 << r)
#define REFUSED (16 << r)
#define COMMIT (64 << r)
#define COMMITTED (256 << r)
#define ABORT (1024 << r)
#define RELEASE 4096
#define RELEASED 8192
#define DOWNSTREAM_RELEASE 16384
#define DOWNSTREAM_RELEASED 32768

#define COUNT(state, value) ((state.replacement[0] == value) + (state.replacement[1] == value))
#define WINNER_COUNT(state) (COUNT(state, CHARGED) + COUNT(state, CONFIRMED))
/* One hold at a time shares its load with the old allocation. */
#define LOAD(state) (state.has_other_booking + WINNER_COUNT(state) + (state.old == BOOKED || COUNT(state, HOLDING) > 0))

#ifdef WITHOUT_CHANGE_LOCK
#define MAY_CHANGE (leader[0].old == BOOKED)
#else
#define MAY_CHANGE (leader[0].old == BOOKED && COUNT(leader[0], HOLDING) == 0)
#endif

#ifdef WITHOUT_LATE_RELEASE
#define MAY_SEND_RELEASE (durable[0].old != BOOKED)
#else
#define MAY_SEND_RELEASE (durable[0].old == FREED || (durable[0].old == REPLACED && WAS_SENT(COMMITTED)))
#endif

#ifdef WITHOUT_RELEASE_WAIT
#define MAY_CONFIRM WAS_SENT(COMMITTED)
#else
#define MAY_CONFIRM (WAS_SENT(COMMITTED) && durable[0].is_released)
#endif

typedef DomainState {
    byte old;
    byte replacement[REPLACEMENT_COUNT];
    bool has_other_booking;
    bool is_released
}

DomainState leader[3], durable[3];
int signals;
/* The hold comes from an earlier leader of the origin, which may have sent COMMIT. */
bool is_inherited[REPLACEMENT_COUNT];
byte r, d;

inline copy_state(target, source) {
    target.old = source.old;
    target.replacement[0] = source.replacement[0];
    target.replacement[1] = source.replacement[1];
    target.has_other_booking = source.has_other_booking;
    target.is_released = source.is_released
}

inline commit_replacement(state) {
    state.replacement[r] = CHARGED;
    state.old = (state.old == BOOKED -> REPLACED : state.old)
}

inline run_origin_action() {
    if
    :: leader[0].replacement[r] == ABSENT && !WAS_SENT(HOLD) && MAY_CHANGE ->
        leader[0].replacement[r] = HOLDING;
        SEND(HOLD)
    :: leader[0].replacement[r] == HOLDING && (!is_inherited[r] || WAS_SENT(REFUSED)) -> leader[0].replacement[r] = DECLINED
    :: leader[0].replacement[r] == HOLDING && WAS_SENT(HELD) -> commit_replacement(leader[0])
    :: leader[0].replacement[r] == CHARGED && durable[0].replacement[r] != ABSENT -> SEND(COMMIT)
    :: durable[0].replacement[r] == DECLINED -> SEND(ABORT)
    :: MAY_CHANGE -> leader[0].old = FREED
    :: MAY_SEND_RELEASE -> SEND(RELEASE)
    :: WAS_SENT(RELEASED) -> leader[0].is_released = true
    :: durable[0].replacement[r] == CHARGED && MAY_CONFIRM -> leader[0].replacement[r] = CONFIRMED
    :: skip
    fi
}

inline run_shared_domain_action() {
    if
    :: WAS_SENT(HOLD) && leader[1].replacement[r] == ABSENT && leader[1].old == BOOKED && COUNT(leader[1], HOLDING) == 0 ->
        leader[1].replacement[r] = HOLDING
    :: WAS_SENT(HOLD) && leader[1].replacement[r] == ABSENT -> leader[1].replacement[r] = DECLINED
    :: durable[1].replacement[r] == HOLDING -> SEND(HELD)
    :: durable[1].replacement[r] == DECLINED && !WAS_SENT(HELD) -> SEND(REFUSED)
    :: WAS_SENT(ABORT) && leader[1].replacement[r] == HOLDING -> leader[1].replacement[r] = DECLINED
    :: WAS_SENT(COMMIT) && leader[1].replacement[r] == HOLDING ->
#ifdef WITHOUT_FREE_ON_COMMIT
        leader[1].replacement[r] = CHARGED
#else
        commit_replacement(leader[1])
#endif
    :: durable[1].replacement[r] == CHARGED -> SEND(COMMITTED)
    :: WAS_SENT(RELEASE) ->
        leader[1].old = (leader[1].old == BOOKED -> FREED : leader[1].old);
        SEND(DOWNSTREAM_RELEASE)
    :: durable[1].old != BOOKED && WAS_SENT(DOWNSTREAM_RELEASED) -> SEND(RELEASED)
    :: LOAD(leader[1]) == 0 -> leader[1].has_other_booking = true
    :: skip
    fi
}

inline check_safety() {
    assert(LOAD(durable[1]) <= 1);
    assert(WINNER_COUNT(durable[0]) <= 1);
    /* The old reservation is untouched until the origin has ended it, or has a replacement that no leader can abort. */
    assert(durable[1].old == BOOKED || durable[0].old != BOOKED || COUNT(durable[0], HOLDING) > 0);
    assert(COUNT(leader[0], CONFIRMED) == 0 ||
        (durable[0].old == REPLACED && durable[1].old == REPLACED && durable[2].old == FREED))
}

active proctype federation() {
    do
    :: atomic {
        select (r : 0 .. 1);
        select (d : 0 .. 2);
        if
        :: copy_state(durable[d], leader[d])
        :: copy_state(leader[d], durable[d]);
            is_inherited[0] = (d == 0 -> leader[0].replacement[0] == HOLDING : is_inherited[0]);
            is_inherited[1] = (d == 0 -> leader[0].replacement[1] == HOLDING : is_inherited[1])
        :: d == 0 -> run_origin_action()
        :: d == 1 -> run_shared_domain_action()
        :: d == 2 && WAS_SENT(DOWNSTREAM_RELEASE) -> leader[2].old = FREED
        :: d == 2 && durable[2].old == FREED -> SEND(DOWNSTREAM_RELEASED)
        fi;
        check_safety();
        r = 0; d = 0
    }
    od
}
