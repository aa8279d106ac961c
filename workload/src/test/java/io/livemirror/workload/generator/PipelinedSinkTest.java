package io.livemirror.workload.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.workload.model.ChangeMix;
import io.livemirror.workload.model.Workload;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import org.junit.jupiter.api.Test;

class PipelinedSinkTest {
    private static final long EPOCH = 1_767_225_600_000_000L;
    private static final Workload WORKLOAD = new Workload(7, 1, 20_000, 100_000, ChangeMix.DEFAULT, EPOCH);

    @Test
    void targetHasTheWholeLogWhenAHeartbeatReturns() {
        StringWriter expected = new StringWriter();
        StringWriter actual = new StringWriter();

        generateLog(new JsonLinesSink(expected));
        generateLog(new PipelinedSink(new JsonLinesSink(actual)));

        assertThat(actual.toString()).isEqualTo(expected.toString());
    }

    @Test
    void errorOfTheTargetReachesTheCaller() throws IOException {
        Writer closedWriter = Writer.nullWriter();
        closedWriter.close();

        assertThatThrownBy(() -> generateLog(new PipelinedSink(new JsonLinesSink(closedWriter))))
                .isInstanceOf(UncheckedIOException.class);
    }

    private static void generateLog(ChangeSink sink) {
        SourceGenerator generator = new SourceGenerator(WORKLOAD, 0);
        generator.generateUntil(EPOCH, sink);
        generator.startChanges(EPOCH);
        for (long micros = EPOCH; micros < EPOCH + 50_000; micros += 10_000) {
            generator.generateUntil(micros, sink);
            sink.sendHeartbeat(micros);
        }
    }
}
