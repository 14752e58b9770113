package io.bwbroker.raft.replica;

import java.util.Arrays;
import java.util.List;

/**
 * The operator's order of leaders, and how long each member must be healthy before it gets the role. Every member sees every change
 * of leader, so the period of one that keeps losing the role grows whoever leads. See journal/decisions/preferred-leaders.md.
 */
final class LeaderPreference {
    private static final long MIN_PERIOD_MS = 1000;

    /** A member that has led for this long starts again from {@link #MIN_PERIOD_MS}. */
    private static final long MAX_PERIOD_MS = 64_000;

    private static final class Member {
        long requiredPeriodMs = MIN_PERIOD_MS;
        /** Since when every report has been healthy, or 0. */
        long healthySinceMs;

        long lastReportMs;
        /** Whether it has lost the role and stayed connected, as after a handover for packet loss. */
        boolean isLossSuspected;

        boolean hasPendingTransfer;
    }

    private final int localIndex;
    private final ReplicaClock clock;
    private final MemberLinks links;
    private final Member[] members;
    private List<Integer> preferredIndexes = List.of();
    private int leaderIndex = -1;
    private long leaderSinceMs;

    LeaderPreference(ReplicaEnvironment environment, ReplicaClock clock, MemberLinks links) {
        localIndex = environment.localIndex();
        this.clock = clock;
        this.links = links;
        members = new Member[Membership.MAX_MEMBER_COUNT];
        Arrays.setAll(members, _ -> new Member());
    }

    void setPreferredIndexes(List<Integer> indexes) {
        if (!indexes.equals(preferredIndexes)) {
            preferredIndexes = List.copyOf(indexes);
            Arrays.setAll(members, _ -> new Member());
        }
    }

    void forgetMember(int memberIndex) {
        members[memberIndex] = new Member();
    }

    /** Is called once for each term that has a leader. */
    void recordLeader(int newLeaderIndex) {
        for (Member member : members) {
            member.healthySinceMs = 0;
        }
        if (leaderIndex >= 0 && getRank(leaderIndex) < getRank(newLeaderIndex)) {
            Member previous = members[leaderIndex];
            if (clock.getElapsedMs() - leaderSinceMs >= MAX_PERIOD_MS) {
                previous.requiredPeriodMs = MIN_PERIOD_MS;
            }
            extendPeriod(previous);
            previous.isLossSuspected = links.isConnected(leaderIndex);
        }
        members[newLeaderIndex].hasPendingTransfer = false;
        leaderIndex = newLeaderIndex;
        leaderSinceMs = clock.getElapsedMs();
    }

    /** Records the start of a transfer. If it succeeds, {@link #recordLeader} follows. */
    void recordTransfer(int memberIndex) {
        Member member = members[memberIndex];
        member.healthySinceMs = 0;
        // Each failed transfer stops the leader's entries for a while.
        if (member.hasPendingTransfer) {
            extendPeriod(member);
        }
        member.hasPendingTransfer = true;
    }

    private static void extendPeriod(Member member) {
        member.requiredPeriodMs = Math.min(2 * member.requiredPeriodMs, MAX_PERIOD_MS);
    }

    void handleDisconnect(int memberIndex) {
        members[memberIndex].healthySinceMs = 0;
        members[memberIndex].isLossSuspected = false;
    }

    /** Returns whether the member precedes this one. */
    boolean isPreferred(int memberIndex) {
        return getRank(memberIndex) < getRank(localIndex);
    }

    boolean isLossSuspected(int memberIndex) {
        return isPreferred(memberIndex) && members[memberIndex].isLossSuspected;
    }

    /** Returns whether the member, which must be preferred, is to get the role now. */
    boolean recordHealth(int memberIndex, boolean healthy) {
        Member member = members[memberIndex];
        long nowMs = clock.getElapsedMs();
        if (!healthy || !isHealthy(memberIndex)) {
            member.healthySinceMs = healthy ? nowMs : 0;
        }
        member.lastReportMs = nowMs;
        // Waiting for an earlier member that is healthy too saves an election.
        return healthy
                && nowMs - member.healthySinceMs >= member.requiredPeriodMs
                && preferredIndexes.subList(0, getRank(memberIndex)).stream().noneMatch(this::isHealthy);
    }

    private boolean isHealthy(int memberIndex) {
        Member member = members[memberIndex];
        return member.healthySinceMs != 0
                && clock.getElapsedMs() - member.lastReportMs < HealthMonitor.MESSAGE_LIFETIME_MS / 2;
    }

    private int getRank(int memberIndex) {
        int rank = preferredIndexes.indexOf(memberIndex);
        return rank < 0 ? Integer.MAX_VALUE : rank;
    }
}
