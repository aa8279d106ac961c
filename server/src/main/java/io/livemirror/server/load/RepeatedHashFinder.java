package io.livemirror.server.load;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;
import org.agrona.collections.LongHashSet;

/** Finds the hashes that were added twice. They are partitioned into temporary files, so a billion need about 100 MB of memory. */
final class RepeatedHashFinder implements Closeable {
    private static final int PARTITION_BITS = 8;

    private final Path directory = Files.createTempDirectory("livemirror-load");
    private final List<DataOutputStream> partitions = new ArrayList<>();

    RepeatedHashFinder() throws IOException {
        for (int index = 0; index < 1 << PARTITION_BITS; index++) {
            partitions.add(new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(getFile(index)))));
        }
    }

    void addHash(long hash) throws IOException {
        partitions.get((int) (hash >>> (Long.SIZE - PARTITION_BITS))).writeLong(hash);
    }

    LongHashSet findRepeatedHashes() throws IOException {
        LongHashSet repeatedHashes = new LongHashSet();
        LongHashSet seenHashes = new LongHashSet();
        for (int index = 0; index < partitions.size(); index++) {
            partitions.get(index).close();
            LongBuffer hashes =
                    ByteBuffer.wrap(Files.readAllBytes(getFile(index))).asLongBuffer();
            seenHashes.clear();
            while (hashes.hasRemaining()) {
                long hash = hashes.get();
                if (!seenHashes.add(hash)) {
                    repeatedHashes.add(hash);
                }
            }
        }
        return repeatedHashes;
    }

    @Override
    public void close() {
        CloseHelper.quietCloseAll(partitions);
        IoUtil.delete(directory.toFile(), true);
    }

    private Path getFile(int partitionIndex) {
        return directory.resolve(Integer.toString(partitionIndex));
    }
}
