package io.livemirror.workload.history;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.livemirror.workload.model.Workload;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The record of a run. The changes that were sent are not stored, because the workload and start time determine them.
 *
 * @param anomalyCount the sum of {@code system.sources.anomaly_count} at the end
 */
public record History(
        int formatVersion,
        Workload workload,
        long startMicros,
        long endMicros,
        List<Observation> observations,
        List<Acknowledgement> acknowledgements,
        List<FaultWindow> faults,
        long anomalyCount) {
    public static final int FORMAT_VERSION = 4;

    /** Reads a file of gzip-compressed JSON. */
    public static History readFile(Path file) throws IOException {
        try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
            History history = new ObjectMapper().readValue(input, History.class);
            if (history.formatVersion() < 1 || history.formatVersion() > FORMAT_VERSION) {
                throw new IOException("%s has formatVersion=%d, expected 1 to %d"
                        .formatted(file, history.formatVersion(), FORMAT_VERSION));
            }
            return history;
        }
    }

    public void writeFile(Path file) throws IOException {
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
            new ObjectMapper().writeValue(output, this);
        }
    }
}
