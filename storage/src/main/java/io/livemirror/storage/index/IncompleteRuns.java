package io.livemirror.storage.index;

import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.RangeObject;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The segments of the runs of one table that a merge is still writing, or that a follower is still adopting. No lookup
 * reads them. For the replay thread.
 */
public final class IncompleteRuns {
    /** By the name of each run's first segment, and then by lowest code. */
    private final NavigableMap<ObjectName, NavigableMap<Long, IndexRun>> segmentsByRun = new TreeMap<>();

    /** Takes over the run of one file, and returns the run that this completes, if there is one. */
    public @Nullable IndexRun addFile(IndexRun file) {
        RangeObject.Segment added =
                file.getObjects().isEmpty() ? null : getObject(file).segment();
        if (added == null) {
            return file;
        }
        NavigableMap<Long, IndexRun> segments = segmentsByRun.computeIfAbsent(added.firstName(), _ -> new TreeMap<>());
        if (segments.putIfAbsent(added.minCode(), file) != null) {
            file.close();
        }
        for (IndexRun next = segments.get(Long.MIN_VALUE); next != null; ) {
            long maxCode = Objects.requireNonNull(getObject(next).segment()).maxCode();
            if (maxCode == Long.MAX_VALUE) {
                segmentsByRun.remove(added.firstName());
                return new IndexRun(List.copyOf(segments.values()));
            }
            next = segments.get(maxCode + 1);
        }
        return null;
    }

    private static RangeObject getObject(IndexRun segment) {
        return segment.getObjects().getFirst();
    }

    public boolean isEmpty() {
        return segmentsByRun.isEmpty();
    }

    public boolean containsObject(RangeObject object) {
        RangeObject.Segment segment = object.segment();
        return segment != null
                && segmentsByRun
                        .getOrDefault(segment.firstName(), Collections.emptyNavigableMap())
                        .containsKey(segment.minCode());
    }

    public List<RangeObject> listObjects() {
        List<RangeObject> objects = new ArrayList<>();
        segmentsByRun
                .values()
                .forEach(segments -> segments.values().forEach(segment -> objects.add(getObject(segment))));
        return objects;
    }

    /** Returns the last segment of the run that was started last, or null. */
    public @Nullable RangeObject findLastSegment() {
        return isEmpty()
                ? null
                : getObject(segmentsByRun.lastEntry().getValue().lastEntry().getValue());
    }

    /** Closes each run whose lowest segment {@code isAbandoned}. */
    public void discardRuns(Predicate<RangeObject> isAbandoned) {
        for (var iterator = segmentsByRun.values().iterator(); iterator.hasNext(); ) {
            NavigableMap<Long, IndexRun> segments = iterator.next();
            if (isAbandoned.test(getObject(segments.firstEntry().getValue()))) {
                segments.values().forEach(IndexRun::close);
                iterator.remove();
            }
        }
    }
}
