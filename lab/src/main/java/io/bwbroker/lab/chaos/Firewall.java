package io.bwbroker.lab.chaos;

import io.bwbroker.node.config.NodeConfig.Member;
import java.io.IOException;
import java.util.List;
import java.util.UUID;

/**
 * Drops packets between nodes with an nftables table of its own. Other clusters on the machine use the same loopback
 * addresses, so every rule also names a port on which one of the two nodes listens.
 */
final class Firewall {
    private final String table =
            "ip bwbroker_chaos_" + UUID.randomUUID().toString().replace("-", "");
    private boolean tableExists;

    /** Drops what any of {@code senders} sends to any of {@code receivers}, whichever side opened the connection. */
    synchronized void blockTraffic(List<Member> senders, List<Member> receivers) throws IOException {
        createTable();
        StringBuilder script = new StringBuilder();
        for (Member sender : senders) {
            for (Member receiver : receivers) {
                if (!sender.host().startsWith("127.") || sender.host().equals(receiver.host())) {
                    throw ScenarioException.createSkip("needs a loopback address of its own for each node");
                }
                String rule = "add rule " + table + " input ip saddr " + sender.host() + " ip daddr " + receiver.host();
                script.append(rule + " tcp dport " + formatPorts(receiver) + " drop\n");
                script.append(rule + " tcp sport " + formatPorts(sender) + " drop\n");
            }
        }
        runScript(script.toString());
    }

    private void createTable() {
        if (!tableExists) {
            try {
                runScript("table " + table + " { chain input { type filter hook input priority 0; }; }\n");
            } catch (IOException failure) {
                throw ScenarioException.createSkip("needs root and nft (package nftables): " + failure.getMessage());
            }
            tableExists = true;
        }
    }

    synchronized void removeRules() throws IOException {
        if (tableExists) {
            runScript("delete table " + table + "\n");
            tableExists = false;
        }
    }

    private static String formatPorts(Member member) {
        return "{ " + member.apiPort() + ", " + member.peerPort() + " }";
    }

    private static void runScript(String script) throws IOException {
        SystemTools.runTool(script, "nft", "-f", "-");
    }
}
