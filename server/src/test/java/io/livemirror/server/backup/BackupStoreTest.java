package io.livemirror.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.CatalogStore;
import io.livemirror.catalog.NamedSnapshot;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.Workspaces;
import io.livemirror.cluster.backup.BackupManifest;
import io.livemirror.cluster.snapshot.SnapshotDefinitions;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.cluster.source.entry.SourceSnapshot;
import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.objectstore.DirectoryObjectStore;
import io.livemirror.objectstore.MemoryObjectStore;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.protocol.transport.FeatureRange;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups and restores of a cluster whose one source has one object. */
class BackupStoreTest {
    private static final Instant START_TIME = Instant.parse("2027-01-08T00:00:00Z");
    private static final String KEY = "sources/2/1-1.checkpoint";

    private record Content(String text) {}

    private final MemoryObjectStore objects = new MemoryObjectStore();
    private final BackupStore backups = new BackupStore(objects);

    @Test
    void slowBackupIsOlderThanOneThatBeganLater() throws Exception {
        Instant slowStartTime = backups.chooseStartTime(START_TIME);
        writeBackup(backups, START_TIME.plusSeconds(1), "later");
        writeBackup(backups, slowStartTime, "first");

        backups.deleteOldBackups("cluster", 1);

        assertThat(restoreBackup(null)).isEqualTo("later");
        assertThat(objects.list("objects/")).hasSize(1);
    }

