/*
 * A domain with four neighbours answers one call that has a deposit, changes its witnesses twice, and commits once with neighbour 3, which
 * may have been absent. One witness may lose what it has stored. In every state the domain may return to any earlier position of its log
 * and hear any subset of its neighbours. Sets of neighbours are bit masks. The model has no answer without a quorum, which promises nothing.
 * Each WITHOUT_ macro removes one rule.
 */

#define NEIGHBOUR_COUNT 4
#define ALL_NEIGHBOURS 15
#define BORDER 8
#define MAX_POSITION 5

#define BIT(neighbour_index) (1 << (neighbour_index))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))

#ifdef WITHOUT_WRITE_QUORUM
#define HAS_WRITE_QUORUM(set, stored) (((set) & (stored)) != 0)
#else
#define HAS_WRITE_QUORUM(set, stored) (2 * COUNT((set) & (stored)) >= COUNT(set))
#endif

#ifdef WITHOUT_READ_QUORUM
#define HAS_READ_QUORUM(set, heard) (2 * COUNT((set) & (heard)) >= COUNT(set))
#else
#define HAS_READ_QUORUM(set, heard) ((set) == 0 || 2 * COUNT((set) & (heard)) > COUNT(set))
#endif

#ifdef WITHOUT_JOINT_READ
#define HAS_READ_QUORUMS(p, heard) HAS_READ_QUORUM(members[p], heard)
#else
#define HAS_READ_QUORUMS(p, heard) (HAS_READ_QUORUM(members[p], heard) && HAS_READ_QUORUM(next_members[p], heard))
#endif

#define HAS_WRITE_QUORUMS(stored) \
    (HAS_WRITE_QUORUM(members[position], stored) && (next_members[position] == 0 || HAS_WRITE_QUORUM(next_members[position], stored)))

/* The neighbours that have stored the position p or a later one. */
#define STORED(p) ((known[0] >= (p)) | (known[1] >= (p)) << 1 | (known[2] >= (p)) << 2 | (known[3] >= (p)) << 3)

#ifdef WITHOUT_OLD_QUORUM
#define OLD_SET_HAS_CHANGE true
#else
#define OLD_SET_HAS_CHANGE HAS_WRITE_QUORUM(members[position], STORED(change_position))
#endif

#define NEXT_SET_HAS_POSITION HAS_WRITE_QUORUM(next_members[position], STORED(change_position))

#ifdef WITHOUT_DEPOSIT_CATCH_UP
#define NEXT_SET_HAS_DEPOSIT true
#else
#define NEXT_SET_HAS_DEPOSIT (!is_answered || HAS_WRITE_QUORUM(next_members[position], deposit_holders))
#endif

#ifdef WITHOUT_RETURN_BARRIER
#define WITNESSES_HAVE_RETURN true
#else
#define WITNESSES_HAVE_RETURN HAS_WRITE_QUORUMS(STORED(return_position))
#endif

/* The failure of a witness and the absence shorten the log, which keeps the search small. */
#define MAY_APPEND(count) (position + (count) + 2 * has_witness_failed + (border_state != PRESENT) <= MAX_POSITION)

#define PRESENT 0
#define ABSENT 1
#define RETURNING 2
#define RETURNED 3

/* The state at each position of the log. */
byte members[MAX_POSITION + 1];
byte next_members[MAX_POSITION + 1];
bool is_absent[MAX_POSITION + 1];
byte position;

/* The latest position that each neighbour has stored. */
byte known[NEIGHBOUR_COUNT];
/* The neighbours that have the deposit, and the one that has lost data and not caught up since. */
byte deposit_holders;
byte uncertain;
bool has_witness_failed;

/* The positions of the records. 0 means that there is none yet. */
byte deposit_position;
byte change_position;
byte return_position;
byte commit_position;
bool is_answered;
byte border_state;

hidden byte snapshot_position, heard, counted, latest, neighbour_index;

inline append_record() {
    position++;
    members[position] = members[position - 1];
    next_members[position] = next_members[position - 1];
    is_absent[position] = is_absent[position - 1]
}

