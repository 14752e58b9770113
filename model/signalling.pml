/*
 * Hold, decide and commit for one request with two attempts over three domains: the origin (0), a transit domain (1)
 * and the last domain (2). scripts/check-model runs every variant; docs/internals/verification.md lists the abstractions.
 *
 * Network: the set of all signals sent so far. Any member may be delivered at any time, or never, which covers loss,
 * duplication, reordering and unbounded delay.
 * Replication: each domain has the leader's state and the durable state. REPLICATE copies the first to the second, and
 * FAIL_OVER the second to the first.
 * Progress: from every reachable state, check_progress drops all signals, runs the protocol without faults, and asserts
 * that it ends with a final outcome and no hold.
 */

#define DOMAIN_COUNT 3
#define LAST_DOMAIN (DOMAIN_COUNT - 1)
#define ATTEMPT_COUNT 2
#define NO_ATTEMPT ATTEMPT_COUNT
#define PROGRESS_ROUND_COUNT 12

/* A domain's state for one attempt. */
#define ABSENT 0
#define HOLDING 1
#define CHARGED 2
/* A tombstone: a refusal, a fence, or the abort of a hold that may have been voted on. */
#define DECLINED 3

/* The phase of the request at the origin. */
#define UNRECORDED 0
#define UNDECIDED 1
#define COMMITTING 2
#define CONFIRMED 3
#define REJECTED 4

/* Signals, as bits. Border b lies between the domains b - 1 and b. */
#define HOLD 1
#define COMMIT 2
#define ABORT 4
#define HELD 8
#define REFUSED 16
#define COMMITTED 32
#define INQUIRE 64
#define RECOVER 128
/* HELD with offers that exceed max_price_micros. */
#define HELD_OVER_LIMIT 256

/* Actions up to LAST_FAIR_ACTION also run in check_progress. The others are faults or optional choices. */
#define REPLICATE 0
#define RETRANSMIT 1
#define ON_HOLD 2
#define ON_COMMIT 3
#define ON_ABORT 4
#define ON_HELD 5
#define ON_REFUSED 6
#define ON_COMMITTED 7
#define ON_INQUIRE 8
#define ON_RECOVER 9
/* The origin receives neither HOLD nor ABORT, so it reuses their numbers. */
#define START_ATTEMPT ON_HOLD
#define EXPIRE_REQUEST ON_ABORT
#define LAST_FAIR_ACTION ON_RECOVER
#define DECLINE 10
#define ABANDON 11
#define FAIL_OVER 12
#define ANSWER_STALE 13
/* Only the origin answers as a deposed leader, so the last domain reuses the number. */
#define EXCEED_PRICE_LIMIT ANSWER_STALE

#define INDEX(d, a) ((d) * ATTEMPT_COUNT + (a))
#define LEADER(d, a) leader_state[INDEX(d, a)]
#define DURABLE(d, a) durable_state[INDEX(d, a)]
#define IS_DURABLE(d, a, state) (DURABLE(d, a) == state && LEADER(d, a) == state && !is_dirty[INDEX(d, a)])
#define WAS_SENT(b, a, signal) ((signals[INDEX((b) - 1, a)] & (signal)) != 0)
#define SEND(b, a, signal) signals[INDEX((b) - 1, a)] = signals[INDEX((b) - 1, a)] | (signal)
#define HAS_DOWNSTREAM_ANSWER(d, a, signal) (d == LAST_DOMAIN || WAS_SENT(d + 1, a, signal))
#define CHARGE_COUNT(d) ((DURABLE(d, 0) == CHARGED) + (DURABLE(d, 1) == CHARGED))
#define IS_DECIDED(phase) (phase == COMMITTING || phase == CONFIRMED)

/*
 * Outside check_progress every INQUIRE counts as sent. That only adds behaviours, among them the ABORT that the origin
 * sends unasked, and it leaves far fewer states.
 */
short signals[LAST_DOMAIN * ATTEMPT_COUNT] = INQUIRE;
byte leader_state[DOMAIN_COUNT * ATTEMPT_COUNT];
byte durable_state[DOMAIN_COUNT * ATTEMPT_COUNT];
bool is_dirty[DOMAIN_COUNT * ATTEMPT_COUNT];
/* The leader created the hold in its own term and has not answered it with HELD. */
bool is_revocable[DOMAIN_COUNT * ATTEMPT_COUNT];

