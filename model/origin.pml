/*
 * The actions of the origin for attempt a. Each WITHOUT_ macro removes one safety rule.
 *
 * TWO_ROUNDS is a variant that is not built: COMMIT is sent before the decision is durable. It needs three more rules,
 * which WITHOUT_DURABLE_HOLD, WITHOUT_ATTEMPT_RECOVERY and WITHOUT_DURABLE_ABORT remove.
 */

#if defined(TWO_ROUNDS) || defined(WITHOUT_DURABLE_DECISION)
#define MAY_SEND_COMMIT (LEADER(0, a) == CHARGED)
#else
#define MAY_SEND_COMMIT (DURABLE(0, a) == CHARGED)
#endif

#if defined(TWO_ROUNDS) && !defined(WITHOUT_DURABLE_HOLD)
#define MAY_DECIDE IS_DURABLE(0, a, HOLDING)
#else
#define MAY_DECIDE true
#endif

#if defined(TWO_ROUNDS) && !defined(WITHOUT_ATTEMPT_RECOVERY)
#define RECOVERS_ATTEMPTS true
#else
#define RECOVERS_ATTEMPTS false
#endif

#if defined(TWO_ROUNDS) && !defined(WITHOUT_DURABLE_ABORT)
#define MAY_SEND_ABORT(attempt) IS_DURABLE(0, attempt, ABSENT)
#else
#define MAY_SEND_ABORT(attempt) (LEADER(0, attempt) == ABSENT)
#endif

#ifdef WITHOUT_ATTEMPT_CHECK
#define ANSWERS_COMMIT IS_DECIDED(durable_phase)
#else
#define ANSWERS_COMMIT MAY_SEND_COMMIT
#endif

#ifdef WITHOUT_TERM_CHECK
#define ABORTS_LATER_TERMS true
#else
#define ABORTS_LATER_TERMS false
#endif

#ifdef WITHOUT_COMMIT_RESEND
#define RESENDS_COMMIT (!is_inherited)
#else
#define RESENDS_COMMIT true
#endif

#ifdef WITHOUT_INHERITED_DELAY
#define MAY_ANSWER_PENDING true
#else
#define MAY_ANSWER_PENDING (!(is_inherited && leader_phase == COMMITTING))
#endif

#ifdef WITHOUT_DURABLE_ANSWERS
#define ANSWERED_PHASE leader_phase
#else
#define ANSWERED_PHASE durable_phase
#endif

inline abort_active_attempt() {
    append(0, active_attempt, ABSENT);
    active_attempt = NO_ATTEMPT;
    is_inherited = false
}

inline depose_origin_leader() {
#ifdef TWO_ROUNDS
    has_stale_coordinator[a] = has_stale_coordinator[a] || (a == active_attempt && MAY_DECIDE)
#else
    skip
#endif
}

inline take_over_origin() {
    leader_phase = durable_phase;
    active_attempt = NO_ATTEMPT;
    is_inherited = leader_phase == COMMITTING;
    for (i : 0 .. ATTEMPT_COUNT - 1) {
        if
        :: LEADER(0, i) == HOLDING && RECOVERS_ATTEMPTS -> active_attempt = i; is_inherited = true
        :: LEADER(0, i) == HOLDING && !RECOVERS_ATTEMPTS -> append(0, i, ABSENT)
        :: else
        fi
    }
}

inline answer_client() {
    saw_confirmed = saw_confirmed || leader_phase == CONFIRMED;
    saw_refused = saw_refused || ANSWERED_PHASE == REJECTED;
    if
    :: (ANSWERED_PHASE == UNDECIDED || ANSWERED_PHASE == COMMITTING) && leader_phase <= COMMITTING && MAY_ANSWER_PENDING &&
            !(RECOVERS_ATTEMPTS && is_inherited) ->
        /* The client may be told "pending". */
        assert(!saw_confirmed && !saw_refused && durable_phase != UNRECORDED)
    :: else
    fi
}

inline run_origin_action() {
    if
    :: action == START_ATTEMPT && leader_phase <= UNDECIDED && active_attempt == NO_ATTEMPT && a == started_count ->
        leader_phase = UNDECIDED;
        active_attempt = a;
        started_count++;
        append(0, a, HOLDING);
        SEND(1, a, HOLD)
    :: (action == DECLINE || (action == EXPIRE_REQUEST && started_count == ATTEMPT_COUNT)) &&
            leader_phase <= UNDECIDED && active_attempt == NO_ATTEMPT ->
        leader_phase = REJECTED
    :: action == ABANDON && a == active_attempt && !is_inherited -> abort_active_attempt()
    :: action == ON_REFUSED && a == active_attempt && WAS_SENT(1, a, REFUSED) -> abort_active_attempt()
    :: action == ON_HELD && a == active_attempt && WAS_SENT(1, a, HELD) && MAY_DECIDE ->
        append(0, a, CHARGED);
        leader_phase = COMMITTING;
        active_attempt = NO_ATTEMPT
    :: action == ON_COMMITTED && leader_phase == COMMITTING && DURABLE(0, a) == CHARGED && WAS_SENT(1, a, COMMITTED) ->
        leader_phase = CONFIRMED
    :: action == RETRANSMIT && a == active_attempt -> SEND(1, a, HOLD)
    :: action == RETRANSMIT && leader_phase == COMMITTING && MAY_SEND_COMMIT && RESENDS_COMMIT -> SEND(1, a, COMMIT)
    :: action == ON_INQUIRE && a < started_count && WAS_SENT(1, a, INQUIRE) ->
        if
        :: ANSWERS_COMMIT -> SEND(1, a, COMMIT)
        :: !ANSWERS_COMMIT && MAY_SEND_ABORT(a) -> SEND(1, a, ABORT)
        :: else
        fi
    :: action == ANSWER_STALE && a < started_count && ABORTS_LATER_TERMS -> SEND(1, a, ABORT)
    :: action == ANSWER_STALE && WAS_SENT(1, a, HELD) && has_stale_coordinator[a] -> SEND(1, a, COMMIT)
    :: else
    fi
}