inline begin_change(set) {
    d_step {
        MAY_APPEND(1) && members[position] != set && next_members[position] != set;
        append_record();
        next_members[position] = set;
        change_position = position
    }
}

/* A position may overtake the deposits of a witness that is catching up. */
inline store_at(neighbour) {
    if
    :: d_step { ((members[position] | next_members[position]) & BIT(neighbour)) != 0; known[neighbour] = position }
    :: d_step {
            ((members[position] | next_members[position]) & BIT(neighbour)) != 0;
            known[neighbour] = (uncertain & BIT(neighbour) -> position : known[neighbour]);
            deposit_holders = deposit_holders | (deposit_position > 0 -> BIT(neighbour) : 0);
            uncertain = uncertain & ~BIT(neighbour)
        }
    :: d_step {
            MAY_APPEND(2) && !has_witness_failed && neighbour == 0;
            has_witness_failed = true;
            known[neighbour] = 0;
            deposit_holders = deposit_holders & ~BIT(neighbour);
            uncertain = BIT(neighbour)
        }
    fi
}

inline check_loss() {
    latest = snapshot_position;
    for (neighbour_index : 0 .. NEIGHBOUR_COUNT - 1) {
        latest = ((heard & BIT(neighbour_index)) != 0 && known[neighbour_index] > latest -> known[neighbour_index] : latest)
    }
#ifdef WITHOUT_INTACT_WITNESSES
    counted = heard;
#else
    counted = heard & ~uncertain;
#endif

    /* A forced resume has the deposit of every answer. */
#ifdef WITHOUT_SET_IN_POSITION
    assert(!HAS_READ_QUORUMS(snapshot_position, counted) || !is_answered || deposit_position <= snapshot_position || (heard & deposit_holders) != 0);
#else
    assert(!HAS_READ_QUORUMS(latest, counted) || !is_answered || deposit_position <= snapshot_position || (heard & deposit_holders) != 0);
#endif

    /* A restart that no evidence contradicts has lost no commit. */
    if
    :: latest == snapshot_position && (heard & BORDER) == 0 && is_absent[snapshot_position] ->
#ifdef WITHOUT_QUORUM_BEFORE_SKIP
        assert(commit_position <= snapshot_position)
#else
        assert(!HAS_READ_QUORUMS(snapshot_position, counted) || commit_position <= snapshot_position)
#endif
    :: else
    fi
}

active proctype domain() {
    members[0] = 7;
end:
    do
    :: store_at(0)
    :: store_at(1)
    :: store_at(2)
    :: store_at(3)

    :: d_step { MAY_APPEND(1) && deposit_position == 0 && border_state == PRESENT; append_record(); deposit_position = position }
    :: d_step { deposit_position > 0 && HAS_WRITE_QUORUMS(deposit_holders); is_answered = true }

    /* Replaces one witness, drops one, or replaces all. */
    :: begin_change(11)
    :: begin_change(3)
    :: begin_change(8)
    :: d_step {
            MAY_APPEND(1) && next_members[position] != 0 && OLD_SET_HAS_CHANGE && NEXT_SET_HAS_POSITION && NEXT_SET_HAS_DEPOSIT;
            append_record();
            members[position] = next_members[position];
            next_members[position] = 0
        }

    :: d_step {
            MAY_APPEND(1) && border_state == PRESENT && deposit_position == 0;
            append_record();
            is_absent[position] = true;
            border_state = ABSENT
        }
    :: d_step {
            MAY_APPEND(1) && border_state == ABSENT;
            append_record();
            is_absent[position] = false;
            return_position = position;
            border_state = RETURNING
        }
    :: d_step {
            border_state == RETURNING && WITNESSES_HAVE_RETURN;
            border_state = RETURNED;
            commit_position = position + 1
        }

    :: d_step {
            for (snapshot_position : 0 .. position) {
                for (heard : 0 .. ALL_NEIGHBOURS) {
                    check_loss()
                }
            }
            skip
        }
    od
}
