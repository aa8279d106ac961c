package io.livemirror.protocol.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LoadedSequencesTest {
    @Test
    void onlyOverlappingSequencesConflict() {
        LoadedSequences loaded = LoadedSequences.NONE.appendRange(2, 4).appendRange(7, 7);

        assertThat(LongStream.rangeClosed(1, 8).filter(sequence -> loaded.findConflict(sequence, sequence) != null))
                .containsExactly(2L, 3L, 4L, 7L);
        assertThat(loaded.findConflict(5, 9)).hasMessageStartingWith("sequence 7 ");
        // The empty range of a heartbeat after sequence 2.
        assertThat(loaded.findConflict(3, 2)).isNull();
    }

    @Test
    void rangeLimitKeepsEveryLoadedSequence() {
        LoadedSequences loaded = LoadedSequences.NONE;
        for (long index = 1; index <= LoadedSequences.MAX_RANGE_COUNT + 2; index++) {
            loaded = loaded.appendRange(2 * index, 2 * index);
        }

        assertThat(loaded.ranges())
                .hasSize(LoadedSequences.MAX_RANGE_COUNT)
                .startsWith(new LoadedSequences.Range(2, 6), new LoadedSequences.Range(8, 8));
    }
}
