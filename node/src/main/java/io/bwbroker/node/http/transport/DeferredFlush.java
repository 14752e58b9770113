package io.bwbroker.node.http.transport;

import io.netty.channel.Channel;

/** Flushes a channel once after the current batch of events, so that its writes share TLS records and a syscall. */
public final class DeferredFlush implements Runnable {
    private final Channel channel;
    private boolean scheduled;

    public DeferredFlush(Channel channel) {
        this.channel = channel;
    }

    public void schedule() {
        if (!scheduled) {
            scheduled = true;
            channel.eventLoop().execute(this);
        }
    }

    @Override
    public void run() {
        scheduled = false;
        channel.flush();
    }
}
