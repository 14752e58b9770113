package io.bwbroker.cli.support.nodes;

import java.nio.file.Path;

/** The layout of one domain's files. A node's directory is self-contained, so it can be copied to its machine. */
public record DomainDirectory(Path path) {
    static final String CA_FILE_NAME = "ca.pem";

    public Path getCaFile() {
        return path.resolve(CA_FILE_NAME);
    }

    public Path getCaKeyFile() {
        return path.resolve("ca.key");
    }

    /** Has the cross-certificates from the CA back to its predecessors, the latest first. A domain's first CA has none. */
    public Path getCrossCertificateFile() {
        return path.resolve("ca-cross.pem");
    }

    public Path getNodeDirectory(String nodeId) {
        return path.resolve("nodes").resolve(nodeId);
    }

    /** Has the former directory of a node that has been removed. */
    public Path getRemovedNodeDirectory(String nodeId) {
        return path.resolve("removed-nodes").resolve(nodeId);
    }

    public Path getConfigFile(String nodeId) {
        return getNodeDirectory(nodeId).resolve("node.json");
    }

    public Path getLogFile(String nodeId) {
        return getNodeDirectory(nodeId).resolve("node.log");
    }

    /** Exists until the first start of a node whose data directory is outside its node directory. */
    public Path getFirstStartMarker(String nodeId) {
        return getNodeDirectory(nodeId).resolve("first-start");
    }

    /** Has the hash of each operator token that a rotation has replaced, one a line, so that a restore revokes it again. */
    public Path getReplacedTokensFile() {
        return path.resolve("replaced-tokens");
    }

    /** Has the secret of each rotation, one a line and oldest first, because an earlier backup lacks it. */
    public Path getSecretsFile() {
        return path.resolve("secrets");
    }

    /** Has the former operator token until its rotation has revoked it. */
    public Path getUnrevokedTokenFile() {
        return path.resolve("unrevoked-token");
    }

    /** Has the Raft term that the last restore has chosen. */
    public Path getRestoreTermFile() {
        return path.resolve("restore-term");
    }
}
