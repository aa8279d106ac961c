package io.livemirror.connector.runtime.session;

import io.livemirror.connector.runtime.read.ChangeDecoder;
import io.livemirror.connector.runtime.read.KeyRange;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** The keys up to {@link #lastKey} of a table that is loaded in chunks. The stream keeps their rows current. Callers hold the lock. */
public final class LoadedPrefix {
    /** Empty if all keys are loaded. */
    final List<String> lastKey;

    /** The positions of the transactions that have changed {@link FollowedTable#incompleteKeys} since the last chunk. */
    final Set<Long> incompleteChangeOffsets = new HashSet<>();

    private Map<List<String>, Boolean> testedKeys = Map.of();

    LoadedPrefix(List<String> lastKey) {
        this.lastKey = lastKey;
    }

    boolean hasTestedKeys(List<List<String>> keys) {
        return testedKeys.keySet().containsAll(keys);
    }

    /** Replaces the results of the last {@link ChangeApplier.KeyTester}. */
    void setTestedKeys(Map<List<String>, Boolean> results) {
        testedKeys = results;
    }

    public KeyRange getRange() {
        return new KeyRange(List.of(), lastKey);
    }

    boolean containsKey(List<String> testedKey) {
        return Objects.requireNonNull(testedKeys.get(testedKey));
    }

    /**
     * Applies a change as if the table had only the keys {@code isIncluded}. An update can become a delete, or an insert with
     * NULL for its unchanged values. {@code incompleteKeys} follows such rows. Returns whether that set has changed.
     */
    static boolean applyChange(
            ChangeSpool.Change change,
            ChangeBatchBuilder batch,
            Predicate<List<String>> isIncluded,
            Set<List<String>> incompleteKeys) {
        ChangeDecoder decoder = Objects.requireNonNull(change.decoder());
        List<List<String>> keys = decoder.readKeys(change.type(), change.body());
        boolean includesOld = isIncluded.test(keys.getFirst());
        boolean includesNew = isIncluded.test(keys.getLast());
        if (!includesOld && !includesNew) {
            return false;
        }
        byte includedType = includesOld == includesNew ? change.type() : (byte) (includesOld ? 'D' : 'I');
        boolean wasIncomplete = includesOld && incompleteKeys.contains(keys.getFirst());
        boolean lacksValues = decoder.decodeChangeAs(
                change.type(), includedType, change.body().duplicate(), batch);
        boolean isIncomplete = includedType != 'D' && (wasIncomplete || lacksValues);
        if (wasIncomplete && isIncomplete && keys.getFirst().equals(keys.getLast())) {
            return false;
        }
        if (wasIncomplete) {
            incompleteKeys.remove(keys.getFirst());
        }
        if (isIncomplete) {
            incompleteKeys.add(keys.getLast());
        }
        return wasIncomplete || isIncomplete;
    }
}
