package io.livemirror.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.CatalogStore;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.SourceOrigin;
import io.livemirror.cluster.backup.BackupManifest;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.cluster.source.entry.SourceProgress;
import io.livemirror.cluster.source.entry.SourceSnapshot;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.objectstore.MemoryObjectStore;
import io.livemirror.protocol.ingest.LoadedSequences;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An original and its restored copy, whose backups have the same cut because one source is silent. */
class BackupChooserTest {
    private static final long CUT_MICROS = 10;

    private final BackupStore backups = new BackupStore(new MemoryObjectStore());

    @ParameterizedTest
    @CsvSource({
        "original, pushed/9/90/90, copy, pushed/2/20/20",
        "original, pushed/9/20/19, copy, pushed/2/20/19",
        "original, pushed/9/90/90, copy, pushed/2/20/99",
        "original, pushed/9/90/90, copy, pushed/12/30/30",
        "original, postgres/9/90/90, copy, postgres/2/20/20",
        "original, pushed/2/20/20 added/1/90/90, copy, pushed/2/20/20 ddl ddl",
        "original, pushed/2/20/20 added/1/50/50, copy, pushed/2/20/20 other/1/90/90",
        "original, pushed/2/20/20 ddl, copy, pushed/2/20/20",
        "copy, pushed/9/90/90, original, pushed/2/20/20"
    })
    void newestBackupIsRefusedIfItLacksChangesOfAnotherCluster(
            String olderId, String olderHistory, String newerId, String newerHistory) throws Exception {
        writeBackup(olderId, olderHistory);
        writeBackup(newerId, newerHistory);

        assertThatThrownBy(() -> new BackupChooser(backups).chooseBackup(null))
                .hasMessageContainingAll("--backup", backups.listNames().getFirst());
    }

    @ParameterizedTest
    @CsvSource({
        "original, pushed/2/20/20, copy, pushed/2/20/20",
        "original, pushed/2/20/90, copy, pushed/2/20/20",
        "original, pushed/2/20/20, copy, pushed/9/90/90 added/1/90/90",
        "original, pushed/2/20/20 dropped/1/5/10, copy, pushed/9/90/90 ddl ddl",
        "original, postgres/9/50/50, copy, postgres/4/90/90",
        "copy, pushed/9/50/50 ddl, original, pushed/2/20/90"
    })
    void newestBackupIsChosenIfNoSourceIsBehind(
            String olderId, String olderHistory, String newerId, String newerHistory) throws Exception {
        writeBackup(olderId, olderHistory);
        writeBackup(newerId, newerHistory);

        assertThat(new BackupChooser(backups).chooseBackup(null))
                .isEqualTo(backups.listNames().getLast());
    }

    /** Each word of {@code history} is a catalog version: "ddl", or a source as NAME/SEQUENCE/COMMIT_MICROS/WATERMARK_MICROS. */
    private void writeBackup(String incarnationId, String history) throws Exception {
        Catalog catalog = Catalog.createInitial("original");
        List<BackupManifest.SourceCut> cuts = new ArrayList<>();
        for (String word : ("silent/1/10/10 " + history).split(" ", -1)) {
            CatalogEditor editor = new CatalogEditor(catalog);
            editor.putNode(new NodeDefinition(1, "localhost", 1, 2, 3, 4, "a", false));
            String[] fields = word.split("/", -1);
            if (word.equals("ddl")) {
                editor.allocateId();
            } else {
                SourceOrigin origin = fields[0].equals("postgres")
                        ? new SourceOrigin("postgres", "", Map.of(), Map.of(), null, 0)
                        : null;
                cuts.add(new BackupManifest.SourceCut(
                        editor.createSource(fields[0], false, origin).id(),
                        encodeSnapshot(Long.parseLong(fields[1]), Long.parseLong(fields[2]), Long.parseLong(fields[3])),
                        List.of()));
            }
            catalog = editor.build();
        }
        BackupManifest manifest =
                new BackupManifest(incarnationId, CatalogStore.encodeCatalog(catalog), CUT_MICROS, cuts, Map.of());
        new BackupUpload(backups, manifest, backups::readChunk).uploadBackup(Instant.EPOCH);
    }

    private static byte[] encodeSnapshot(long sequence, long commitMicros, long watermarkMicros) {
        SourceProgress progress = new SourceProgress(
                sequence,
                commitMicros,
                watermarkMicros,
                0,
                SourceProgress.INITIAL.contact(),
                SourceProgress.INITIAL.position());
        return SourceEntryCodec.encodeSnapshot(new SourceSnapshot(
                new SourceState(progress, false, false, 0, Map.of(), SourceState.INITIAL.epoch(), LoadedSequences.NONE),
                null));
    }
}
