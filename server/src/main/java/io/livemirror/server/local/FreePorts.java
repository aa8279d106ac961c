package io.livemirror.server.local;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds unused loopback ports for temporary clusters. */
public final class FreePorts {
    /** The candidates lie below Linux's ephemeral range, so outgoing connections cannot take them later. */
    private static final int FIRST_PORT = 12_000;

    private static final int RANGE_COUNT = 200;

    private FreePorts() {}

    /** Returns the first port of a free range of {@link LocalClusterOptions#PORT_RANGE_SIZE} ports. */
    public static int findBasePort() throws IOException {
        for (int attempt = 0; attempt < RANGE_COUNT; attempt++) {
            int basePort = FIRST_PORT
                    + LocalClusterOptions.PORT_RANGE_SIZE
                            * ThreadLocalRandom.current().nextInt(RANGE_COUNT);
            if (isRangeFree(basePort)) {
                return basePort;
            }
        }
        throw new IOException("no range of %d free ports was found".formatted(LocalClusterOptions.PORT_RANGE_SIZE));
    }

    public static boolean isRangeFree(int basePort) {
        return IntStream.range(basePort, basePort + LocalClusterOptions.PORT_RANGE_SIZE)
                .allMatch(FreePorts::isFree);
    }

    static boolean isFree(int port) {
        try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
