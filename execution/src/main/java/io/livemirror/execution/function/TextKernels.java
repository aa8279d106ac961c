package io.livemirror.execution.function;

import static io.livemirror.execution.function.SliceKernels.packSlice;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.core.encoding.SubstringSearch;
import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.type.Utf8;
import java.util.Arrays;
import java.util.List;

/** The common string functions on UTF-8 bytes, for calls in which only the first argument varies. */
final class TextKernels {
    private static final long EMPTY_SLICE = 0;
    private static final int MAX_BUFFERED_OCCURRENCES = 64;

    private TextKernels() {}

    static void register(FunctionRegistry registry) {
        registry.addSpecialization("split_part(text, text, int4) text", (row, general) -> {
            SubstringSearch separator = new SubstringSearch(row.getString(1));
            int position = row.getInt(2);
            if (position > 0 && position <= MAX_BUFFERED_OCCURRENCES && separator.getLength() > 0) {
                int[] separatorStarts = new int[position];
                return SliceKernels.fromSlicer(
                        (data, start, end) -> {
                            int count = separator.findSeveral(data, start, end, separatorStarts);
                            return count < position - 1
                                    ? EMPTY_SLICE
                                    : packSlice(
                                            position == 1
                                                    ? start
                                                    : separatorStarts[position - 2] + separator.getLength(),
                                            count < position ? end : separatorStarts[position - 1]);
                        },
                        general);
            }
            return position == 0 || separator.getLength() == 0
                    ? general
                    : SliceKernels.fromSlicer(
                            (data, start, end) -> findPart(data, start, end, separator, position), general);
        });
        registry.addSpecialization("left(text, int4) text", (row, general) -> {
            long count = row.getLong(1);
            return SliceKernels.fromSlicer(
                    (data, start, end) -> packSlice(start, findOffset(data, start, end, count)), general);
        });
        registry.addSpecialization("right(text, int4) text", (row, general) -> {
            int count = row.getInt(1);
            return count == 0 || count == Integer.MIN_VALUE
                    ? general
                    : SliceKernels.fromSlicer(
                            (data, start, end) -> packSlice(findOffset(data, start, end, -count), end), general);
        });
        for (String name : List.of("position", "strpos")) {
            registry.addSpecialization(name + "(text, text) int4", (row, _) -> {
                SubstringSearch target = new SubstringSearch(row.getString(1));
                return RowKernels.fromSliceFunction((data, start, length) -> {
                    int index = target.findFirst(data, start, start + length);
                    return index < 0 ? 0 : SubstringSearch.countCodePoints(data, start, index - start) + 1L;
                });
            });
        }
        for (String name : List.of("starts_with", "^@")) {
            registry.addSpecialization(name + "(text, text) bool", (row, _) -> {
                byte[] prefix = row.getBytes(1);
                return RowKernels.fromSliceFunction((data, start, length) ->
                        Arrays.equals(data, start, start + Math.min(length, prefix.length), prefix, 0, prefix.length)
                                ? 1
                                : 0);
            });
        }
        for (String name : List.of("ltrim", "rtrim", "btrim")) {
            for (String parameters : List.of("(text) text", "(text, text) text")) {
                registry.addSpecialization(
                        name + parameters,
                        (row, general) -> createTrimKernel(
                                row.getString(1, " "), !name.equals("rtrim"), !name.equals("ltrim"), general));
            }
        }
        registry.addSpecialization("replace(text, text, text) text", TextKernels::createReplaceKernel);
        registry.addSpecialization("string_to_array(text, text) text[]", TextKernels::createSplitKernel);
    }

    /** Returns the index {@code count} code points after the start or, if that is negative, before the end. */
    private static int findOffset(byte[] data, int start, int end, long count) {
        return count >= 0
                ? Utf8.skipCodePoints(data, start, end, count)
                : Utf8.skipCodePointsBackward(data, start, end, -count);
    }

