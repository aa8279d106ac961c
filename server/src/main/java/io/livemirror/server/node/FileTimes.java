package io.livemirror.server.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;

/** A file's btime, mtime and ctime. All three come from the wall clock, and a program can set only the mtime. */
record FileTimes(Instant creationTime, Instant modificationTime, Instant changeTime) {
    static FileTimes readTimes(Path file) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        return new FileTimes(
                attributes.creationTime().toInstant(),
                attributes.lastModifiedTime().toInstant(),
                ((FileTime) Files.getAttribute(file, "unix:ctime")).toInstant());
    }

    /**
     * Returns whether a tool has copied the file with its mtime, which then precedes its creation by more than {@code tolerance}. A write
     * after the clock has stepped back has that effect too, but also moves the ctime before the creation.
     */
    boolean isCopy(Duration tolerance) {
        return creationTime.isAfter(modificationTime.plus(tolerance)) && !changeTime.isBefore(creationTime);
    }
}
