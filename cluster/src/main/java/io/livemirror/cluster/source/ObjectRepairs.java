package io.livemirror.cluster.source;

import io.livemirror.cluster.source.replay.ReplayEnvironment;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.Transport;
import io.livemirror.storage.object.ObjectName;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repairs corrupt objects from the caches of the nodes that serve their source. A request is a source id and a name. */
final class ObjectRepairs {
    private static final Logger LOGGER = LoggerFactory.getLogger(ObjectRepairs.class);

    private final Transport transport;
    private final ReplayEnvironment environment;

    ObjectRepairs(Transport transport, ReplayEnvironment environment) {
        this.transport = transport;
        this.environment = environment;
        transport.register(Channel.REPAIR, (_, request) -> {
            int sourceId = request.getInt();
            ObjectName name =
                    ObjectName.parseName(StandardCharsets.UTF_8.decode(request).toString());
            if (name != null) {
                environment.restoreExecutor().execute(() -> tryRepair(sourceId, name));
            }
        });
    }

    /** Runs {@code onResolved} on the log thread if the object is valid or gone. Otherwise asks {@code nodeIds} for it. */
    void startRepair(int sourceId, ObjectName name, List<Integer> nodeIds, Runnable onResolved) {
        environment.restoreExecutor().execute(() -> {
            if (tryRepair(sourceId, name)) {
                environment.logExecutor().execute(onResolved);
                return;
            }
            ByteBuffer header = ByteBuffer.allocate(Integer.BYTES).putInt(0, sourceId);
            ByteBuffer encodedName = StandardCharsets.UTF_8.encode(name.toString());
            nodeIds.stream()
                    .filter(nodeId -> nodeId != transport.getLocalNodeId())
                    .forEach(nodeId -> transport.send(nodeId, Channel.REPAIR, header, encodedName));
        });
    }

    private boolean tryRepair(int sourceId, ObjectName name) {
        try {
            return environment.storage().repairObject(sourceId, name);
        } catch (NoSuchFileException e) {
            // A later checkpoint no longer needs it.
            return true;
        } catch (IOException | LivemirrorException e) {
            LOGGER.warn("Cannot check object={} of sourceId={}: {}", name, sourceId, e.toString());
            return false;
        }
    }
}
