package io.livemirror.connector.kafka;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.livemirror.connector.runtime.table.PublishedTable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What one kind of database needs to prove that the applied transactions continue the snapshot: which ones are repeats, that none is
 * missing, and which tables have changed without a record. One thread uses it.
 */
interface StreamTracker extends AutoCloseable {
    /** The part of a {@link KafkaCheckpoint} from which a tracker resumes. Its type name is its format's version. */
    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "format")
    @JsonSubTypes({
        @JsonSubTypes.Type(value = PostgresTracker.Position.class, name = "postgres-1"),
        @JsonSubTypes.Type(value = MysqlTracker.Position.class, name = "mysql-1")
    })
    interface State {
        StreamTracker openTracker(KafkaCluster cluster, DebeziumSettings settings, TopicPosition position);

        Map<String, String> listProblemsByName();
    }

    State captureState();

    /** Returns a number that changes whenever the state must be saved with the open transaction. */
    long getRevision();

    /** Returns whether the transaction of a BEGIN, an END or a change is applied already. */
    boolean containsTransaction(CommitId commit);

    void addTransaction(CommitId commit);

    /** Records a transaction without changes whose END a restart has lost. */
    default void addUnendedTransaction(CommitId begin) {}

    /** Fails if {@code commit}, which counts as applied, shows that the database was restored. */
    void checkRepeat(TopicRecord end, CommitId commit, TransactionMerger merger) throws IOException;

    /** Returns once all DDL up to {@code commit} is accounted for. It fails if a transaction before it can be missing. */
    void proveTransaction(TopicRecord end, CommitId commit, TransactionMerger merger) throws IOException;

    /** Returns whether the snapshot has the transaction that ends with {@code end}, although it does not count as applied. */
    default boolean precedesSnapshot(CommitId end) {
        return false;
    }

    /** Returns whether {@code change} is in the snapshot, although its transaction does not count as applied. */
    default boolean precedesSnapshot(TopicRecord change) {
        return false;
    }

    /** Receives each partition's changes in order. Returns why a new one shows that changes of any table can be missing, or null. */
    @Nullable
    String addChange(TopicRecord change, boolean isRepeat);

    default void addSnapshotRow(TopicRecord row) {}

    /** Returns whether {@link #replayChange} needs the changes that an earlier session has applied after its last checkpoint. */
    default boolean needsReplay() {
        return false;
    }

    default void replayChange(TopicRecord change) {}

    /** Returns the characters that Debezium can have altered in a change of {@code column}, or null. */
    default @Nullable Pattern findAlteredText(RecordShape shape, DebeziumColumn column) {
        return null;
    }

    /** Consumes a record that belongs to no transaction, or returns false if it follows {@code commit}. */
    default boolean applyStatement(TopicRecord statement, CommitId commit, TopicTables tables) {
        return true;
    }

    /** Returns whether the applied transactions include all that the snapshot has seen. */
    boolean hasPassedSnapshot();

    /** Returns why each table fails until the next snapshot, by qualified name. */
    Map<String, String> getProblemsByName();

    /** Makes the table with Debezium's identifier {@code id} fail until the next snapshot. */
    void addProblem(String id, String problem);

    /** Records that the table of {@code shape} has rows. Returns why they cannot be mirrored, or null. */
    @Nullable
    String addShape(RecordShape shape);

    /** Returns the database's present tables by {@link TableSuccession}'s identity. */
    Map<String, TableSuccession.TableName> mapNamesByIdentity();

    /** Returns that identity of the table of {@code shape}, or an empty text. */
    String findIdentity(RecordShape shape);

    /** Returns the database's own numbers of the present columns of the table {@code name}, if it has any. */
    default Map<String, Integer> mapColumnNumbers(String name) {
        return Map.of();
    }

    /** Returns whether the snapshot's rows of {@code shape} belong to a table whose changes have another table's name. */
    default boolean isSilent(RecordShape shape) {
        return false;
    }

    /** Returns whether a delete of {@code shape} can have the columns of another index instead of its key. */
    default boolean mayOmitKey(RecordShape shape) {
        return false;
    }

    /** Returns the columns of the table of {@code shape} whose identities the tracker follows by itself. */
    default Set<String> listColumnNames(RecordShape shape) {
        return Set.of();
    }

    /** Returns the database's columns of {@code table} that Debezium can have omitted for their types. */
    default List<String> listOmittedColumnNames(PublishedTable table) {
        return List.of();
    }

    /** Returns the first snapshot at which queries can tell whether DDL has changed the table {@code name}, or 0. */
    default long getPendingMicros(String name) {
        return 0;
    }

    @Override
    default void close() {}
}
