package io.livemirror.server.load;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.type.DataType;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReadStoreImpl;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/** Reads a Parquet file of flat columns, one row group at a time. */
final class ParquetFileRows implements RowFileReader {
    private final ParquetFileReader file;
    private final MessageType schema;
    private List<Function<ColumnReader, String>> formatters = List.of();
    private List<ColumnReader> columns = List.of();
    private long remainingRowCount;
    private long rowNumber;

    ParquetFileRows(Path path) throws IOException {
        ParquetReadOptions options = ParquetReadOptions.builder(new PlainParquetConfiguration())
                .withCodecFactory(new ParquetDecompressors())
                .usePageChecksumVerification()
                .build();
        try {
            file = ParquetFileReader.open(new LocalInputFile(path), options);
        } catch (RuntimeException exception) {
            throw new IOException("it is not a valid Parquet file", exception);
        }
        schema = file.getFileMetaData().getSchema();
    }

    @Override
    public List<String> readColumnNames() {
        return schema.getFields().stream().map(Type::getName).toList();
    }

    @Override
    public void setTargetTypes(List<DataType> types) {
        ArrowMetadata arrowMetadata = new ArrowMetadata(file.getFileMetaData().getKeyValueMetaData());
        formatters = IntStream.range(0, types.size())
                .mapToObj(
                        index -> ParquetValues.createFormatter(schema.getType(index), types.get(index), arrowMetadata))
                .toList();
    }

    @Override
    public @Nullable String @Nullable [] readRow() throws IOException {
        while (remainingRowCount == 0) {
            PageReadStore rowGroup = file.readNextRowGroup();
            if (rowGroup == null) {
                return null;
            }
            ColumnReadStoreImpl store = new ColumnReadStoreImpl(
                    rowGroup,
                    new GroupRecordConverter(schema).getRootConverter(),
                    schema,
                    file.getFileMetaData().getCreatedBy());
            columns = schema.getColumns().stream().map(store::getColumnReader).toList();
            remainingRowCount = rowGroup.getRowCount();
        }
        remainingRowCount--;
        rowNumber++;
        @Nullable String[] values = new String[columns.size()];
        for (int index = 0; index < values.length; index++) {
            ColumnReader column = columns.get(index);
            if (column.getCurrentDefinitionLevel() == column.getDescriptor().getMaxDefinitionLevel()) {
                try {
                    values[index] = formatters.get(index).apply(column);
                } catch (LivemirrorException exception) {
                    throw new LivemirrorException(
                            exception.getSqlState(),
                            "%s: column \"%s\": %s"
                                    .formatted(describePosition(), schema.getFieldName(index), exception.getMessage()),
                            exception);
                }
            }
            column.consume();
        }
        return values;
    }

    @Override
    public String describePosition() {
        return "row " + rowNumber;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
