package io.livemirror.storage.maintenance;

import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.object.RangeObject;
import io.livemirror.storage.object.SourceObjects;
import io.livemirror.storage.object.UploadTerm;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Uploads the small data files of a checkpoint or a flush together, so that requests follow the bytes and not the tables. */
public final class PackWriter {
    static final long MAX_FILE_BYTES = 512 << 10;

    /** A replica fetches a pack whole, and keeps it on its disk. */
    private static final long TARGET_PACK_BYTES = 8 << 20;

    private record Member(FileWriteTask flush, long offset, long byteCount) {}

    private PackWriter() {}

    /** Prepares all {@code flushes}. */
    public static void prepareFlushes(SourceObjects objects, UploadTerm term, List<FileWriteTask> flushes)
            throws IOException {
        uploadPacks(objects, term, flushes);
        for (FileWriteTask flush : flushes) {
            flush.prepare();
        }
    }

    /** Uploads the files of the small ones of {@code flushes}, which must still be prepared. */
    static void uploadPacks(SourceObjects objects, UploadTerm term, List<FileWriteTask> flushes) throws IOException {
        Queue<FileWriteTask> smallFlushes = new ArrayDeque<>(flushes);
        smallFlushes.removeIf(flush -> flush.estimateBytes() > MAX_FILE_BYTES);
        while (smallFlushes.size() > 1) {
            uploadPack(objects, term, smallFlushes);
        }
    }

    private static void uploadPack(SourceObjects objects, UploadTerm term, Queue<FileWriteTask> remaining)
            throws IOException {
        try (ObjectOutput output = objects.createOutput()) {
            List<Member> members = new ArrayList<>();
            while (!remaining.isEmpty() && output.getPosition() < TARGET_PACK_BYTES) {
                FileWriteTask flush = remaining.remove();
                long offset = output.getPosition();
                if (flush.writeFile(output)) {
                    members.add(new Member(flush, offset, output.getPosition() - offset));
                }
            }
            if (members.isEmpty()) {
                return;
            }
            long packByteCount = output.getPosition();
            output.writeTrailer();
            ObjectName name = objects.uploadObject(output, term, ObjectName.Kind.PACK);
            for (Member member : members) {
                member.flush.setPack(name, new RangeObject.Slice(member.offset, member.byteCount, packByteCount));
            }
        }
    }
}
