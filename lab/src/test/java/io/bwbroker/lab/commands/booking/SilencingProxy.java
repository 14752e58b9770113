package io.bwbroker.lab.commands.booking;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Forwards TCP connections to a node, and can discard their bytes without closing them, as a firewall does that has lost its state. */
final class SilencingProxy implements AutoCloseable {
    private final URI target;
    private final ServerSocket listener;
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final Set<Socket> silencedSockets = ConcurrentHashMap.newKeySet();

    SilencingProxy(URI target) throws IOException {
        this.target = target;
        this.listener = new ServerSocket(0, 0, InetAddress.ofLiteral(target.getHost()));
        Thread.startVirtualThread(this::acceptConnections);
    }

    URI getUrl() {
        return URI.create("https://" + target.getHost() + ":" + listener.getLocalPort());
    }

    void silenceOpenConnections() {
        silencedSockets.addAll(sockets);
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = listener.accept();
                Socket server = new Socket(InetAddress.ofLiteral(target.getHost()), target.getPort());
                sockets.addAll(Set.of(client, server));
                Thread.startVirtualThread(() -> copyBytes(client, server));
                Thread.startVirtualThread(() -> copyBytes(server, client));
            }
        } catch (IOException _) {
            // The proxy is closed.
        }
    }

    private void copyBytes(Socket source, Socket destination) {
        byte[] buffer = new byte[16_384];
        try {
            for (int count; (count = source.getInputStream().read(buffer)) >= 0; ) {
                if (!silencedSockets.contains(source)) {
                    destination.getOutputStream().write(buffer, 0, count);
                }
            }
        } catch (IOException _) {
            // One side has closed its connection.
        }
    }
}
