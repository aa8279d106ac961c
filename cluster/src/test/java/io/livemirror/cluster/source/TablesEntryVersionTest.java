package io.livemirror.cluster.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.cluster.source.entry.SourceEntry;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TablesEntryVersionTest {
    @ParameterizedTest
    @CsvSource({"false, 2", "true, 3"})
    void raisesTheVersionOnlyForKeysComparedByValue(boolean hasValueKeys, byte expectedVersion) {
        SourceEntry entry = new SourceEntry.Tables(9, Map.of(4, 2), List.of(3), hasValueKeys);

        byte[] header = SourceEntryCodec.encode(entry);

        assertThat(header[0]).isEqualTo(expectedVersion);
        assertThat(SourceEntryCodec.decode(header)).isEqualTo(entry);
        header[0] = Byte.MAX_VALUE;
        assertThatThrownBy(() -> SourceEntryCodec.decode(header)).hasMessageContaining("formatVersion=127");
    }
}
