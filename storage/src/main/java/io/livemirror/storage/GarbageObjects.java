package io.livemirror.storage;

import io.livemirror.storage.object.ObjectName;
import java.util.Set;

/**
 * The objects that neither a committed checkpoint nor any later one references.
 *
 * @param horizon is the oldest snapshot that the checkpoint holds
 */
public record GarbageObjects(ObjectName firstRetainedName, Set<ObjectName> referencedNames, long horizon) {
    public boolean containsName(ObjectName name) {
        return name.compareTo(firstRetainedName) < 0 && !referencedNames.contains(name);
    }
}