    @Test
    void backupOfALargeCatalogIsListedAndRestored() throws Exception {
        CatalogEditor editor = new CatalogEditor(Catalog.createInitial("cluster"));
        Workspaces.Comment comment = new Workspaces.Comment(2, 0, "x".repeat(21_000_000));
        editor.updateWorkspaces(workspaces -> workspaces.withComment(comment));
        BackupManifest manifest =
                new BackupManifest("cluster", CatalogStore.encodeCatalog(editor.build()), 0, List.of(), Map.of());
        new BackupUpload(backups, manifest, backups::readChunk).uploadBackup(START_TIME);
        backups.deleteOldBackups("cluster", 1);

        MemoryObjectStore target = new MemoryObjectStore();
        new BackupRestorer(backups, target).restoreBackup(null);

        assertThat(new CatalogStore(target)
                        .findNewestCatalog()
                        .getWorkspaces()
                        .comments()
                        .equals(List.of(comment)))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"-10, false, FAILED", "100, false, FAILED", "7200, false, PENDING", "-10, true, PENDING"})
    void pendingSnapshotFailsIfItsBackupCanHaveUnrecordedDdl(
            long offsetSeconds, boolean hasMarker, NamedSnapshot.State expectedState) throws Exception {
        long timestampMicros = START_TIME.plusSeconds(offsetSeconds).toEpochMilli() * 1000;
        NamedSnapshot snapshot = new NamedSnapshot(7, "s", timestampMicros, NamedSnapshot.State.PENDING, 0, null);
        CatalogEditor editor = new CatalogEditor(Catalog.createInitial("cluster"));
        editor.registerFeatures(1, new FeatureRange(3, 3));
        editor.putSnapshot(snapshot);
        Map<String, byte[]> smallObjects =
                hasMarker ? Map.of(SnapshotDefinitions.formatBackupMarkerKey(snapshot), new byte[1]) : Map.of();
        BackupManifest manifest =
                new BackupManifest("cluster", CatalogStore.encodeCatalog(editor.build()), 0, List.of(), smallObjects);
        new BackupUpload(backups, manifest, backups::readChunk).uploadBackup(START_TIME);

        MemoryObjectStore target = new MemoryObjectStore();
        new BackupRestorer(backups, target).restoreBackup(null);

        assertThat(new CatalogStore(target)
                        .findNewestCatalog()
                        .snapshots()
                        .getFirst()
                        .state())
                .isEqualTo(expectedState);
    }

    @Test
    void backupIsTheNewestAfterTheClockWasSetBack() throws Exception {
        writeBackup(backups, START_TIME, "first");
        writeBackup(backups, backups.chooseStartTime(START_TIME.minusSeconds(3600)), "later");

        assertThat(restoreBackup(null)).isEqualTo("later");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void eachHistoryKeepsItsObjectOfTheSameNameAndSize(int featureLevel) throws Exception {
        writeBackup(backups, START_TIME, "first", featureLevel);
        assertThat(writeBackup(backups, START_TIME, "other", featureLevel)).contains("Copied 1 of");
        assertThat(writeBackup(backups, START_TIME, "other", featureLevel)).contains("Copied 0 of");

        assertThat(restoreBackup(null)).isEqualTo("other");
        assertThat(restoreBackup(backups.listNames().getFirst())).isEqualTo("first");
    }

    @Test
    void restoreRefusesAnObjectThatAnotherHistoryHasReplaced() throws Exception {
        writeBackup(backups, START_TIME, "first");
        objects.list("objects/").forEach(objects::delete);
        writeBackup(backups, START_TIME, "other");

        assertThatThrownBy(() -> restoreBackup(backups.listNames().getFirst())).hasMessageContaining("was replaced");
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 9_990})
    void damagedObjectIsCopiedAgain(int offset) throws Exception {
        String text = "x".repeat(10_000);
        writeBackup(backups, START_TIME, text);
        String storedKey = objects.list("objects/").getFirst();
        byte[] content = objects.get(storedKey);
        content[offset] ^= 1;
        objects.put(storedKey, MemorySegment.ofArray(content));

        writeBackup(backups, START_TIME, text);
        backups.deleteOldBackups("cluster", 1);

        assertThat(restoreBackup(null)).isEqualTo(text);
        assertThat(objects.list("objects/")).hasSize(1);
    }

    /** The whole of one command runs before each request of the other in turn. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backupSurvivesAConcurrentDeletionOfTheObjectThatItReuses(boolean interruptsDeletion) throws Exception {
        AtomicInteger remainingCount = new AtomicInteger();
        for (int requestCount = 1; remainingCount.get() <= 0; requestCount++) {
            objects.list("").forEach(objects::delete);
            writeBackup(backups, START_TIME, "first");
            writeBackup(backups, START_TIME.plusSeconds(1), "other");
            remainingCount.set(requestCount);
            BackupStore interrupted = new BackupStore(interceptRequests(objects, () -> {
                if (remainingCount.decrementAndGet() == 0) {
                    runCommand(backups, !interruptsDeletion);
                }
                return null;
            }));

            runCommand(interrupted, interruptsDeletion);

            assertThat(restoreBackup(null))
                    .isEqualTo(interruptsDeletion && remainingCount.get() > 0 ? "other" : "first");
        }
    }

    @Test
    void objectsOfAnInterruptedBackupAreDeletedAfterAWeekUnlessReused() throws Exception {
        writeBackup(backups, START_TIME, "abandoned");
        writeBackup(backups, START_TIME, "reused");
        objects.list("backups/").forEach(objects::delete);
        backups.deleteOldBackups("cluster", 1, START_TIME);
        backups.deleteOldBackups("cluster", 1, START_TIME.plus(Duration.ofDays(6)));
        assertThat(writeBackup(backups, START_TIME, "reused")).contains("Copied 0 of");
        String uploadingKey = "objects/cluster/sources/2/1-2.flush";
        objects.put(uploadingKey, MemorySegment.ofArray(new byte[1]));

        backups.deleteOldBackups("cluster", 1, START_TIME.plus(Duration.ofDays(8)));

        assertThat(objects.list("objects/")).hasSize(2).contains(uploadingKey);
        assertThat(restoreBackup(null)).isEqualTo("reused");
    }

    @Test
    void damagedOldManifestDoesNotStopDeletions() throws Exception {
        writeBackup(backups, START_TIME, "first");
        writeBackup(backups, START_TIME, "first");
        objects.put(objects.list("backups/").getFirst(), MemorySegment.ofArray(new byte[100]));

        backups.deleteOldBackups("cluster", 1);

        assertThat(backups.listNames()).hasSize(1);
        assertThat(restoreBackup(null)).isEqualTo("first");
    }

    @Test
    void deletionLeavesTheBackupsOfOtherClusters() throws Exception {
        writeSeries("cluster/cluster/1 other/other/2 cluster/drill/3 cluster/drill/4");
        List<String> names = backups.listNames();

        backups.deleteOldBackups("drill", 1);

        assertThat(backups.listNames()).containsExactly(names.get(0), names.get(1), names.get(3));
        assertThat(objects.list("objects/")).hasSize(3);
        assertThat(restoreBackup(names.get(0))).isEqualTo("cluster/cluster/1");
        assertThat(restoreBackup(names.get(1))).isEqualTo("other/other/2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cluster/cluster/1 other/other/2",
                "cluster/cluster/2 cluster/drill/1",
                "cluster/drill/1 cluster/cluster/2 cluster/drill/3"
            })
    void restoreNeedsANameIfTheNewestBackupMayBeAnotherClusters(String series) throws Exception {
        writeSeries(series);

        assertThatThrownBy(() -> restoreBackup(null))
                .hasMessageContainingAll(
                        "--backup", backups.listNames().reversed().get(1));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"cluster/cluster/1 cluster/restored/1", "cluster/cluster/1 cluster/drill/1 cluster/cluster/2"})
    void restoreTakesTheNewestBackupIfItsClusterSupersedesTheOthers(String series) throws Exception {
        writeSeries(series);

        assertThat(series).endsWith(" " + restoreBackup(null));
    }

    @Test
    void interruptedRestoreIsRepeatedWithANewerBackup() throws Exception {
        writeBackup(backups, START_TIME, "first");
        MemoryObjectStore target = new MemoryObjectStore();
        ObjectStore failingTarget = interceptRequests(target, () -> {
            if (!target.list(KEY).isEmpty()) {
                throw new IOException("the test interrupts the restore");
            }
            return null;
        });
        assertThatThrownBy(() -> new BackupRestorer(backups, failingTarget).restoreBackup(null))
                .hasMessageContaining("interrupts");
        writeBackup(backups, START_TIME, "later");

        new BackupRestorer(backups, target).restoreBackup(null);

        assertThat(readText(target)).isEqualTo("later");
        assertThatThrownBy(() -> new BackupRestorer(backups, target).restoreBackup(null))
                .hasMessageContaining("is not empty");
    }

    @Test
    void restoreAcceptsASymbolicLinkToAnEmptyDirectory(@TempDir Path directory) throws Exception {
        writeBackup(backups, START_TIME, "first");
        Path target = Files.createDirectory(directory.resolve("target"));
        Path link = Files.createSymbolicLink(directory.resolve("link"), target);

        new BackupRestorer(backups, new DirectoryObjectStore(link)).restoreBackup(null);

        assertThat(readText(new DirectoryObjectStore(target))).isEqualTo("first");
    }

    /** Writes a backup for each CLUSTER_ID/INCARNATION_ID/CUT_MICROS in {@code series}, with that as its text. */
    private void writeSeries(String series) throws Exception {
        for (String text : series.split(" ", -1)) {
            String[] fields = text.split("/", -1);
            writeBackup(backups, START_TIME, text, 2, fields[0], fields[1], Long.parseLong(fields[2]));
        }
    }

    private static void runCommand(BackupStore store, boolean isDeletion) throws Exception {
        if (isDeletion) {
            store.deleteOldBackups("cluster", 1);
        } else {
            writeBackup(store, START_TIME.plusSeconds(2), "first");
        }
    }

    private static String writeBackup(BackupStore store, Instant startTime, String text) throws Exception {
        return writeBackup(store, startTime, text, 2);
    }

    private static String writeBackup(BackupStore store, Instant startTime, String text, int featureLevel)
            throws Exception {
        return writeBackup(store, startTime, text, featureLevel, "cluster", "cluster", 0);
    }

    private static String writeBackup(
            BackupStore store,
            Instant startTime,
            String text,
            int featureLevel,
            String clusterId,
            String incarnationId,
            long cutMicros)
            throws Exception {
        CatalogEditor editor = new CatalogEditor(Catalog.createInitial(clusterId));
        editor.putNode(new NodeDefinition(1, "localhost", 1, 2, 3, 4, "a", false));
        editor.registerFeatures(1, new FeatureRange(featureLevel, featureLevel));
        int sourceId = editor.createSource("shard", false, null).id();
        BackupManifest.SourceCut cut = new BackupManifest.SourceCut(
                sourceId, SourceEntryCodec.encodeSnapshot(SourceSnapshot.EMPTY), List.of(KEY));
        BackupManifest manifest = new BackupManifest(
                incarnationId, CatalogStore.encodeCatalog(editor.build()), cutMicros, List.of(cut), Map.of());
        MemoryObjectStore cluster = new MemoryObjectStore();
        cluster.put(KEY, MemorySegment.ofArray(ObjectEnvelope.encodeJson(new Content(text))));
        return new BackupUpload(store, manifest, new BackupStore(cluster)::readChunk).uploadBackup(startTime);
    }

    private String restoreBackup(String name) throws Exception {
        MemoryObjectStore target = new MemoryObjectStore();
        new BackupRestorer(backups, target).restoreBackup(name);
        return readText(target);
    }

    private static String readText(ObjectStore store) throws IOException {
        return ObjectEnvelope.decodeJson(store.get(KEY), Content.class, KEY).text();
    }

    private static ObjectStore interceptRequests(ObjectStore store, Callable<?> beforeRequest) {
        return (ObjectStore) Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    beforeRequest.call();
                    try {
                        return method.invoke(store, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }
}
