package io.livemirror.storage.maintenance;

import io.livemirror.objectstore.ObjectStore.Caching;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.RangeObject;
import io.livemirror.storage.rowgroup.FileData;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.TableStore;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** Replaces the row groups that overlap the range of a file that another replica uploaded. */
final class FileAdoptionTask extends RowGroupReplacement {
    private final RangeObject object;

    FileAdoptionTask(SourceContext context, TableStore table, List<RowGroup> sources, RangeObject object) {
        super(context, table, sources);
        this.object = object;
    }

    boolean isPacked() {
        return object.slice() != null;
    }

    @Override
    protected void createTargets(Consumer<RowGroup> consumer) throws IOException {
        FileData file = FileData.openFile(context.objects(), object, Caching.IMMEDIATE);
        consumer.accept(RowGroup.createForAdoptedFile(file, object, timestamp, sources));
    }

    @Override
    protected void recordInstall(RowGroup installed) {
        table.getCounters().recordInstall(object.name().kind() == ObjectName.Kind.REWRITE, 0);
    }
}
