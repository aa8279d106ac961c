package io.livemirror.storage.checkpoint;

import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.RangeObject;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Tables that a checkpoint holds as an earlier state and the changes since, because its writer could not read one of their files.
 *
 * @param tables each with its schema, and all files and runs of that state
 * @param deletionObjects those of the checkpoint that had that state, oldest first
 * @param changeObjects oldest first. They can also have records of other tables.
 */
record Deferral(List<Listing.Entry> tables, List<ObjectName> deletionObjects, List<ObjectName> changeObjects) {
    Stream<ObjectName> streamReferencedNames() {
        return Stream.concat(
                tables.stream()
                        .flatMap(table -> Stream.concat(table.files().stream(), table.runs().stream()))
                        .map(RangeObject::name),
                Stream.concat(deletionObjects.stream(), changeObjects.stream()));
    }

    /** Returns {@code deferrals} with only the tables whose ids {@code isKept} accepts. */
    static List<Deferral> selectTables(List<Deferral> deferrals, IntPredicate isKept) {
        return deferrals.stream()
                .map(deferral -> new Deferral(
                        deferral.tables.stream()
                                .filter(table -> isKept.test(table.id()))
                                .toList(),
                        deferral.deletionObjects,
                        deferral.changeObjects))
                .filter(deferral -> !deferral.tables.isEmpty())
                .toList();
    }

    Deferral appendChanges(List<ObjectName> names) {
        return new Deferral(
                tables,
                deletionObjects,
                Stream.concat(changeObjects.stream(), names.stream()).toList());
    }
}
