package io.livemirror.protocol.ingest;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;

/** Creates the files that hold the start of a transaction that is larger than a sender's memory. */
public final class TemporaryFiles {
    private TemporaryFiles() {}

    /** Returns an empty file that is deleted when it is closed. */
    public static FileChannel openTransactionFile() throws IOException {
        return FileChannel.open(
                Files.createTempFile("livemirror-transaction", ".tmp"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }
}
