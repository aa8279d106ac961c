package io.livemirror.workload.verify;

import io.livemirror.workload.driver.Waiting;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Waits for a node to write a rewritten data file or a checkpoint of the first source to the object store. */
record UploadWatcher(Path clusterDirectory, Duration timeout) {
    /** Returns within about 10 ms of the creation of an object whose name contains {@code kind}. */
    void awaitUpload(String kind) throws InterruptedException {
        Set<Path> knownObjects =
                new HashSet<>(listObjects(clusterDirectory.resolve("objects").toFile(), kind));
        Waiting.waitUntil(
                "a " + kind + " is uploaded",
                timeout,
                () -> knownObjects.addAll(
                        listObjects(clusterDirectory.resolve("objects").toFile(), kind)));
    }

    private static List<Path> listObjects(File file, String kind) {
        File[] children = file.listFiles();
        if (children == null) {
            return file.getName().contains(kind) ? List.of(file.toPath()) : List.of();
        }
        return Arrays.stream(children)
                .flatMap(child -> listObjects(child, kind).stream())
                .toList();
    }
}
