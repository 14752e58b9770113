package io.bwbroker.node.network;

import com.google.common.net.InetAddresses;
import io.bwbroker.node.config.NodeConfig;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The addresses on which a node listens, and from which it connects. {@code addresses} is not empty. */
public record LocalAddresses(List<InetAddress> addresses) {
    /** Blocks for DNS lookups, so it is called only at start-up. */
    public static LocalAddresses resolve(NodeConfig config) {
        return resolve(config, InetAddress::getAllByName);
    }

    static LocalAddresses resolve(NodeConfig config, BlockingResolverGroup.Lookup nameService) {
        String host = config.getListenHost();
        List<InetAddress> resolved;
        try {
            resolved = List.of(nameService.findAddresses(host));
        } catch (UnknownHostException e) {
            throw new UncheckedIOException("cannot resolve this node's host=" + host + ": " + e.getMessage(), e);
        }
        if (config.bindHost() == null && isLoopbackAlias(config, resolved, nameService)) {
            return new LocalAddresses(List.of(new InetSocketAddress(0).getAddress()));
        }
        List<InetAddress> assigned =
                resolved.stream().distinct().filter(LocalAddresses::isAssigned).toList();
        // Without an assigned address, the bind reports the error.
        return new LocalAddresses(assigned.isEmpty() ? resolved : assigned);
    }

    /** Listens on {@code port} of every address. Closing the channel of the result closes all listeners. */
    public ChannelFuture bindAll(ServerBootstrap bootstrap, int port) {
        ChannelFuture first = bootstrap.bind(addresses.getFirst(), port);
        if (addresses.size() == 1) {
            return first;
        }
        ChannelFuture others = new LocalAddresses(addresses.subList(1, addresses.size())).bindAll(bootstrap, port);
        first.channel().closeFuture().addListener(_ -> others.channel().close());
        ChannelPromise result = first.channel().newPromise();
        first.addListener(_ -> others.addListener(_ -> {
            if (first.isSuccess() && others.isSuccess()) {
                result.setSuccess();
            } else {
                result.setFailure(first.isSuccess() ? others.cause() : first.cause());
            }
        }));
        return result;
    }

    /** Returns the source address of a connection to {@code remote}, or null if none can reach it and the kernel must choose. */
    @Nullable
    InetAddress findSource(InetAddress remote) {
        return addresses.stream()
                .filter(local -> local.getClass() == remote.getClass()
                        && !local.isAnyLocalAddress()
                        && (!local.isLoopbackAddress() || remote.isLoopbackAddress()))
                .findFirst()
                .orElse(null);
    }

    /**
     * Returns whether the node's DNS name is on loopback only for this machine, as with the line {@code 127.0.1.1 NAME} in Debian's
     * {@code /etc/hosts}. It is not if the other members are on loopback too, since the whole domain then runs on one machine.
     */
    private static boolean isLoopbackAlias(
            NodeConfig config, List<InetAddress> resolved, BlockingResolverGroup.Lookup nameService) {
        String host = config.getListenHost();
        return !InetAddresses.isInetAddress(host)
                && !("." + host.toLowerCase(Locale.ROOT)).endsWith(".localhost")
                && resolved.stream().allMatch(InetAddress::isLoopbackAddress)
                && (config.members().size() == 1
                        || !config.members().stream().allMatch(member -> isLoopback(member.host(), nameService)));
    }

    private static boolean isLoopback(String host, BlockingResolverGroup.Lookup nameService) {
        try {
            return Stream.of(nameService.findAddresses(host)).allMatch(InetAddress::isLoopbackAddress);
        } catch (UnknownHostException _) {
            return false;
        }
    }

    private static boolean isAssigned(InetAddress address) {
        try (ServerSocket _ = new ServerSocket(0, 1, address)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
