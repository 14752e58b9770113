/* The actions of domain d > 0 for attempt a. Each WITHOUT_ macro removes one safety rule. */

#ifdef WITHOUT_DURABLE_VOTES
#define MAY_VOTE(state) (LEADER(d, a) == state)
#else
#define MAY_VOTE(state) IS_DURABLE(d, a, state)
#endif

#ifdef WITHOUT_STATELESS_RELAY
#define MAY_RELAY (LEADER(d, a) != ABSENT)
#else
#define MAY_RELAY true
#endif

#ifdef WITHOUT_ORIGIN_ONLY_ABORT
#define MAY_REVOKE (LEADER(d, a) == HOLDING)
#else
#define MAY_REVOKE is_revocable[INDEX(d, a)]
#endif

#ifdef WITHOUT_TOMBSTONE
#define MAY_HOLD (LEADER(d, a) == ABSENT || LEADER(d, a) == CHARGED)
#else
#define MAY_HOLD (LEADER(d, a) == ABSENT)
#endif

#ifdef WITHOUT_ATTEMPT_KEYS
#define IS_ABORTED(attempt) true
#else
#define IS_ABORTED(attempt) (attempt == a)
#endif

#ifdef WITHOUT_ABORT_TOMBSTONE
#define ABORTED_STATE(attempt) ABSENT
#else
#define ABORTED_STATE(attempt) (is_revocable[INDEX(d, attempt)] -> ABSENT : DECLINED)
#endif

#ifdef WITHOUT_VOTE_CHECK
#define MAY_HAVE_VOTED false
#else
#define MAY_HAVE_VOTED (LEADER(d, a) == HOLDING && !is_revocable[INDEX(d, a)])
#endif

#ifdef WITHOUT_CHARGED_VOTE
#define VOTES_FROM_CHARGE false
#else
#define VOTES_FROM_CHARGE true
#endif

inline fence_attempt() {
#ifdef WITHOUT_FENCE
    SEND(d, a, REFUSED)
#else
    append(d, a, DECLINED)
#endif
}

inline send_vote(signal) {
    is_revocable[INDEX(d, a)] = false;
    SEND(d, a, signal)
}

inline run_participant_action() {
    if
    :: action == ON_HOLD && WAS_SENT(d, a, HOLD) ->
        if
        :: MAY_HOLD ->
            append(d, a, HOLDING);
            is_revocable[INDEX(d, a)] = true
        :: else
        fi;
        if
        :: LEADER(d, a) != DECLINED -> forward(HOLD)
        :: else
        fi
    :: action == DECLINE && WAS_SENT(d, a, HOLD) && LEADER(d, a) == ABSENT -> append(d, a, DECLINED)
    :: action == ABANDON && MAY_REVOKE -> append(d, a, ABSENT)
    :: action == ON_RECOVER && WAS_SENT(d, a, RECOVER) ->
        if
        :: MAY_HAVE_VOTED -> forward(RECOVER)
        :: LEADER(d, a) == CHARGED && VOTES_FROM_CHARGE -> SEND(d, a, HELD)
        :: LEADER(d, a) <= HOLDING && !MAY_HAVE_VOTED -> fence_attempt()
        :: else
        fi
    :: action == EXCEED_PRICE_LIMIT && d == LAST_DOMAIN && a == 0 && MAY_VOTE(HOLDING) && !WAS_SENT(d, a, HELD) ->
        is_over_limit = true;
        send_vote(HELD_OVER_LIMIT)
    :: action == ON_HELD && WAS_SENT(d, a, HOLD | RECOVER) && MAY_VOTE(HOLDING) ->
        if
        :: d == LAST_DOMAIN -> send_vote((a == 0 && is_over_limit -> HELD_OVER_LIMIT : HELD))
        :: d < LAST_DOMAIN && WAS_SENT(d + 1, a, HELD | HELD_OVER_LIMIT) ->
            send_vote(signals[INDEX(d, a)] & (HELD | HELD_OVER_LIMIT))
        :: else
        fi
    :: action == ON_REFUSED && WAS_SENT(d, a, HOLD | RECOVER) &&
            (MAY_VOTE(DECLINED) || (MAY_VOTE(HOLDING) && d < LAST_DOMAIN && WAS_SENT(d + 1, a, REFUSED))) ->
        SEND(d, a, REFUSED)
    :: action == ON_COMMIT && WAS_SENT(d, a, COMMIT) ->
        /* A decided attempt is held or charged in every domain. */
        assert(LEADER(d, a) == HOLDING || LEADER(d, a) == CHARGED);
        if
        :: LEADER(d, a) == HOLDING -> append(d, a, CHARGED)
        :: else
        fi;
        forward(COMMIT)
    :: action == ON_COMMITTED && WAS_SENT(d, a, COMMIT) && MAY_VOTE(CHARGED) && HAS_DOWNSTREAM_ANSWER(d, a, COMMITTED) ->
        SEND(d, a, COMMITTED)
    :: action == ON_ABORT && WAS_SENT(d, a, ABORT) && MAY_RELAY ->
        for (i : 0 .. ATTEMPT_COUNT - 1) {
            if
            :: IS_ABORTED(i) && LEADER(d, i) == HOLDING -> append(d, i, ABORTED_STATE(i))
            :: else
            fi
        }
        forward(ABORT)
    :: action == RETRANSMIT && LEADER(d, a) == HOLDING -> SEND(d, a, INQUIRE)
    :: action == ON_INQUIRE && d < LAST_DOMAIN && WAS_SENT(d + 1, a, INQUIRE) && MAY_RELAY -> SEND(d, a, INQUIRE)
    :: else
    fi
}
