package io.livemirror.storage.object;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Comparator;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The name of a source's object, {@code TERM-NUMBER.KIND}. Names are never reused, and sort by when they were taken. */
public record ObjectName(long uploadTerm, long number, Kind kind) implements Comparable<ObjectName> {
    private static final Pattern PATTERN = Pattern.compile(
            "(\\d+)-(\\d+)\\.(flush|rewrite|pack|listing|index|deletions|checkpoint|position|changes|aggregates)");
    private static final Comparator<ObjectName> ORDER =
            Comparator.comparingLong(ObjectName::uploadTerm).thenComparingLong(ObjectName::number);

    /** What an object holds. */
    public enum Kind {
        /** A data file that holds rows of write buffers. */
        FLUSH,
        /** A data file that replaces other files. */
        REWRITE,
        INDEX,
        DELETIONS,
        CHECKPOINT,
        /** Where in the source's log the next checkpoint of the term was cut. */
        POSITION,
        /** The small data files of one checkpoint, one after another. */
        PACK,
        /** Changes to the tables, files and runs of a chain of checkpoints. */
        LISTING,
        /** Changes of tables that the uploader could not read, and so could not apply. */
        CHANGES,
        /** The cached aggregates at the cut of a checkpoint, which is complete without them. */
        AGGREGATES
    }

    /** Returns the name that {@code text} spells, or null if it is not a name. */
    @JsonCreator
    public static @Nullable ObjectName parseName(String text) {
        Matcher matcher = PATTERN.matcher(text);
        if (!matcher.matches()) {
            return null;
        }
        return new ObjectName(
                Long.parseLong(matcher.group(1)),
                Long.parseLong(matcher.group(2)),
                Kind.valueOf(matcher.group(3).toUpperCase(Locale.ROOT)));
    }

    @Override
    public int compareTo(ObjectName other) {
        return ORDER.compare(this, other);
    }

    @JsonValue
    @Override
    public String toString() {
        return uploadTerm + "-" + number + "." + kind.name().toLowerCase(Locale.ROOT);
    }

    /** Returns whether the object only describes a checkpoint, so that a running replica can write a new one instead. */
    public boolean isCheckpointMetadata() {
        return kind == Kind.CHECKPOINT || kind == Kind.DELETIONS || kind == Kind.LISTING || kind == Kind.POSITION;
    }

    /** Returns the start of the keys of a source's objects. */
    public static String formatPrefix(int sourceId) {
        return "sources/" + sourceId + "/";
    }

    /** Returns the name of the object with {@code key}, or null if that is not an object of the source. */
    public static @Nullable ObjectName parseKey(int sourceId, String key) {
        String prefix = formatPrefix(sourceId);
        return key.startsWith(prefix) ? parseName(key.substring(prefix.length())) : null;
    }
}
