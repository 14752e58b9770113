/*
 * A group of two members, each with one remote domain, in up to two rounds of attempts. The network and the origin's
 * replication are those of signalling.pml, which covers the remote domains' failovers. Each WITHOUT_ macro removes one rule.
 */

#define MEMBER_COUNT 2
#define ROUND_COUNT 2
#define ATTEMPT_COUNT (MEMBER_COUNT * ROUND_COUNT)
#define NO_ROUND ROUND_COUNT
#define ROUND(attempt) ((attempt) / MEMBER_COUNT)
#define SIBLING(attempt) ((attempt) ^ 1)
#define CHARGE_COUNT(states, member) ((states[member] == CHARGED) + (states[member + MEMBER_COUNT] == CHARGED))
#define WAS_SENT(attempt, signal) ((signals[attempt] & (signal)) != 0)
#define SEND(attempt, signal) signals[attempt] = signals[attempt] | (signal)

#ifdef WITHOUT_DURABLE_GROUP_DECISION
/* The early COMMIT of a single reservation. */
#define MAY_SEND_COMMIT (leader_state[a] == CHARGED && durable_state[a] != ABSENT)
#else
#define MAY_SEND_COMMIT (durable_state[a] == CHARGED)
#endif

#ifdef WITHOUT_ALL_VOTES
#define HAS_VOTES WAS_SENT(a, HELD)
#else
#define HAS_VOTES (WAS_SENT(a, HELD) && WAS_SENT(SIBLING(a), HELD))
#endif

#define ABSENT 0
#define HOLDING 1
#define CHARGED 2
#define DECLINED 3

#define UNDECIDED 0
#define COMMITTING 1
#define REJECTED 2

/* What the origin has recorded for a decided member. */
#define CONFIRMED 1
#define WRITTEN_OFF 2

#define HOLD 1
#define HELD 2
#define COMMIT 4
#define ABORT 8

/* Actions up to LAST_FAIR_ACTION also run in check_progress. */
#define ABANDON 0
#define REJECT 1
#define REPLICATE 2
#define SEND_OUTCOME 3
#define ON_OUTCOME 4
#define LAST_FAIR_ACTION ON_OUTCOME
#define START_ROUND 5
#define ON_HOLD 6
#define DECLINE 7
#define DECIDE 8
#define FAIL_OVER 9
#define REPLICATE_ONE_MEMBER 10
#define CONFIRM 11
#define WRITE_OFF 12

byte signals[ATTEMPT_COUNT], leader_state[ATTEMPT_COUNT], durable_state[ATTEMPT_COUNT], remote_state[ATTEMPT_COUNT];
byte leader_phase, durable_phase, started_count;
byte active_round = NO_ROUND;
byte outcome[ATTEMPT_COUNT];
byte action, a, i;

inline end_round(state) {
    leader_state[a] = state;
    leader_state[SIBLING(a)] = state;
    active_round = NO_ROUND
}

inline fail_over() {
    leader_phase = durable_phase;
    active_round = NO_ROUND;
    for (i : 0 .. ATTEMPT_COUNT - 1) {
#ifdef WITHOUT_INHERITED_ABORT
        leader_state[i] = durable_state[i]
#else
        leader_state[i] = (durable_state[i] == HOLDING -> ABSENT : durable_state[i])
#endif
    }
}

inline run_action() {
    if
    :: action == START_ROUND && leader_phase == UNDECIDED && active_round == NO_ROUND && ROUND(a) == started_count ->
        active_round = started_count;
        started_count++;
        leader_state[a] = HOLDING; SEND(a, HOLD);
        leader_state[SIBLING(a)] = HOLDING; SEND(SIBLING(a), HOLD)
    /* A refusal, the deadline, or a race with an older group. */
    :: action == ABANDON && ROUND(a) == active_round -> end_round(ABSENT)
    :: action == REJECT && leader_phase == UNDECIDED && active_round == NO_ROUND -> leader_phase = REJECTED
    :: action == DECIDE && ROUND(a) == active_round && HAS_VOTES -> end_round(CHARGED); leader_phase = COMMITTING
    :: action == REPLICATE ->
        for (i : 0 .. ATTEMPT_COUNT - 1) {
            durable_state[i] = leader_state[i]
        }
        durable_phase = leader_phase
#ifdef WITHOUT_ATOMIC_DECISION
    :: action == REPLICATE_ONE_MEMBER && leader_state[a] == CHARGED -> durable_state[a] = CHARGED
#endif
    :: action == FAIL_OVER -> fail_over()
#ifdef WITHOUT_JOINT_CONFIRMATION
    :: action == CONFIRM && remote_state[a] == CHARGED && outcome[a] == 0 -> outcome[a] = CONFIRMED
#else
    :: action == CONFIRM && remote_state[a] == CHARGED && remote_state[SIBLING(a)] == CHARGED && outcome[a] == 0 ->
        outcome[a] = CONFIRMED; outcome[SIBLING(a)] = CONFIRMED
#endif
    :: action == WRITE_OFF && durable_state[a] == CHARGED && outcome[a] == 0 ->
        assert(outcome[SIBLING(a)] == 0);
        outcome[a] = WRITTEN_OFF; outcome[SIBLING(a)] = WRITTEN_OFF
    :: action == SEND_OUTCOME && MAY_SEND_COMMIT -> SEND(a, COMMIT)
    :: action == SEND_OUTCOME && ROUND(a) < started_count && leader_state[a] == ABSENT && durable_state[a] == ABSENT ->
        SEND(a, ABORT)
    :: action == ON_HOLD && WAS_SENT(a, HOLD) && remote_state[a] == ABSENT -> remote_state[a] = HOLDING; SEND(a, HELD)
    :: action == DECLINE && WAS_SENT(a, HOLD) && remote_state[a] == ABSENT -> remote_state[a] = DECLINED
    :: action == ON_OUTCOME && WAS_SENT(a, COMMIT) ->
        assert(remote_state[a] == HOLDING || remote_state[a] == CHARGED);
        remote_state[a] = CHARGED
    :: action == ON_OUTCOME && WAS_SENT(a, ABORT) && remote_state[a] == HOLDING -> remote_state[a] = ABSENT
    :: else
    fi
}

/* After a fair run without faults, every member is charged once on both sides, or none is, and no hold remains. */
inline check_progress() {
    for (action : 0 .. LAST_FAIR_ACTION) {
        for (a : 0 .. ATTEMPT_COUNT - 1) {
            run_action()
        }
    }
    for (i : 0 .. MEMBER_COUNT - 1) {
        assert(CHARGE_COUNT(durable_state, i) == (durable_phase == COMMITTING))
    }
    for (i : 0 .. ATTEMPT_COUNT - 1) {
        assert(durable_state[i] != HOLDING && remote_state[i] != HOLDING);
        assert((remote_state[i] == CHARGED) == (durable_state[i] == CHARGED))
    }
}

active proctype federation() {
    do
    :: atomic {
        select (action : 0 .. 12);
        select (a : 0 .. 3);
        d_step {
            run_action();
            action = 0; a = 0; i = 0
        }
    }
    :: break
    od;
    atomic { check_progress() }
}
