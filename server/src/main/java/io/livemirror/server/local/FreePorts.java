package io.livemirror.server.local;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Reserves unused loopback ports for temporary clusters. A reservation is a UDP socket on the range's first port, which
 * leaves the TCP ports free, excludes other processes even while a node restarts, and ends when it is released or this
 * process exits.
 */
public final class FreePorts {
    /** The candidates lie below Linux's ephemeral range, so outgoing connections cannot take them later. */
    private static final int FIRST_PORT = 12_000;

    private static final int RANGE_COUNT = 200;

    private static final Map<Integer, DatagramSocket> RESERVATIONS = new ConcurrentHashMap<>();

    private FreePorts() {}

    /** Reserves a free range of {@link LocalClusterOptions#PORT_RANGE_SIZE} ports, and returns its first port. */
    public static int findBasePort() throws IOException {
        int firstIndex = ThreadLocalRandom.current().nextInt(RANGE_COUNT);
        for (int index = firstIndex; index < firstIndex + RANGE_COUNT; index++) {
            int basePort = FIRST_PORT + LocalClusterOptions.PORT_RANGE_SIZE * (index % RANGE_COUNT);
            if (reserveRange(basePort)) {
                return basePort;
            }
        }
        throw new IOException("no range of %d free ports was found".formatted(LocalClusterOptions.PORT_RANGE_SIZE));
    }

    /** Reserves the range that starts at {@code basePort}. Returns false if it is reserved already or has a port in use. */
    public static boolean reserveRange(int basePort) {
        DatagramSocket reservation;
        try {
            reservation = new DatagramSocket(basePort, InetAddress.getLoopbackAddress());
        } catch (SocketException e) {
            return false;
        }
        if (IntStream.range(basePort, basePort + LocalClusterOptions.PORT_RANGE_SIZE)
                .allMatch(FreePorts::isFree)) {
            RESERVATIONS.put(basePort, reservation);
            return true;
        }
        reservation.close();
        return false;
    }

    /** Ends this process's reservation of the range that starts at {@code basePort}, if it has one. */
    public static void releaseRange(int basePort) {
        DatagramSocket reservation = RESERVATIONS.remove(basePort);
        if (reservation != null) {
            reservation.close();
        }
    }

    static boolean isFree(int port) {
        try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
