package io.livemirror.log.raft;

import io.livemirror.log.wal.Fields;
import io.livemirror.log.wal.LogEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Encodes the messages of many groups as one transport message: a format version, then each message. */
final class MessageCodec {
    private static final byte VERSION = 1;
    private static final byte APPEND = 1;
    private static final byte APPEND_RESULT = 2;
    private static final byte VOTE_REQUEST = 3;
    private static final byte VOTE_RESULT = 4;
    private static final byte TAKE_LEADERSHIP = 5;
    private static final byte REMOVE = 6;
    private static final byte NOTICE = 7;
    private static final byte RELAY = 8;
    private static final byte WITNESS = 9;

    /** Marks the type of a message whose fields follow a digest. Only logs at feature level 2 have digests. */
    private static final int DIGEST_FLAG = 0x10;

    /** Marks the type of a vote that ends with {@link TailDigests}. */
    private static final int TAIL_FLAG = 0x20;

    /** Marks the type of an unsynced vote. */
    private static final int UNSYNCED_FLAG = 0x40;

    private static final int MAX_FIXED_BYTES = 72;

    private MessageCodec() {}

    static int computeMaximumBytes(Message message) {
        int byteCount = MAX_FIXED_BYTES;
        if (message instanceof Message.VoteResult result) {
            byteCount += countEntryBytes(result.missingEntries());
            TailDigests tail = result.tail();
            byteCount += tail == null ? 0 : tail.getEncodedBytes();
        } else if (message instanceof Message.Relay relay) {
            byteCount += countEntryBytes(relay.entries());
        } else if (message instanceof Message.Append append) {
            byteCount += countEntryBytes(append.entries());
            Snapshot snapshot = append.snapshot();
            byteCount += snapshot == null ? 0 : snapshot.getEncodedBytes();
        }
        return byteCount;
    }

    static void encode(List<Message> messages, ByteBuffer target) {
        target.put(VERSION);
        for (Message message : messages) {
            target.putInt(message.groupId()).putLong(message.term());
            encodeFields(message, target);
        }
    }

    static List<Message> decode(ByteBuffer source) {
        byte version = source.get();
        if (version != VERSION) {
            throw new IllegalArgumentException(
                    "log message has formatVersion=%d, expected %d".formatted(version, VERSION));
        }
        List<Message> messages = new ArrayList<>();
        while (source.hasRemaining()) {
            messages.add(decodeFields(source.getInt(), source.getLong(), source));
        }
        return messages;
    }

    private static void encodeFields(Message message, ByteBuffer target) {
        switch (message) {
            case Message.Append append -> encodeAppend(append, target);
            case Message.AppendResult result -> {
                putType(target, APPEND_RESULT, result)
                        .putLong(result.sequence())
                        .putLong(result.incarnation());
                Fields.putBoolean(target, result.accepted());
                target.putLong(result.index()).putLong(result.indexTerm()).putInt(result.flags());
            }
            case Message.VoteRequest request -> {
                putType(target, VOTE_REQUEST, request).putLong(request.electionId());
                Fields.putBoolean(target, request.preVote());
                target.putLong(request.lastIndex()).putLong(request.lastTerm());
                if (request.digest() != 0) {
                    target.putLong(request.firstDigestIndex());
                }
            }
            case Message.VoteResult result -> {
                TailDigests tail = result.tail();
                int typeFlags = (tail == null ? 0 : TAIL_FLAG) | (result.unsynced() ? UNSYNCED_FLAG : 0);
                putType(target, VOTE_RESULT | typeFlags, result).putLong(result.electionId());
                Fields.putBoolean(target, result.granted());
                Fields.putBoolean(target, result.confirmed());
                Fields.putBoolean(target, result.blank());
                Fields.putBoolean(target, result.learner());
                encodeEntries(result.missingEntries(), target);
                if (tail != null) {
                    tail.encode(target);
                }
            }
            case Message.Notice notice ->
                putType(target, NOTICE, notice)
                        .putLong(notice.durableIndex())
                        .putLong(notice.lastIndex())
                        .putInt(notice.flags());
            case Message.Relay relay ->
                encodeEntries(relay.entries(), putType(target, RELAY, relay).putLong(relay.previousIndex()));
            case Message.Witness witness ->
                target.put(WITNESS).putLong(witness.sequence()).putLong(witness.abstentionIndex());
            case Message.TakeLeadership _ -> target.put(TAKE_LEADERSHIP);
            case Message.Remove remove -> target.put(REMOVE).putLong(remove.commitIndex());
        }
    }

