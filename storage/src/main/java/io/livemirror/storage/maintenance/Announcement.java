package io.livemirror.storage.maintenance;

import io.livemirror.storage.object.RangeObject;
import java.util.List;

/** The data files and index runs that the uploader has installed since its last announcement. */
public record Announcement(List<Upload> uploads) {
    /** One object of one table. */
    public record Upload(int tableId, RangeObject object) {}
}
