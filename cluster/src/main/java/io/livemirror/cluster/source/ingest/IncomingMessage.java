package io.livemirror.cluster.source.ingest;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.source.SenderLink;
import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.core.time.ChangeStage;
import io.livemirror.protocol.ingest.Envelope;
import io.livemirror.protocol.ingest.IngestMessage;
import io.livemirror.protocol.ingest.StreamMessage;
import org.jspecify.annotations.Nullable;

/** A sender's message, prepared on a network thread for the log thread. */
public final class IncomingMessage {
    final SenderLink link;
    final Envelope envelope;
    final @Nullable IncomingBatch batch;

    /** When this node had read it, on the steady clock. */
    final long arrivalMicros;

    /**
     * Validates a small batch.
     *
     * @param clockOffsetMicros converts the sender's clock to a time on the steady clock that is not too late. A member
     *     that receives a batch late must not take it for a recent contact.
     */
    public IncomingMessage(
            SenderLink link,
            Envelope envelope,
            long clockOffsetMicros,
            long arrivalMicros,
            boolean keepsDecoded,
            IngestEnvironment environment) {
        this.link = link;
        this.envelope = envelope;
        this.arrivalMicros = arrivalMicros;
        if (envelope.message() instanceof StreamMessage.Item item && item.kind() == StreamMessage.Item.BATCH) {

            long createdMicros = Math.min(item.createdMicros() + clockOffsetMicros, arrivalMicros);
            ChangeStage.DELIVERY.recordDelay(1_000 * (arrivalMicros - createdMicros), envelope.sourceId());
            batch = new IncomingBatch(item.bytes(), SenderPosition.NONE, createdMicros);
            batch.arrivalMicros = arrivalMicros;
            batch.validateIfSmall(environment.catalogs().getCatalog(), keepsDecoded);
        } else {
            batch = null;
        }
    }

    public int getSourceId() {
        return envelope.sourceId();
    }

    public boolean hasBatch() {
        return batch != null;
    }

    /** Answers on a node that holds no log of the source. */
    public void redirectSender(Catalog catalog) {
        SourceDefinition source = catalog.sources().get(getSourceId());
        if (source == null && getSourceId() < catalog.nextId()) {
            sendReply(new StreamMessage.Rejected(
                    catalog.version(), IngestMessage.Failure.fromException(IngestErrors.createDropped(getSourceId()))));
        } else if (source != null && envelope.message() instanceof StreamMessage.OpenRequest) {
            sendReply(new StreamMessage.Redirect(source.placement().logNodeIds()));
        }
    }

    private void sendReply(StreamMessage reply) {
        link.sendMessage(new Envelope(envelope.sourceId(), envelope.senderId(), reply));
    }
}
