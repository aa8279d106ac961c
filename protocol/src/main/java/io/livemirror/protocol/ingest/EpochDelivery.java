package io.livemirror.protocol.ingest;

import io.livemirror.protocol.ingest.StreamMessage.Item;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Numbers the items of one epoch, and delivers the unsaved ones to its members. */
final class EpochDelivery {
    final StreamMessage.Opened opened;

    private final SenderNetwork network;
    private final Function<StreamMessage, Envelope> addresser;
    private final List<Member> members;
    private final List<Item> unsavedItems = new ArrayList<>();
    private long unsavedBytes;
    private long savedNumber;
    private long savedBatchCount;

    private static final class Member {
        final int nodeId;
        long sentNumber;
        int rewindCount;

        Member(int nodeId) {
            this.nodeId = nodeId;
        }
    }

    EpochDelivery(StreamMessage.Opened opened, SenderNetwork network, Function<StreamMessage, Envelope> addresser) {
        this.opened = opened;
        this.network = network;
        this.addresser = addresser;
        members = opened.memberIds().stream().map(Member::new).toList();
        savedBatchCount = opened.batchCount();
    }

    long getUnsavedBytes() {
        return unsavedBytes;
    }

    long getSavedNumber() {
        return savedNumber;
    }

    void addItem(byte kind, byte[] bytes) {
        unsavedItems.add(new Item(opened.epochId(), getLastNumber() + 1, network.getMicros(), kind, bytes));
        unsavedBytes += unsavedItems.getLast().computeSize();
    }

    /** Returns the number of the stream's batches up to the item with {@code number}, which is at least the saved one. */
    long countBatches(long number) {
        long batchCount = savedBatchCount;
        for (int index = 0; index < number - savedNumber; index++) {
            batchCount += unsavedItems.get(index).kind() == Item.BATCH ? 1 : 0;
        }
        return batchCount;
    }

    void discardThrough(long number) {
        savedBatchCount = countBatches(number);
        List<Item> saved = unsavedItems.subList(0, (int) (number - savedNumber));
        saved.forEach(item -> unsavedBytes -= item.computeSize());
        saved.clear();
        savedNumber = number;
    }

    void sendItems() {
        sendItemsTo(members.getFirst());
    }

    void sendPolls() {
        for (Member member : members) {
            network.trySend(
                    member.nodeId,
                    addresser.apply(new StreamMessage.Poll(opened.epochId(), member.sentNumber, member.rewindCount)));
        }
    }

    /** A member that lacks a saved item gets it from the other members, and then asks again. */
    void rewindMember(int nodeId, StreamMessage.Missing missing) {
        for (Member member : members) {
            if (member.nodeId == nodeId
                    && member.rewindCount == missing.rewindCount()
                    && missing.number() > savedNumber) {
                member.rewindCount++;
                member.sentNumber = missing.number() - 1;
            }
        }
    }

    private void sendItemsTo(Member member) {
        for (long number = Math.max(member.sentNumber, savedNumber) + 1; number <= getLastNumber(); number++) {
            if (!network.trySend(member.nodeId, addresser.apply(unsavedItems.get((int) (number - savedNumber - 1))))) {
                return;
            }
            member.sentNumber = number;
        }
    }

    private long getLastNumber() {
        return savedNumber + unsavedItems.size();
    }
}
