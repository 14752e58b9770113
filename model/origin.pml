/* The actions of the origin for attempt a. Each WITHOUT_ macro removes one safety rule. */

#ifdef WITHOUT_DURABLE_HOLD
#define HAS_DURABLE_HOLD true
#else
#define HAS_DURABLE_HOLD (DURABLE(0, a) != ABSENT)
#endif
#define MAY_SEND_COMMIT (LEADER(0, a) == CHARGED && HAS_DURABLE_HOLD)

/* The answer waits for the confirmation, which follows the decision in the log. A rollback may lose the former alone. */
#ifdef WITHOUT_DURABLE_DECISION
#define MAY_ANSWER_CONFIRMED true
#else
#define MAY_ANSWER_CONFIRMED IS_DECIDED(durable_phase)
#endif

#ifdef WITHOUT_ATTEMPT_RECOVERY
#define MAY_ABANDON true
#else
#define MAY_ABANDON (!is_inherited)
#endif

#ifdef WITHOUT_DURABLE_ABORT
#define MAY_SEND_ABORT (LEADER(0, a) == ABSENT)
#else
#define MAY_SEND_ABORT IS_DURABLE(0, a, ABSENT)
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
    for (i : 0 .. ATTEMPT_COUNT - 1) {
        has_stale_coordinator[i] = has_stale_coordinator[i] || (i == active_attempt && DURABLE(0, i) == HOLDING)
    }
}

inline take_over_origin() {
    leader_phase = durable_phase;
    active_attempt = NO_ATTEMPT;
    is_inherited = leader_phase == COMMITTING;
    for (i : 0 .. ATTEMPT_COUNT - 1) {
        if
        :: LEADER(0, i) == HOLDING -> active_attempt = i; is_inherited = true
        :: else
        fi
    }
}

inline answer_client() {
    saw_confirmed = saw_confirmed || (leader_phase == CONFIRMED && MAY_ANSWER_CONFIRMED);
    saw_refused = saw_refused || ANSWERED_PHASE == REJECTED;
    if
    :: (ANSWERED_PHASE == UNDECIDED || ANSWERED_PHASE == COMMITTING) && leader_phase <= COMMITTING && MAY_ANSWER_PENDING ->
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
    :: action == ABANDON && a == active_attempt && MAY_ABANDON -> abort_active_attempt()
    :: action == ON_REFUSED && a == active_attempt && WAS_SENT(1, a, REFUSED | HELD_OVER_LIMIT) -> abort_active_attempt()
    :: action == ON_HELD && a == active_attempt && WAS_SENT(1, a, HELD) ->
        append(0, a, CHARGED);
        leader_phase = COMMITTING;
        active_attempt = NO_ATTEMPT;
        is_inherited = false
    :: action == ON_COMMITTED && leader_phase == COMMITTING && LEADER(0, a) == CHARGED && WAS_SENT(1, a, COMMITTED) ->
        leader_phase = CONFIRMED
    :: action == RETRANSMIT && a == active_attempt -> SEND(1, a, (is_inherited -> RECOVER : HOLD))
    :: action == RETRANSMIT && leader_phase == COMMITTING && MAY_SEND_COMMIT && RESENDS_COMMIT -> SEND(1, a, COMMIT)
    :: action == ON_INQUIRE && a < started_count && WAS_SENT(1, a, INQUIRE) ->
        if
        :: ANSWERS_COMMIT -> SEND(1, a, COMMIT)
        :: !ANSWERS_COMMIT && MAY_SEND_ABORT -> SEND(1, a, ABORT)
        :: else
        fi
    :: action == ANSWER_STALE && a < started_count && ABORTS_LATER_TERMS -> SEND(1, a, ABORT)
    :: action == ANSWER_STALE && WAS_SENT(1, a, HELD) && has_stale_coordinator[a] -> SEND(1, a, COMMIT)
    :: else
    fi
}
