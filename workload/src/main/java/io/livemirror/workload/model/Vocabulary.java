package io.livemirror.workload.model;

import java.nio.charset.StandardCharsets;
import java.util.List;

/** The values of a low-cardinality text column and their frequencies. A row holds the index of its value. */
public final class Vocabulary implements TextEncoder {
    static final int RANDOM_BIT_COUNT = 10;

    private final List<String> values;
    private final byte[][] encodedValues;
    private final WeightedChoice choice;

    Vocabulary(List<String> values, WeightedChoice choice) {
        this.values = values;
        this.choice = choice;
        this.encodedValues = values.stream()
                .map(value -> value.getBytes(StandardCharsets.US_ASCII))
                .toArray(byte[][]::new);
    }

    Vocabulary(List<String> values, double... weights) {
        this(values, new WeightedChoice(RANDOM_BIT_COUNT, weights));
    }

    /** Returns the index of the value that the low {@link #RANDOM_BIT_COUNT} of {@code bits} select. */
    int chooseIndex(long bits) {
        return choice.chooseIndex(bits);
    }

    public byte[] getBytes(long index) {
        return encodedValues[(int) index];
    }

    public List<String> getValues() {
        return values;
    }

    public int getIndex(String value) {
        return values.indexOf(value);
    }

    @Override
    public int encodeText(long value, byte[] target) {
        byte[] text = getBytes(value);
        System.arraycopy(text, 0, target, 0, text.length);
        return text.length;
    }
}
