package io.livemirror.server.export;

import com.github.luben.zstd.Zstd;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.vector.Batch;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/** Writes a Zstandard-compressed Parquet file with one row group per chunk, without Hadoop at run time. */
final class ParquetBatchWriter implements BatchFileWriter {
    private static final ParquetProperties PROPERTIES =
            ParquetProperties.builder().build();

    private final List<ParquetColumn> columns;
    private final MessageType schema;
    private final Map<String, String> metadata;
    private final ParquetFileWriter writer;

    ParquetBatchWriter(Path file, List<Column> columns, Map<String, String> metadata) throws IOException {
        if (columns.stream().map(Column::name).distinct().count() < columns.size()) {
            throw new LivemirrorException(
                    SqlState.DUPLICATE_COLUMN, "a Parquet file needs distinct column names; rename them with AS");
        }
        this.columns = columns.stream()
                .map(column -> ParquetColumn.create(column.name(), column.type()))
                .toList();
        this.metadata = metadata;
        schema = new MessageType(
                "row",
                this.columns.stream().<Type>map(ParquetColumn::parquetType).toList());
        writer = new ParquetFileWriter(
                new LocalOutputFile(file), schema, ParquetFileWriter.Mode.OVERWRITE, 0, 0, null, PROPERTIES);
        writer.start();
    }

    @Override
    public EncodedChunk encodeChunk(List<Batch> batches) {
        ColumnChunkPageWriteStore pages = new ColumnChunkPageWriteStore(
                new ZstandardCompressor(),
                schema,
                PROPERTIES.getAllocator(),
                PROPERTIES.getColumnIndexTruncateLength());
        ColumnWriteStore values = PROPERTIES.newColumnWriteStore(schema, pages);
        ColumnWriter[] outputs =
                schema.getColumns().stream().map(values::getColumnWriter).toArray(ColumnWriter[]::new);
        for (Batch batch : batches) {
            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                for (int index = 0; index < outputs.length; index++) {
                    columns.get(index).writeValue(outputs[index], batch.columns()[index], rowIndex);
                }
                values.endRecord();
            }
        }
        values.flush();
        long rowCount = batches.stream().mapToLong(Batch::rowCount).sum();
        return () -> {
            writer.startBlock(rowCount);
            pages.flushToFileWriter(writer);
            writer.endBlock();
        };
    }

    @Override
    public void close() throws IOException {
        writer.end(metadata);
    }

    private static final class ZstandardCompressor implements CompressionCodecFactory.BytesInputCompressor {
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