    private static long findPart(byte[] data, int start, int end, SubstringSearch separator, int position) {
        int partStart = start;
        for (int partNumber = 1; ; partNumber++) {
            int partEnd = separator.findFirst(data, partStart, end);
            if (partNumber == position) {
                return packSlice(partStart, partEnd < 0 ? end : partEnd);
            }
            if (partEnd < 0) {
                return position < 0 && partNumber + position >= 0
                        ? findPart(data, start, end, separator, partNumber + position + 1)
                        : EMPTY_SLICE;
            }
            partStart = partEnd + separator.getLength();
        }
    }

    private static Kernel createTrimKernel(String characters, boolean trimsStart, boolean trimsEnd, Kernel general) {
        boolean[] isTrimmed = new boolean[1 << Byte.SIZE];
        for (byte character : characters.getBytes(UTF_8)) {
            if (character < 0) {
                return general;
            }
            isTrimmed[character] = true;
        }
        return SliceKernels.fromSlicer(
                (data, start, end) -> {
                    int first = start;
                    int last = end;
                    while (trimsStart && first < last && isTrimmed[data[first] & 0xFF]) {
                        first++;
                    }
                    while (trimsEnd && first < last && isTrimmed[data[last - 1] & 0xFF]) {
                        last--;
                    }
                    return packSlice(first, last);
                },
                general);
    }

    private static Kernel createReplaceKernel(Arguments row, Kernel general) {
        SubstringSearch target = new SubstringSearch(row.getString(1));
        int replacementLength = row.getBytes(2).length;
        byte[] replacement = Arrays.copyOf(row.getBytes(2), replacementLength + ByteArrays.COPY_PADDING);
        if (target.getLength() == 1 && replacementLength <= 1) {
            byte targetByte = row.getBytes(1)[0];
            return SliceKernels.fromWriter((data, start, end, output) ->
                    replaceByte(data, start, end, targetByte, replacement[0], replacementLength, output));
        }
        return target.getLength() == 0
                ? general
                : SliceKernels.fromWriter(writeParts(
                        target,
                        (data, start, end, output) -> {
                            output.appendRange(data, start, end);
                            output.appendRange(replacement, 0, replacementLength);
                        },
                        (data, start, end, output) -> output.appendRange(data, start, end)));
    }

    /** It has no branch on the bytes, which would be mispredicted at each occurrence. */
    private static void replaceByte(
            byte[] data, int start, int end, byte target, byte replacement, int replacementLength, ValueBytes output) {
        byte[] result = output.reserveBytes(end - start);
        int position = output.getLength();
        if (replacementLength == 0) {
            for (int index = start; index < end; index++) {
                byte value = data[index];
                result[position] = value;
                position += (((value ^ target) & 0xFF) + 0xFF) >>> Byte.SIZE;
            }
        } else {
            for (int index = start; index < end; index++) {
                int matchMask = (((data[index] ^ target) & 0xFF) - 1) >> Byte.SIZE;
                result[position++] = (byte) (data[index] ^ ((target ^ replacement) & matchMask));
            }
        }
        output.setLength(position);
    }

    private static Kernel createSplitKernel(Arguments row, Kernel general) {
        SubstringSearch separator = new SubstringSearch(row.getString(1));
        SliceKernels.Writer element = (data, start, end, output) -> output.appendElement(data, start, end);
        SliceKernels.Writer elements = writeParts(separator, element, element);
        return separator.getLength() == 0
                ? general
                : SliceKernels.fromWriter((data, start, end, output) -> {
                    if (start < end) {
                        elements.writeResult(data, start, end, output);
                    }
                });
    }

    /** Returns a writer that passes on each part that a separator follows, and then the last part. */
    private static SliceKernels.Writer writeParts(
            SubstringSearch separator, SliceKernels.Writer leadingPart, SliceKernels.Writer lastPart) {
        int[] separatorStarts = new int[MAX_BUFFERED_OCCURRENCES];
        return (data, start, end, output) -> {
            int partStart = start;
            int count;
            do {
                count = separator.findSeveral(data, partStart, end, separatorStarts);
                for (int index = 0; index < count; index++) {
                    leadingPart.writeResult(data, partStart, separatorStarts[index], output);
                    partStart = separatorStarts[index] + separator.getLength();
                }
            } while (count == separatorStarts.length);
            lastPart.writeResult(data, partStart, end, output);
        };
    }
}
