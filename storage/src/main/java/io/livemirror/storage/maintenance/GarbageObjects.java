package io.livemirror.storage.maintenance;

import io.livemirror.storage.object.ObjectName;
import java.util.Set;

/**
 * The objects that are deleted once a checkpoint is committed.
 *
 * @param horizon is the checkpoint's. Its files hold every row that is not deleted at that timestamp.
 */
public record GarbageObjects(ObjectName firstRetainedName, Set<ObjectName> referencedNames, long horizon) {
    public boolean containsName(ObjectName name) {
        return name.compareTo(firstRetainedName) < 0 && !referencedNames.contains(name);
    }
}
