package io.livemirror.server.node;

import io.livemirror.cluster.identity.StoreSetup;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.io.Disk;
import io.livemirror.core.io.DiskSpace;
import io.livemirror.objectstore.DirectoryObjectStore;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.objectstore.ObjectStoreCheck;
import io.livemirror.objectstore.S3ObjectStore;
import io.livemirror.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** The object store that a node's configuration names. */
public record ConfiguredStore(NodeConfig config) {
    interface SetupAction {
        boolean run(ObjectStore objectStore) throws IOException;
    }

    /** Returns false, and changes nothing, if the store has a cluster. */
    public boolean createCluster() throws IOException {
        return runAction(objectStore -> {
            if (hasCluster(objectStore)) {
                return false;
            }
            ObjectStoreCheck.checkPutIfAbsent(objectStore);
            return new StoreSetup(objectStore).createCluster();
        });
    }

    /** See {@link StoreSetup#confirmCopy}. */
    public void confirmCopy() throws IOException {
        var _ = runAction(objectStore -> {
            new StoreSetup(objectStore).confirmCopy(new ConfiguredStoreLocation(config));
            return true;
        });
    }

    /** Throws if the store has no cluster although the data directory belongs to one. */
    boolean hasCluster(ObjectStore objectStore) throws IOException {
        boolean hasCluster = new StoreSetup(objectStore).hasCluster();
        if (!hasCluster && DataDirectory.hasOwner(config.dataDirectory())) {
            throw new LivemirrorException(
                    SqlState.CONFIG_FILE_ERROR,
                    "data_directory %s belongs to a cluster, and object_store has none; mount or correct object_store"
                            .formatted(config.dataDirectory()));
        }
        return hasCluster;
    }

    ObjectStore openStore(Path cacheDirectory, DiskSpace diskSpace) throws IOException {
        return config.s3() == null
                ? new DirectoryObjectStore(Objects.requireNonNull(config.objectDirectory()))
                : new S3ObjectStore(config.s3(), cacheDirectory, diskSpace);
    }

    /** Uses a cache of its own, because a running node can have the data directory. */
    boolean runAction(SetupAction action) throws IOException {
        Path cacheDirectory = Files.createTempDirectory("livemirror-cache");
        try (ObjectStore objectStore = openStore(cacheDirectory, DiskSpace.UNLIMITED)) {
            return action.run(objectStore);
        } finally {
            Disk.LOCAL.deleteRecursively(cacheDirectory);
        }
    }
}
