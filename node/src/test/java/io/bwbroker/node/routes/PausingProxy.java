package io.bwbroker.node.routes;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;

/** Forwards TCP connections to a port, and can delay the open ones as a backlog of unread requests does. */
final class PausingProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private final List<Semaphore> gates = new CopyOnWriteArrayList<>();

    PausingProxy(int targetPort) throws IOException {
        Thread.startVirtualThread(() -> acceptConnections(targetPort));
    }

    int getPort() {
        return listener.getLocalPort();
    }

    int getConnectionCount() {
        return gates.size();
    }

    /** Returns the action that resumes them. */
    Runnable pauseOpenConnections() {
        List<Semaphore> pausedGates = List.copyOf(gates);
        pausedGates.forEach(Semaphore::acquireUninterruptibly);
        return () -> pausedGates.forEach(Semaphore::release);
    }

    void refuseNewConnections() throws IOException {
        listener.close();
    }

    void closeFirstConnection() throws IOException {
        sockets.getFirst().close();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    private void acceptConnections(int targetPort) {
        try {
            while (true) {
                Socket client = listener.accept();
                Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
                sockets.addAll(List.of(client, server));
                Semaphore gate = new Semaphore(1);
                gates.add(gate);
                Thread.startVirtualThread(() -> copyBytes(client, server, gate));
                Thread.startVirtualThread(() -> copyBytes(server, client, new Semaphore(1)));
            }
        } catch (IOException _) {
            // The proxy is closed.
        }
    }

    private static void copyBytes(Socket source, Socket destination, Semaphore gate) {
        byte[] buffer = new byte[16_384];
        try {
            for (int count; (count = source.getInputStream().read(buffer)) >= 0; ) {
                gate.acquireUninterruptibly();
                gate.release();
                destination.getOutputStream().write(buffer, 0, count);
            }
        } catch (IOException _) {
            // One side has closed its connection.
        }
    }
}
