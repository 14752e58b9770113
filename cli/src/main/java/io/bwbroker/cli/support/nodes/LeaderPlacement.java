package io.bwbroker.cli.support.nodes;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.node.config.NodeConfig.Member;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Selects the preferred leader of each domain of a new cluster. A leader needs several times the CPU of a follower, so the hosts
 * get equal shares.
 *
 * @param hosts the machines that get leaders; empty means all
 * @param nodeNumber selects the node with this number instead, counted from 1
 */
public record LeaderPlacement(List<String> hosts, @Nullable Integer nodeNumber) {
    public static final LeaderPlacement DEFAULT = new LeaderPlacement(List.of(), null);

    public LeaderPlacement {
        if (nodeNumber != null && nodeNumber < 1) {
            throw new CommandException("--leader-node must be at least 1, but is " + nodeNumber);
        }
        if (nodeNumber != null && !hosts.isEmpty()) {
            throw new CommandException("--leader-node and --leader-hosts cannot be combined");
        }
    }

    /** Returns a node ID for each domain ID. */
    Map<String, String> selectLeaders(Map<String, List<Member>> membersByDomain) {
        for (String host : hosts) {
            if (membersByDomain.values().stream()
                    .flatMap(List::stream)
                    .noneMatch(member -> member.host().equals(host))) {
                throw new CommandException("--leader-hosts names " + host + ", which has no node");
            }
        }
        Map<String, List<Member>> candidatesByDomain = new LinkedHashMap<>();
        membersByDomain.forEach(
                (domainId, members) -> candidatesByDomain.put(domainId, listCandidates(domainId, members)));
        Multiset<String> leaderHosts = HashMultiset.create();
        Map<String, String> leadersByDomain = new HashMap<>();
        // The domains with the most choice come last, and even out the others.
        candidatesByDomain.entrySet().stream()
                .sorted(Comparator.comparingInt(entry -> entry.getValue().size()))
                .forEachOrdered(entry -> {
                    Member leader = Collections.min(
                            entry.getValue(), Comparator.comparingInt(member -> leaderHosts.count(member.host())));
                    leaderHosts.add(leader.host());
                    leadersByDomain.put(entry.getKey(), leader.id());
                });
        return leadersByDomain;
    }

    private List<Member> listCandidates(String domainId, List<Member> members) {
        if (nodeNumber != null) {
            return List.of(members.get(Math.min(nodeNumber, members.size()) - 1));
        }
        List<Member> candidates = members.stream()
                .filter(member -> hosts.isEmpty() || members.size() == 1 || hosts.contains(member.host()))
                .toList();
        if (candidates.isEmpty()) {
            throw new CommandException("domain " + domainId + " has no node on --leader-hosts, only on "
                    + members.stream().map(Member::host).toList() + "; alternate between the sites in --hosts");
        }
        return candidates;
    }
}
