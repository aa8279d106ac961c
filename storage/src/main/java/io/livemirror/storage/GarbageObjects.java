package io.livemirror.storage;

import io.livemirror.storage.object.CommittedCheckpoints;
import io.livemirror.storage.object.ObjectName;
import java.util.Set;

/**
 * The objects that neither a committed checkpoint nor any later one references.
 *
 * @param checkpointName is the committed checkpoint. Every older manifest is garbage, also while a slow job keeps {@code
 *     firstRetainedName} low, because the objects that such a manifest references are.
 * @param horizon is the oldest snapshot that the checkpoint holds
 * @param committedCheckpoints those of the uploader, from which the listing of the garbage removes the deleted manifests
 */
public record GarbageObjects(
        ObjectName checkpointName,
        ObjectName firstRetainedName,
        Set<ObjectName> referencedNames,
        long horizon,
        CommittedCheckpoints committedCheckpoints) {
    public boolean containsName(ObjectName name) {
        ObjectName endName = name.kind() == ObjectName.Kind.CHECKPOINT ? checkpointName : firstRetainedName;
        return name.compareTo(endName) < 0 && !referencedNames.contains(name);
    }
}
