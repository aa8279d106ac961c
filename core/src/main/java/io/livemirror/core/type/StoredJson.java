package io.livemirror.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.type.JsonValue.JsonArray;
import io.livemirror.core.type.JsonValue.JsonObject;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads the normalized text of a jsonb value in place. An object or an array parses only the parts that are asked for, and keeps its text
 * for its output. The results are for one thread.
 */
public final class StoredJson {
    private static final byte QUOTE = '"';
    private static final byte BACKSLASH = '\\';
    /** The length of {@code ", "} and of {@code ": "}. */
    private static final int SEPARATOR_LENGTH = 2;
    /** Nested values are skipped once per level, and the memory of parts is not reserved, so a longer value is parsed whole. */
    private static final int MAX_LAZY_LENGTH = 1 << 16;

    private StoredJson() {}

    /** An object or an array that still has its text. */
    interface Container {
        void appendText(StringBuilder text);
    }

    /** Returns the value of {@code length} bytes, which it copies. */
    public static JsonValue readValue(byte[] data, int start, int length) {
        return length > MAX_LAZY_LENGTH
                        || (length > 2 * JsonParser.MAX_DEPTH
                                && countContainers(data, start, length) > JsonParser.MAX_DEPTH)
                ? (JsonValue) Values.fromBytes(DataType.JSONB, data, start, length)
                : readPart(Arrays.copyOfRange(data, start, start + length), 0, length);
    }

    private static int countContainers(byte[] data, int start, int length) {
        int count = 0;
        for (int index = start; index < start + length; index++) {
            count += data[index] == '{' || data[index] == '[' ? 1 : 0;
        }
        return count;
    }

    private static JsonValue readPart(byte[] data, int start, int end) {
        return switch (data[start]) {
            case '{' -> new JsonObject(new Members(data, start, end));
            case '[' -> new JsonArray(new Elements(data, start, end));
            case QUOTE -> new JsonValue.JsonString(readString(data, start, end));
            case 'n' -> new JsonValue.JsonNull();
            case 't', 'f' -> new JsonValue.JsonBoolean(data[start] == 't');
            default -> new JsonValue.JsonNumber(NumberText.parseNumeric(new String(data, start, end - start, UTF_8)));
        };
    }

    private static String readString(byte[] data, int start, int end) {
        return ByteArrays.findEitherByte(data, start, end, BACKSLASH, BACKSLASH) == end
                ? new String(data, start + 1, end - start - 2, UTF_8)
                : ((JsonValue.JsonString) JsonParser.parse(new String(data, start, end - start, UTF_8))).value();
    }

    /** Returns the end of the value that begins at {@code start}, inside an object or array of any valid JSON text. */
    public static int skipValue(byte[] data, int start, int end) {
        int index = start;
        if (data[start] == QUOTE) {
            return skipString(data, start, end);
        }
        if (data[start] != '{' && data[start] != '[') {
            while (data[index] > ' ' && data[index] != ',' && data[index] != '}' && data[index] != ']') {
                index++;
            }
            return index;
        }
        int depth = 0;
        do {
            byte value = data[index];
            depth += value == '{' || value == '[' ? 1 : value == '}' || value == ']' ? -1 : 0;
            index = value == QUOTE ? skipString(data, index, end) : index + 1;
        } while (depth > 0);
        return index;
    }

    public static int skipString(byte[] data, int start, int end) {
        int index = ByteArrays.findEitherByte(data, start + 1, end, QUOTE, BACKSLASH);
        while (data[index] == BACKSLASH) {
            index = ByteArrays.findEitherByte(data, index + 2, end, QUOTE, BACKSLASH);
        }
        return index + 1;
    }

