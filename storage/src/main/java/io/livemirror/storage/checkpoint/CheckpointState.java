package io.livemirror.storage.checkpoint;

import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.storage.GarbageObjects;
import io.livemirror.storage.TableSet;
import io.livemirror.storage.maintenance.AdoptionQueue;
import io.livemirror.storage.maintenance.Announcement;
import io.livemirror.storage.object.CommittedCheckpoints;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.RangeObject;
import io.livemirror.storage.object.SourceObjects;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.table.SchemaInterner;
import io.livemirror.storage.table.SourceTables;
import io.livemirror.storage.table.TableStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The tables and objects of a checkpoint, as its listings add up. It advances to a later checkpoint of the same chain by
 * reading only the new listings. One thread at a time uses it, except for {@link #getReferencedNames}.
 */
final class CheckpointState {
    /** The files of a pack are written again once they are less than this fraction of it. */
    private static final int MIN_LIVE_PACK_DIVISOR = 4;

    private static final int MAX_MOVED_FILE_COUNT = 1024;

    private final Map<Integer, Table> tablesById = new TreeMap<>();
    private final Set<ObjectName> referencedNames = ConcurrentHashMap.newKeySet();
    private final Map<ObjectName, Pack> packsByName = new HashMap<>();
    private final Set<Pack> sparsePacks = new LinkedHashSet<>();

    /** The objects that have been listed since {@link #listNeededObjects} last found them unneeded. */
    private final Set<Announcement.Upload> recentUploads = new LinkedHashSet<>();

    private Set<ObjectName> metadataNames = Set.of();
    private ObjectName name;
    private Manifest manifest;

    /** One table. Its entry is the latest, of which only the state is complete. */
    static final class Table {
        final NavigableMap<Long, RangeObject> filesByFirstRowId = new TreeMap<>();
        final Set<RangeObject> runs = new TreeSet<>(Comparator.comparing(RangeObject::name));
        Listing.Entry entry;
        private @Nullable TableSchema schema;

        private Table(Listing.Entry entry) {
            this.entry = entry;
        }

        TableSchema getSchema() {
            return Objects.requireNonNull(schema);
        }

        Listing.Entry createCompleteEntry() {
            return new Listing.Entry(
                    entry.id(),
                    schema,
                    entry.nextRowId(),
                    entry.epochs(),
                    List.copyOf(filesByFirstRowId.values()),
                    List.copyOf(runs),
                    List.of(),
                    entry.corruptObject());
        }
    }

    private static final class Pack {
        final Set<Announcement.Upload> files = new LinkedHashSet<>();
        long liveBytes;
    }

    private CheckpointState(ObjectName name, Manifest manifest) {
        this.name = name;
        this.manifest = manifest;
    }

    /** Returns {@code earlier} after updating it, if its chain leads to this checkpoint. A failure leaves it unchanged. */
    static CheckpointState readCheckpoint(SourceObjects objects, ObjectName name, @Nullable CheckpointState earlier)
            throws IOException {
        Manifest manifest = Manifest.readManifest(objects, name);
        List<ObjectName> names = manifest.listingObjects();
        // Other tables can still have files in a pack that a deferral no longer references.
        int knownCount = earlier == null
                        || earlier.manifest.listingObjects().isEmpty()
                        || !manifest.listDeferredNames().containsAll(earlier.manifest.listDeferredNames())
                ? 0
                : names.lastIndexOf(earlier.manifest.listingObjects().getLast()) + 1;
        boolean isNew = earlier == null || knownCount == 0;
        CheckpointState state = earlier == null || isNew ? new CheckpointState(name, manifest) : earlier;
        List<Listing> listings = new ArrayList<>();
        // A new state takes each listing at once: while the horizon stands still, a chain has no bound.
        Consumer<Listing> consumer = isNew ? state::applyListing : listings::add;
        consumer.accept(new Listing(manifest.tables()));
        objects.<ObjectName, Listing>openObjects(
                names.subList(knownCount, names.size()),
                listingName -> ObjectEnvelope.decodeJson(
                        Manifest.openRequired(objects, name, listingName, objects::readObjectOrCopy),
                        Listing.class,
                        objects.formatKey(listingName)),
                consumer);
        listings.forEach(state::applyListing);
        state.applyManifest(name, manifest);
        return state;
    }

    private void applyListing(Listing listing) {
        listing.tables().forEach(this::applyEntry);
    }

    private void applyEntry(Listing.Entry entry) {
        Table table = tablesById.computeIfAbsent(entry.id(), _ -> new Table(entry));
        table.entry = new Listing.Entry(
                entry.id(),
                null,
                entry.nextRowId(),
                entry.epochs(),
                List.of(),
                List.of(),
                List.of(),
                entry.corruptObject());
        if (entry.schema() != null) {
            table.schema = SchemaInterner.internSchema(entry.schema());
        }
        entry.removed().forEach(object -> removeObject(table, object));
        for (RangeObject file : entry.files()) {
            if (table.filesByFirstRowId.putIfAbsent(file.firstRowId(), file) == null) {
                addReference(new Announcement.Upload(entry.id(), file));
            }
        }
        for (RangeObject run : entry.runs()) {
            if (table.runs.add(run)) {
                addReference(new Announcement.Upload(entry.id(), run));
            }
        }
    }

    private void applyManifest(ObjectName newName, Manifest newManifest) {
        name = newName;
        manifest = newManifest;
        for (int tableId : manifest.droppedTableIds()) {
            Table table = tablesById.remove(tableId);
            if (table != null) {
                List.copyOf(table.filesByFirstRowId.values()).forEach(file -> removeObject(table, file));
                List.copyOf(table.runs).forEach(run -> removeObject(table, run));
            }
        }
        Set<ObjectName> previousNames = metadataNames;
        metadataNames = new HashSet<>(manifest.deletionObjects());
        metadataNames.addAll(manifest.listingObjects());
        metadataNames.addAll(manifest.listDeferredNames());
        referencedNames.addAll(metadataNames);
        previousNames.stream().filter(Predicate.not(metadataNames::contains)).forEach(referencedNames::remove);
    }

    private void addReference(Announcement.Upload upload) {
        recentUploads.add(upload);
        referencedNames.add(upload.object().name());
        RangeObject.Slice slice = upload.object().slice();
        if (slice != null) {
            Pack pack = packsByName.computeIfAbsent(upload.object().name(), _ -> new Pack());
            pack.files.add(upload);
            resizePack(pack, slice.byteCount(), slice.packByteCount());
        }
    }

    /** The oldest listings of a chain remove objects that only deleted listings had. */
    private void removeObject(Table table, RangeObject object) {
        if (!table.filesByFirstRowId.remove(object.firstRowId(), object) && !table.runs.remove(object)) {
            return;
        }
        Announcement.Upload upload = new Announcement.Upload(table.entry.id(), object);
        recentUploads.remove(upload);
        RangeObject.Slice slice = object.slice();
        if (slice != null) {
            Pack pack = Objects.requireNonNull(packsByName.get(object.name()));
            pack.files.remove(upload);
            resizePack(pack, -slice.byteCount(), slice.packByteCount());
            if (!pack.files.isEmpty()) {
                return;
            }
            packsByName.remove(object.name());
        }
        referencedNames.remove(object.name());
    }

    private void resizePack(Pack pack, long addedBytes, long packByteCount) {
        pack.liveBytes += addedBytes;
        if (pack.liveBytes > 0 && pack.liveBytes < packByteCount / MIN_LIVE_PACK_DIVISOR) {
            sparsePacks.add(pack);
        } else {
            sparsePacks.remove(pack);
        }
    }

    ObjectName getName() {
        return name;
    }

    Manifest getManifest() {
        return manifest;
    }

    Collection<Table> getTables() {
        return tablesById.values();
    }

    /** Returns the objects that a restore reads, except the manifest. The set is thread-safe, and advances with this. */
    Set<ObjectName> getReferencedNames() {
        return referencedNames;
    }

    /** Returns the objects that a pin of {@code tables} needs. Earlier releases, whose pins have all tables, require the index too. */
    Set<ObjectName> listPinnedNames(TableSet tables) {
        if (tables.equals(TableSet.ALL)) {
            return referencedNames;
        }
        Set<ObjectName> names = new HashSet<>(metadataNames);
        tablesById.forEach((tableId, table) -> {
            if (tables.containsTable(tableId)) {
                table.filesByFirstRowId.values().forEach(file -> names.add(file.name()));
            }
        });
        return names;
    }

    /** Returns the first name that this checkpoint does not make garbage by omitting it. */
    ObjectName getFirstRetainedName() {
        return new ObjectName(name.uploadTerm(), manifest.firstRetainedNumber(), name.kind());
    }

    /** Returns what the commit of this checkpoint makes garbage, in time proportional to its objects. */
    GarbageObjects describeGarbage(CommittedCheckpoints committedCheckpoints) {
        return new GarbageObjects(
                name, getFirstRetainedName(), new HashSet<>(referencedNames), manifest.horizon(), committedCheckpoints);
    }

    /** Returns files that keep a mostly replaced pack from being deleted. */
    List<Announcement.Upload> listSparselyPackedFiles() {
        return sparsePacks.stream()
                .flatMap(pack -> pack.files.stream())
                .limit(MAX_MOVED_FILE_COUNT)
                .toList();
    }

    /** Returns the objects that {@code stores} should adopt: new ones, and those that would replace a local row group. */
    List<Announcement.Upload> listNeededObjects(SourceTables stores) {
        for (TableStore store : stores.getTables()) {
            Table table = tablesById.get(store.getId());
            if (table != null) {
                store.getTracker().listLocalGroups().forEach(group -> addOverlappingFiles(table, group));
            }
        }
        recentUploads.removeIf(upload -> {
            TableStore store = stores.findTable(upload.tableId());
            return store == null || !AdoptionQueue.isNeeded(store.getVersion(), upload.object());
        });
        return List.copyOf(recentUploads);
    }

    private void addOverlappingFiles(Table table, RowGroup group) {
        for (var entry = table.filesByFirstRowId.lowerEntry(group.getEndRowId());
                entry != null && entry.getValue().endRowId() > group.getFirstRowId();
                entry = table.filesByFirstRowId.lowerEntry(entry.getKey())) {
            recentUploads.add(new Announcement.Upload(table.entry.id(), entry.getValue()));
        }
    }
}
