package io.livemirror.cluster.source.entry;

import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The version of each table by its id, as an immutable view of its encoding. Every Tables entry and every state has one, so
 * decoding must take neither time nor memory per table.
 */
final class TableVersions extends AbstractMap<Integer, Integer> {
    /** Pairs of an id and a version, in the order of the ids. */
    private final IntBuffer pairs;

    private TableVersions(IntBuffer pairs) {
        this.pairs = pairs;
    }

    /** Returns a view of {@code source}, whose content must not change. */
    static TableVersions decode(ByteBuffer source) {
        int byteCount = 2 * Integer.BYTES * source.getInt();
        IntBuffer pairs = source.slice(source.position(), byteCount).asIntBuffer();
        source.position(source.position() + byteCount);
        return new TableVersions(pairs);
    }

    static void encode(ByteBuffer target, Map<Integer, Integer> versions) {
        target.putInt(versions.size());
        (versions instanceof TableVersions ? versions : new TreeMap<>(versions))
                .forEach((tableId, version) -> target.putInt(tableId).putInt(version));
    }

    @Override
    public @Nullable Integer get(Object key) {
        int lowIndex = 0;
        int highIndex = size() - 1;
        while (key instanceof Integer tableId && lowIndex <= highIndex) {
            int index = (lowIndex + highIndex) >>> 1;
            if (pairs.get(2 * index) == tableId) {
                return pairs.get(2 * index + 1);
            } else if (pairs.get(2 * index) < tableId) {
                lowIndex = index + 1;
            } else {
                highIndex = index - 1;
            }
        }
        return null;
    }

    @Override
    public boolean containsKey(Object key) {
        return get(key) != null;
    }

    @Override
    public int size() {
        return pairs.limit() / 2;
    }

    @Override
    public Set<Entry<Integer, Integer>> entrySet() {
        return new AbstractSet<>() {
            @Override
            public Iterator<Entry<Integer, Integer>> iterator() {
                return IntStream.range(0, size())
                        .mapToObj(index -> Map.entry(pairs.get(2 * index), pairs.get(2 * index + 1)))
                        .iterator();
            }

            @Override
            public int size() {
                return TableVersions.this.size();
            }
        };
    }
}
