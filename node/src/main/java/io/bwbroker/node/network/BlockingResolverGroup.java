package io.bwbroker.node.network;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/**
 * Runs the JDK's blocking DNS lookups, at most one per name at a time. Each has a thread of its own, so a name server
 * that does not answer delays no other name and no other work. IP literals need no lookup. Of several addresses it selects
 * the one whose last failed connection is the oldest, so repeated attempts try them all and stay with one that works.
 */
final class BlockingResolverGroup extends AddressResolverGroup<InetSocketAddress> {
    interface Lookup {
        InetAddress[] findAddresses(String host) throws UnknownHostException;
    }

    private static final Executor LOOKUP_THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("dns-", 1).factory());

    private final Lookup nameService;
    private final Map<String, CompletableFuture<List<InetAddress>>> lastLookups = new ConcurrentHashMap<>();

    /** By name, the addresses that have failed, the latest failure last. */
    @GuardedBy("this")
    private final SetMultimap<String, InetAddress> failedAddresses = LinkedHashMultimap.create();

    BlockingResolverGroup(Lookup nameService) {
        this.nameService = nameService;
    }

    @Override
    protected AddressResolver<InetSocketAddress> newResolver(EventExecutor eventLoop) {
        return new InetNameResolver(eventLoop) {
            @Override
            protected void doResolve(String host, Promise<InetAddress> promise) {
                resolveHost(host, addresses -> selectAddress(host, addresses), promise);
            }

            @Override
            protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
                resolveHost(host, addresses -> addresses, promise);
            }
        }.asAddressResolver();
    }

    /** Records a failed connection to {@code address}, which this group has resolved. */
    synchronized void recordFailure(InetSocketAddress address) {
        failedAddresses.remove(address.getHostString(), address.getAddress());
        failedAddresses.put(address.getHostString(), address.getAddress());
    }

    private synchronized InetAddress selectAddress(String host, List<InetAddress> addresses) {
        Set<InetAddress> failed = failedAddresses.get(host);
        failed.retainAll(addresses);
        return addresses.stream()
                .filter(address -> !failed.contains(address))
                .findFirst()
                .orElseGet(() -> failed.iterator().next());
    }

    private <T> void resolveHost(String host, Function<List<InetAddress>, T> selector, Promise<T> promise) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null) {
            promise.setSuccess(selector.apply(List.of(literal)));
            return;
        }
        lastLookups
                .compute(
                        host,
                        (_, lookup) -> lookup != null && !lookup.isDone()
                                ? lookup
                                : CompletableFuture.supplyAsync(() -> lookUpHost(host), LOOKUP_THREADS))
                .whenComplete((addresses, failure) -> {
                    if (failure == null) {
                        promise.trySuccess(selector.apply(addresses));
                    } else {
                        promise.tryFailure(failure.getCause());
                    }
                });
    }

    private List<InetAddress> lookUpHost(String host) {
        try {
            return List.of(nameService.findAddresses(host));
        } catch (UnknownHostException e) {
            throw new CompletionException(e);
        }
    }
}
