package io.bwbroker.simulation.replication;

import io.bwbroker.raft.replica.RollbackEvidence;

/** What a member's machine knows about its disk, apart from the disk's content. */
final class SimulatedRollbackEvidence implements RollbackEvidence {
    private boolean copied;
    private Content content;

    void markCopied() {
        copied = true;
    }

    /** The content is never synced. */
    void dropContent() {
        content = null;
    }

    @Override
    public String getCopyEvidence() {
        return copied ? "the files were copied" : null;
    }

    @Override
    public void renew() {
        copied = false;
    }

    @Override
    public Content readContent() {
        return content;
    }

    @Override
    public void writeContent(Content newContent) {
        content = newContent;
    }
}
