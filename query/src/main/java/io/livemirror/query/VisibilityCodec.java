package io.livemirror.query;

import io.livemirror.core.encoding.EncodedColumn;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;

/** The form in which a replica sends a visibility bitmap: runs of words, each a word count, negated if one word repeats, and the words. */
final class VisibilityCodec {
    private static final int CHUNK_WORD_COUNT = EncodedColumn.BLOCK_ROW_COUNT / Long.SIZE;

    private VisibilityCodec() {}

    static int computeMaxBytes(int wordCount) {
        return Long.BYTES * (wordCount + Math.ceilDiv(wordCount, CHUNK_WORD_COUNT));
    }

    static void encodeWords(long[] words, int wordCount, ByteBuffer output) {
        LongBuffer runs = viewRuns(output);
        int literalStart = 0;
        for (int start = 0; start < wordCount; ) {
            int end = start + 1;
            while (end < wordCount && words[end] == words[start]) {
                end++;
            }
            if (end - start >= CHUNK_WORD_COUNT) {
                putLiterals(words, literalStart, start, runs);
                runs.put(start - end).put(words[start]);
                literalStart = end;
            }
            start = Math.max(end, start + CHUNK_WORD_COUNT);
        }
        putLiterals(words, literalStart, wordCount, runs);
        output.position(output.position() + Long.BYTES * runs.position());
    }

    private static void putLiterals(long[] words, int start, int end, LongBuffer runs) {
        if (start < end) {
            runs.put(end - start).put(words, start, end - start);
        }
    }

    /** Copies {@code wordCount} words to the start of {@code target}. Those after the last encoded one are 0. */
    static void decodeWords(ByteBuffer encoded, int firstWordIndex, int wordCount, long[] target) {
        LongBuffer runs = viewRuns(encoded);
        int runStart = -firstWordIndex;
        for (int position = 0; position < runs.limit() && runStart < wordCount; ) {
            int length = (int) runs.get(position++);
            int from = Math.max(0, runStart);
            int to = Math.min(wordCount, runStart + Math.abs(length));
            if (from < to && length < 0) {
                Arrays.fill(target, from, to, runs.get(position));
            } else if (from < to) {
                runs.get(position + from - runStart, target, from, to - from);
            }
            position += length < 0 ? 1 : length;
            runStart += Math.abs(length);
        }
        Arrays.fill(target, Math.clamp(runStart, 0, wordCount), wordCount, 0);
    }

    private static LongBuffer viewRuns(ByteBuffer buffer) {
        return buffer.slice().order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
    }
}