byte leader_phase, durable_phase;
byte started_count;
byte active_attempt = NO_ATTEMPT;
/* The attempt or the decision comes from an earlier leader of the origin. */
bool is_inherited;
/* A deposed origin leader that keeps running would answer HELD for the attempt with COMMIT. */
bool has_stale_coordinator[ATTEMPT_COUNT];
/* The price of the durable hold of the last domain for attempt 0 exceeds the limit. A new hold has a new price. */
bool is_over_limit;
bool saw_confirmed, saw_refused;

/* Scratch variables, which are zero in every stored state. */
byte action, d, a, i, round_index;
bool is_settled;

inline append(domain, attempt, state) {
    LEADER(domain, attempt) = state;
    is_dirty[INDEX(domain, attempt)] = true;
    is_revocable[INDEX(domain, attempt)] = false
}

inline forward(signal) {
    if
    :: d < LAST_DOMAIN -> SEND(d + 1, a, signal)
    :: else
    fi
}

#include "participant.pml"
#include "origin.pml"

inline check_safety() {
    for (i : 0 .. LAST_DOMAIN) {
        assert(CHARGE_COUNT(i) <= 1);
        assert(!saw_confirmed || CHARGE_COUNT(i) == 1);
        assert(!saw_refused || CHARGE_COUNT(i) == 0)
    }
}

inline run_action() {
    if
    :: action == REPLICATE ->
        is_over_limit = is_over_limit && !(d == LAST_DOMAIN && is_dirty[INDEX(d, 0)]);
        for (i : 0 .. ATTEMPT_COUNT - 1) {
            DURABLE(d, i) = LEADER(d, i);
            is_dirty[INDEX(d, i)] = false
        }
        durable_phase = (d == 0 -> leader_phase : durable_phase)
    :: action == FAIL_OVER ->
        if
        :: d == 0 -> depose_origin_leader()
        :: else
        fi;
        for (i : 0 .. ATTEMPT_COUNT - 1) {
            LEADER(d, i) = DURABLE(d, i);
            is_dirty[INDEX(d, i)] = false;
            is_revocable[INDEX(d, i)] = false
        }
        if
        :: d == 0 -> take_over_origin()
        :: else
        fi
    :: else ->
        if
        :: d == 0 -> run_origin_action()
        :: else -> run_participant_action()
        fi
    fi;
    answer_client();
    check_safety()
}

inline check_progress() {
    for (i : 0 .. LAST_DOMAIN * ATTEMPT_COUNT - 1) {
        signals[i] = 0
    }
    for (round_index : 1 .. PROGRESS_ROUND_COUNT) {
        for (d : 0 .. LAST_DOMAIN) {
            for (a : 0 .. ATTEMPT_COUNT - 1) {
                for (action : 0 .. LAST_FAIR_ACTION) {
                    run_action()
                }
            }
        }
        /* The HOLD or RECOVER of an attempt that has ended is not repeated forever. */
        for (i : 0 .. LAST_DOMAIN * ATTEMPT_COUNT - 1) {
            signals[i] = (i % ATTEMPT_COUNT == active_attempt -> signals[i] : signals[i] & ~(HOLD | RECOVER))
        }
        is_settled = saw_confirmed || saw_refused;
        for (i : 0 .. DOMAIN_COUNT * ATTEMPT_COUNT - 1) {
            is_settled = is_settled && durable_state[i] != HOLDING && !is_dirty[i]
        }
        if
        :: is_settled -> break
        :: else
        fi
    }
    assert(is_settled)
}

/* Returns to the initial state, so that check_progress adds no states. */
inline reset_state() {
    for (i : 0 .. DOMAIN_COUNT * ATTEMPT_COUNT - 1) {
        leader_state[i] = ABSENT;
        durable_state[i] = ABSENT;
        is_revocable[i] = false;
        signals[i % (LAST_DOMAIN * ATTEMPT_COUNT)] = INQUIRE;
        has_stale_coordinator[i % ATTEMPT_COUNT] = false
    }
    leader_phase = UNRECORDED; durable_phase = UNRECORDED; started_count = 0; active_attempt = NO_ATTEMPT;
    is_inherited = false; is_over_limit = false; saw_confirmed = false; saw_refused = false; is_settled = false;
    action = 0; d = 0; a = 0; i = 0; round_index = 0
}

active proctype federation() {
    do
    :: atomic {
        select (action : 0 .. 13);
        select (d : 0 .. 2);
        select (a : 0 .. 1);
        d_step {
            run_action();
            action = 0; d = 0; a = 0; i = 0
        }
    }
    :: d_step {
        check_progress();
        reset_state()
    }
    od
}
