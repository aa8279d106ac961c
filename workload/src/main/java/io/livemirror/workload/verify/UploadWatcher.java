package io.livemirror.workload.verify;

import io.livemirror.workload.driver.Waiting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Watches the first source's objects in a local cluster's object store, to aim a fault at their writer. */
record UploadWatcher(Path clusterDirectory, Duration timeout) {
    /** Returns within about 10 ms of the creation of an object whose name contains {@code kind}. */
    void awaitUpload(String kind) throws InterruptedException {
        Set<String> knownNames = new HashSet<>(listObjectNames(kind));
        Waiting.waitUntil(
                "the first source uploads a " + kind, timeout, () -> knownNames.addAll(listObjectNames(kind)));
    }

    /** Source ids ascend in order of creation, so the first source has the lowest. */
    private List<String> listObjectNames(String kind) {
        Path sourcesDirectory = clusterDirectory.resolve("objects/sources");
        return listNames(sourcesDirectory).min(Comparator.comparingInt(Integer::parseInt)).stream()
                .flatMap(sourceId -> listNames(sourcesDirectory.resolve(sourceId)))
                .filter(name -> name.contains(kind))
                .toList();
    }

    private static Stream<String> listNames(Path directory) {
        return Stream.ofNullable(directory.toFile().list()).flatMap(Arrays::stream);
    }
}
