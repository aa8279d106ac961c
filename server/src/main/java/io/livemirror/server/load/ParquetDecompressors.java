package io.livemirror.server.load;

import com.github.luben.zstd.Zstd;
import io.livemirror.core.error.LivemirrorException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import net.jpountz.lz4.LZ4Factory;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.xerial.snappy.Snappy;

/** Decompresses Parquet pages. Parquet's own codecs need Hadoop. */
final class ParquetDecompressors implements CompressionCodecFactory {
    @Override
    public BytesInputCompressor getCompressor(CompressionCodecName codec) {
        throw new UnsupportedOperationException("a load only reads");
    }

    @Override
    public BytesInputDecompressor getDecompressor(CompressionCodecName codec) {
        return new Decompressor(codec);
    }

    @Override
    public void release() {}

    private record Decompressor(CompressionCodecName codec) implements BytesInputDecompressor {
        @Override
        public BytesInput decompress(BytesInput page, int byteCount) throws IOException {
            return BytesInput.from(decompressBytes(page.toInputStream().readAllBytes(), byteCount));
        }

        @Override
        public void decompress(ByteBuffer input, int inputByteCount, ByteBuffer output, int byteCount)
                throws IOException {
            byte[] compressed = new byte[inputByteCount];
            input.get(compressed);
            output.put(decompressBytes(compressed, byteCount));
        }

        @Override
        public void release() {}

        private byte[] decompressBytes(byte[] compressed, int byteCount) throws IOException {
            return switch (codec) {
                case UNCOMPRESSED -> compressed;
                case SNAPPY -> Snappy.uncompress(compressed);
                case ZSTD -> Zstd.decompress(compressed, byteCount);
                case GZIP -> new GZIPInputStream(new ByteArrayInputStream(compressed)).readNBytes(byteCount);
                case LZ4_RAW -> LZ4Factory.safeInstance().safeDecompressor().decompress(compressed, byteCount);
                default -> throw LivemirrorException.createUnsupported("Parquet compression " + codec);
            };
        }
    }
}
