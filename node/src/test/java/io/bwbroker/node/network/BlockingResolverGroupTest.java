package io.bwbroker.node.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.resolver.AddressResolver;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BlockingResolverGroupTest {
    @Test
    void stalledNamesDelayNoOtherNameAndAreLookedUpOnce() throws Exception {
        int stalledNameCount = 10;
        CompletableFuture<Void> outageEnd = new CompletableFuture<>();
        AtomicInteger lookupCount = new AtomicInteger();
        List<Future<InetSocketAddress>> stalledLookups = new ArrayList<>();
        try (BlockingResolverGroup group = new BlockingResolverGroup(host -> {
            lookupCount.incrementAndGet();
            if (host.startsWith("stalled")) {
                outageEnd.join();
            }
            return new InetAddress[] {InetAddress.getLoopbackAddress()};
        })) {
            AddressResolver<InetSocketAddress> resolver = group.getResolver(GlobalEventExecutor.INSTANCE);
            for (int index = 0; index < 3 * stalledNameCount; index++) {
                stalledLookups.add(
                        resolver.resolve(InetSocketAddress.createUnresolved("stalled" + index % stalledNameCount, 1)));
            }

            InetSocketAddress address = resolver.resolve(InetSocketAddress.createUnresolved("healthy", 1))
                    .get(1, TimeUnit.MINUTES);

            assertThat(address.getAddress()).isEqualTo(InetAddress.getLoopbackAddress());
            assertThat(stalledLookups).noneMatch(Future::isDone);
        } finally {
            outageEnd.complete(null);
        }
        stalledLookups.forEach(Future::syncUninterruptibly);
        assertThat(lookupCount).hasValue(stalledNameCount + 1);
    }
}
