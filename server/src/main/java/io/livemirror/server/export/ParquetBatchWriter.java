package io.livemirror.server.export;

import com.github.luben.zstd.Zstd;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.conf.ParquetConfiguration;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/** Writes a Zstandard-compressed Parquet file, without Hadoop at run time. */
final class ParquetRowWriter implements RowFileWriter {
    private final ParquetWriter<@Nullable String[]> writer;

    ParquetRowWriter(Path file, List<Column> columns, Map<String, String> metadata) throws IOException {
        if (columns.stream().map(Column::name).distinct().count() < columns.size()) {
            throw new LivemirrorException(
                    SqlState.DUPLICATE_COLUMN, "a Parquet file needs distinct column names; rename them with AS");
        }
        RowSupport support = new RowSupport(
                columns.stream()
                        .map(column -> ParquetColumn.create(column.name(), column.type()))
                        .toList(),
                metadata);
        writer = new Builder(file, support)
                .withConf(new PlainParquetConfiguration())
                .withWriteMode(ParquetFileWriter.Mode.OVERWRITE)
                .withCompressionCodec(CompressionCodecName.ZSTD)
                .withCodecFactory(new ZstandardCodec())
                .build();
    }

    @Override
    public void writeRow(@Nullable String[] values) throws IOException {
        writer.write(values);
    }

    @Override
    public void close() throws IOException {
        writer.close();
    }

    @SuppressWarnings("deprecation") // The method that takes Hadoop's configuration is abstract.
    private static final class Builder extends ParquetWriter.Builder<@Nullable String[], Builder> {
        private final RowSupport support;

        Builder(Path file, RowSupport support) {
            super(new LocalOutputFile(file));
            this.support = support;
        }

        @Override
        protected Builder self() {
            return this;
        }

        @Override
        protected RowSupport getWriteSupport(Configuration configuration) {
            return support;
        }

        @Override
        protected RowSupport getWriteSupport(ParquetConfiguration configuration) {
            return support;
        }
    }

    @SuppressWarnings("deprecation") // The method that takes Hadoop's configuration is abstract.
    private static final class RowSupport extends WriteSupport<@Nullable String[]> {
        private final List<ParquetColumn> columns;
        private final WriteContext context;
        private @Nullable RecordConsumer consumer;

        RowSupport(List<ParquetColumn> columns, Map<String, String> metadata) {
            this.columns = columns;
            context = new WriteContext(
                    new MessageType(
                            "row",
                            columns.stream()
                                    .<Type>map(ParquetColumn::parquetType)
                                    .toList()),
                    metadata);
        }

        @Override
        public WriteContext init(Configuration configuration) {
            return context;
        }

        @Override
        public WriteContext init(ParquetConfiguration configuration) {
            return context;
        }

        @Override
        public void prepareForWrite(RecordConsumer recordConsumer) {
            consumer = recordConsumer;
        }

        @Override
        public void write(@Nullable String[] values) {
            RecordConsumer output = Objects.requireNonNull(consumer);
            output.startMessage();
            for (int index = 0; index < values.length; index++) {
                String value = values[index];
                if (value != null) {
                    ParquetColumn column = columns.get(index);
                    output.startField(column.parquetType().getName(), index);
                    column.writer().accept(output, value);
                    output.endField(column.parquetType().getName(), index);
                }
            }
            output.endMessage();
        }
    }

    private static final class ZstandardCodec
            implements CompressionCodecFactory, CompressionCodecFactory.BytesInputCompressor {
        @Override
        public BytesInputCompressor getCompressor(CompressionCodecName name) {
            return this;
        }

        @Override
        public BytesInputDecompressor getDecompressor(CompressionCodecName name) {
            throw new UnsupportedOperationException("the export only writes");
        }

        @Override
        public BytesInput compress(BytesInput page) throws IOException {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream((int) page.size());
            page.writeAllTo(bytes);
            return BytesInput.from(Zstd.compress(bytes.toByteArray()));
        }

        @Override
        public CompressionCodecName getCodecName() {
            return CompressionCodecName.ZSTD;
        }

        @Override
        public void release() {}
    }
}