    /** Returns whether two normalized texts are equal as jsonb. They then differ at most in the trailing zeros of fractions. */
    public static boolean areEqual(
            byte[] left, int leftStart, int leftEnd, byte[] right, int rightStart, int rightEnd) {
        int offset = Arrays.mismatch(left, leftStart, leftEnd, right, rightStart, rightEnd);
        if (offset < 0) {
            return true;
        }
        int leftByte = leftStart + offset < leftEnd ? left[leftStart + offset] : ',';
        int rightByte = rightStart + offset < rightEnd ? right[rightStart + offset] : ',';
        return (continuesNumber(leftByte, rightByte) || continuesNumber(rightByte, leftByte))
                && ValueOrder.compareObjects(
                                DataType.JSONB,
                                readValue(left, leftStart, leftEnd - leftStart),
                                readValue(right, rightStart, rightEnd - rightStart))
                        == 0;
    }

    private static boolean continuesNumber(int character, int otherCharacter) {
        return (character == '0' || character == '.')
                && (otherCharacter == ',' || otherCharacter == ']' || otherCharacter == '}');
    }

    /** The members of an object, in the order of their keys. */
    static final class Members extends AbstractMap<String, JsonValue> implements Container {
        /** After this many searches of the text, all members are indexed. */
        private static final int MAX_SEARCH_COUNT = 8;

        private final byte[] data;
        private final int start;
        private final int end;
        private int searchCount;
        private @Nullable Map<String, JsonValue> parsed;

        private Members(byte[] data, int start, int end) {
            this.data = data;
            this.start = start;
            this.end = end;
        }

        @Override
        public @Nullable JsonValue get(@Nullable Object key) {
            if (parsed != null || ++searchCount > MAX_SEARCH_COUNT || !(key instanceof String name)) {
                return parseMembers().get(key);
            }
            byte[] quotedKey = JsonValue.quoteString(name).getBytes(UTF_8);
            for (int keyStart = start + 1; keyStart < end - 1; ) {
                int keyEnd = skipString(data, keyStart, end);
                int valueEnd = skipValue(data, keyEnd + SEPARATOR_LENGTH, end);
                if (Arrays.equals(data, keyStart, keyEnd, quotedKey, 0, quotedKey.length)) {
                    return readPart(data, keyEnd + SEPARATOR_LENGTH, valueEnd);
                }
                keyStart = valueEnd + SEPARATOR_LENGTH;
            }
            return null;
        }

        @Override
        public boolean containsKey(@Nullable Object key) {
            return get(key) != null;
        }

        @Override
        public Set<Map.Entry<String, JsonValue>> entrySet() {
            return parseMembers().entrySet();
        }

        private Map<String, JsonValue> parseMembers() {
            if (parsed == null) {
                Map<String, JsonValue> members = new LinkedHashMap<>();
                for (int keyStart = start + 1; keyStart < end - 1; ) {
                    int keyEnd = skipString(data, keyStart, end);
                    int valueEnd = skipValue(data, keyEnd + SEPARATOR_LENGTH, end);
                    members.put(
                            readString(data, keyStart, keyEnd), readPart(data, keyEnd + SEPARATOR_LENGTH, valueEnd));
                    keyStart = valueEnd + SEPARATOR_LENGTH;
                }
                parsed = Collections.unmodifiableMap(members);
            }
            return parsed;
        }

        @Override
        public void appendText(StringBuilder text) {
            text.append(new String(data, start, end - start, UTF_8));
        }
    }

    private static final class Elements extends AbstractList<JsonValue> implements Container, RandomAccess {
        private final byte[] data;
        private final int start;
        private final int end;
        private @Nullable List<JsonValue> parsed;

        private Elements(byte[] data, int start, int end) {
            this.data = data;
            this.start = start;
            this.end = end;
        }

        @Override
        public JsonValue get(int index) {
            return parseElements().get(index);
        }

        @Override
        public int size() {
            return parseElements().size();
        }

        private List<JsonValue> parseElements() {
            if (parsed == null) {
                List<JsonValue> elements = new ArrayList<>();
                for (int valueStart = start + 1; valueStart < end - 1; ) {
                    int valueEnd = skipValue(data, valueStart, end);
                    elements.add(readPart(data, valueStart, valueEnd));
                    valueStart = valueEnd + SEPARATOR_LENGTH;
                }
                parsed = elements;
            }
            return parsed;
        }

        @Override
        public void appendText(StringBuilder text) {
            text.append(new String(data, start, end - start, UTF_8));
        }
    }
}