    private static ByteBuffer putType(ByteBuffer target, int type, Message message) {
        return message.digest() == 0
                ? target.put((byte) type)
                : target.put((byte) (type | DIGEST_FLAG)).putLong(message.digest());
    }

    private static Message decodeFields(int groupId, long term, ByteBuffer source) {
        byte type = source.get();
        long digest = (type & DIGEST_FLAG) == 0 ? 0 : source.getLong();
        return switch (type & ~(DIGEST_FLAG | TAIL_FLAG | UNSYNCED_FLAG)) {
            case APPEND ->
                new Message.Append(
                        groupId,
                        term,
                        source.getLong(),
                        source.getLong(),
                        source.getLong(),
                        digest,
                        source.getLong(),
                        source.getLong(),
                        Fields.getBoolean(source) ? Snapshot.decode(source) : null,
                        decodeEntries(source));
            case APPEND_RESULT ->
                new Message.AppendResult(
                        groupId,
                        term,
                        source.getLong(),
                        source.getLong(),
                        Fields.getBoolean(source),
                        source.getLong(),
                        source.getLong(),
                        digest,
                        source.getInt());
            case VOTE_REQUEST ->
                new Message.VoteRequest(
                        groupId,
                        term,
                        source.getLong(),
                        Fields.getBoolean(source),
                        source.getLong(),
                        source.getLong(),
                        digest,
                        digest == 0 ? 0 : source.getLong());
            case VOTE_RESULT ->
                new Message.VoteResult(
                        groupId,
                        term,
                        source.getLong(),
                        Fields.getBoolean(source),
                        (type & UNSYNCED_FLAG) != 0,
                        Fields.getBoolean(source),
                        Fields.getBoolean(source),
                        Fields.getBoolean(source),
                        decodeEntries(source),
                        (type & TAIL_FLAG) == 0 ? null : TailDigests.decode(source));
            case NOTICE ->
                new Message.Notice(groupId, term, source.getLong(), digest, source.getLong(), source.getInt());
            case RELAY -> new Message.Relay(groupId, term, source.getLong(), digest, decodeEntries(source));
            case WITNESS -> new Message.Witness(groupId, term, source.getLong(), source.getLong());
            case TAKE_LEADERSHIP -> new Message.TakeLeadership(groupId, term);
            case REMOVE -> new Message.Remove(groupId, term, source.getLong());
            default ->
                throw new IllegalArgumentException("unknown messageType=%d for groupId=%d".formatted(type, groupId));
        };
    }

    private static void encodeAppend(Message.Append append, ByteBuffer target) {
        putType(target, APPEND, append)
                .putLong(append.sequence())
                .putLong(append.previousIndex())
                .putLong(append.previousTerm())
                .putLong(append.commitIndex())
                .putLong(append.confirmedIncarnation());
        Snapshot snapshot = append.snapshot();
        Fields.putBoolean(target, snapshot != null);
        if (snapshot != null) {
            snapshot.encode(target);
        }
        encodeEntries(append.entries(), target);
    }

    private static int countEntryBytes(List<LogEntry> entries) {
        int byteCount = 0;
        for (LogEntry entry : entries) {
            byteCount += entry.getEncodedBytes();
        }
        return byteCount;
    }

    private static void encodeEntries(List<LogEntry> entries, ByteBuffer target) {
        target.putInt(entries.size());
        for (LogEntry entry : entries) {
            entry.encode(target);
        }
    }

    private static List<LogEntry> decodeEntries(ByteBuffer source) {
        List<LogEntry> entries = new ArrayList<>();
        for (int remaining = source.getInt(); remaining > 0; remaining--) {
            entries.add(LogEntry.decode(source));
        }
        return entries;
    }
}
