package io.livemirror.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.Grant;
import io.livemirror.catalog.Namespace;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.RoleRights;
import io.livemirror.catalog.TableFile;
import io.livemirror.catalog.WritableTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.vector.Batch;
import io.livemirror.definition.relation.MetadataCache;
import io.livemirror.definition.relation.SearchPath;
import io.livemirror.definition.security.Authorization;
import io.livemirror.definition.setting.SessionSettings;
import io.livemirror.definition.setting.Setting;
import io.livemirror.definition.setting.Settings;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.scan.GatewayTables;
import io.livemirror.execution.scheduler.QueryTask;
import io.livemirror.sql.pgcatalog.CatalogSession;
import io.livemirror.sql.pgcatalog.DatabaseMetadata;
import io.livemirror.sql.pgcatalog.ObjectNames;
import io.livemirror.sql.pgcatalog.PgCatalog;
import io.livemirror.sql.pgcatalog.RelationMetadata;
import io.livemirror.storage.SnapshotPin;
import io.livemirror.system.SessionSignal;
import io.livemirror.system.SystemTables;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The session as one statement's expressions and virtual tables see it. It keeps the values of the statement's start. */
final class StatementContext implements EvaluationContext, CatalogSession, GatewayTables {
    private final SessionState state;
    private final Catalog catalog;
    private final Catalog roleCatalog;
    private final List<Literal> parameters;
    private final Authorization authorization;
    private final RoleDefinition role;
    private final boolean canChangeSettings;
    private final ZoneId timeZone;
    /** An operator of a cursor can start after later statements have changed the session's. */
    private final SessionSettings settings;

    private final SessionSettings.State initialSettings;

    private final long transactionMicros;
    private final long statementMicros;
    private final Map<String, RoleRights> rightsByRoleName = new ConcurrentHashMap<>();

    /** Guards the side effects. Each holder first checks its task, because a thread of a cancelled attempt can outlast that. */
    private final Object effectLock = new Object();

    /** The session's settings before the statement's first change of them. */
    private SessionSettings.@Nullable State unchangedSettings;

    private boolean hasSignalledSession;
    private volatile @Nullable DatabaseMetadata metadata;
    private @Nullable Map<String, Optional<String>> keptSettings;
    private @Nullable SearchPath keptSearchPath;

    StatementContext(SessionState state, Catalog catalog, List<Literal> parameters) {
        this(state, catalog, parameters, null);
    }

    /** {@code owner}, unless it is null, has written the query and replaces the session's roles, as in a REFRESH. */
    StatementContext(SessionState state, Catalog catalog, List<Literal> parameters, @Nullable RoleDefinition owner) {
        this.state = state;
        this.catalog = catalog;
        this.roleCatalog = state.getRoleCatalog();
        this.parameters = parameters;
        this.authorization = owner == null ? state.getAuthorization() : new Authorization(owner, owner);
        this.canChangeSettings = owner == null;
        this.role = authorization.currentRole();
        this.timeZone = state.getTimeZone();
        this.settings = state.settings.copySettings();
        this.initialSettings = settings.getState();
        this.transactionMicros = state.transaction.getStartMicros();
        this.statementMicros = state.transaction.getStatementTimestampMicros(state.activity.getStartMicros());
    }

    /** Makes each setting keep the value of its first use, because the commit evaluates the expressions of DDL again. */
    StatementContext keepSettings() {
        keptSettings = new HashMap<>();
        keptSearchPath = state.getSearchPath(settings);
        return this;
    }

    List<Batch> readVirtualTable(String qualifiedName) {
        return SystemTables.hasTable(qualifiedName)
                ? state.service.systemTables.readTable(qualifiedName, roleCatalog, role)
                : PgCatalog.readRelation(qualifiedName, this);
    }

    @Override
    public SnapshotPin pinTable(int tableId) {
        return state.service
                .environment
                .tableFiles()
                .pinTable(
                        Objects.requireNonNull(catalog.getWorkspaces().tables().get(tableId)));
    }

    @Override
    public ZoneId getTimeZone() {
        return timeZone;
    }

    @Override
    public long getTransactionTimestampMicros() {
        return transactionMicros;
    }

    @Override
    public long getStatementTimestampMicros() {
        return statementMicros;
    }

    @Override
    public Literal getParameter(int index) {
        return parameters.get(index);
    }

    @Override
    public @Nullable String findSetting(String name) {
        return keptSettings == null
                ? state.findSettingText(name, settings)
                : keptSettings
                        .computeIfAbsent(name, _ -> Optional.ofNullable(state.findSettingText(name, settings)))
                        .orElse(null);
    }

    @Override
    public long resolveObjectOid(TypeKind kind, String name) {
        return new ObjectNames(this).resolveOid(kind, name);
    }

    @Override
    public @Nullable String findObjectName(TypeKind kind, long oid) {
        return new ObjectNames(this).findName(kind, oid);
    }

    @Override
    public <T> T getService(Class<T> serviceClass) {
        return serviceClass.cast(this);
    }

    @Override
    public DatabaseMetadata getMetadata() {
        DatabaseMetadata current = metadata;
        if (current == null) {
            current = state.service.metadataCache.getMetadata(catalog);
            metadata = current;
        }
        return current;
    }

    @Override
    public String getCurrentRoleName() {
        return role.name();
    }

    @Override
    public String getSessionRoleName() {
        return state.activity.getRoleName();
    }

    @Override
    public int getProcessId() {
        return state.activity.getProcessId();
    }

    @Override
    public List<String> listSearchSchemas() {
        return Objects.requireNonNullElseGet(keptSearchPath, () -> state.getSearchPath(settings))
                .listExistingSchemas(catalog);
    }

    @Override
    public List<SettingStatus> listSettings() {
        return Settings.listSettings().stream()
                .map(setting -> new SettingStatus(
                        setting.getName(),
                        state.formatSetting(setting, settings),
                        setting.formatDefault(),
                        setting.getTypeName(),
                        setting.isReadOnly(),
                        setting.getDescription()))
                .toList();
    }

    @Override
    public String changeSetting(String name, @Nullable String value, boolean isLocal) {
        if (!canChangeSettings) {
            throw LivemirrorException.createUnsupported("set_config in REFRESH MATERIALIZED VIEW");
        }
        synchronized (effectLock) {
            QueryTask.throwIfCurrentTaskCancelled();
            if (unchangedSettings == null) {
                unchangedSettings = state.settings.getState();
            }
            state.changeSetting(name, value, isLocal);
            Setting<?> setting = Settings.getSetting(name);
            settings.copyValue(
                    setting.equals(Settings.SESSION_AUTHORIZATION) ? Settings.ROLE : setting, state.settings);
            return Objects.requireNonNull(state.findSettingText(name, settings));
        }
    }

    @Override
    public void undoSideEffects() {
        synchronized (effectLock) {
            QueryTask.throwIfCurrentTaskCancelled();
            if (hasSignalledSession) {
                throw new LivemirrorException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the statement lost its memory, its snapshot or its object store, and cannot start again because it has signalled a session; run it again if signals may repeat");
            }
            if (unchangedSettings != null) {
                state.settings.restoreState(unchangedSettings);
                settings.restoreState(initialSettings);
                unchangedSettings = null;
            }
        }
    }

    @Override
    public boolean hasChangedSetting(String name) {
        SessionSettings initial = new SessionSettings();
        initial.restoreState(initialSettings);
        return !Objects.equals(state.findSettingText(name, initial), state.findSettingText(name, settings));
    }

    @Override
    public boolean canSelect(String roleName, RelationMetadata relation, @Nullable String columnName) {
        int relationId = MetadataCache.getObjectId(relation.oid());
        TableSchema table = catalog.findTableSchema(relationId);
        return (table == null || columnName == null)
                ? hasTablePrivilege(roleName, relation, "SELECT")
                : getRights(roleName)
                        .canSelectColumn(
                                relationId,
                                table.columns()
                                        .get(table.findColumnIndex(columnName))
                                        .id());
    }

    @Override
    public boolean hasTablePrivilege(String roleName, RelationMetadata relation, String privilege) {
        int relationId = MetadataCache.getObjectId(relation.oid());
        boolean isWritable = catalog.getWorkspaces().tables().containsKey(relationId);
        return (privilege.equals("SELECT")
                        || (isWritable
                                && Set.of("INSERT", "UPDATE", "DELETE", "TRUNCATE", "MAINTAIN")
                                        .contains(privilege)))
                && (relationId == 0
                        || getRights(roleName).hasPrivilege(relationId, Grant.Privilege.valueOf(privilege)));
    }

    @Override
    public boolean hasNamespacePrivilege(String roleName, @Nullable String schemaName, String privilege) {
        return Stream.of(Namespace.Privilege.values())
                .anyMatch(kind ->
                        kind.name().equals(privilege) && getRights(roleName).hasNamespacePrivilege(schemaName, kind));
    }

    @Override
    public boolean hasRightsOf(String roleName, long groupOid) {
        return getRights(roleName).hasRightsOf(MetadataCache.getObjectId(groupOid));
    }

    private @Nullable WritableTable findWritableTable(RelationMetadata relation) {
        return catalog.getWorkspaces().tables().get(MetadataCache.getObjectId(relation.oid()));
    }

    private boolean isSubjectToPolicies(RelationMetadata relation) {
        int tableId = MetadataCache.getObjectId(relation.oid());
        return roleCatalog.getAccess().getRowSecurity(tableId).isEnabled()
                && new RoleRights(roleCatalog, role).isSubjectToPolicies(tableId);
    }

    private RoleRights getRights(String roleName) {
        return rightsByRoleName.computeIfAbsent(
                roleName,
                _ -> new RoleRights(
                        catalog,
                        roleName.equals(role.name())
                                ? role
                                : Objects.requireNonNullElse(catalog.findRole(roleName), RoleDefinition.EMPTY_PUBLIC)));
    }

    @Override
    public long estimateRowCount(RelationMetadata relation) {
        if (isSubjectToPolicies(relation)) {
            return -1;
        }
        WritableTable table = findWritableTable(relation);
        return table != null
                ? table.countRows()
                : state.service
                        .statistics
                        .getStatistics(MetadataCache.getObjectId(relation.oid()))
                        .rowCount();
    }

    @Override
    public long estimateByteCount(RelationMetadata relation) {
        if (isSubjectToPolicies(relation)) {
            return 0;
        }
        WritableTable table = findWritableTable(relation);
        return table != null
                ? TableFile.sumBytes(table.files())
                : state.service.statistics.getFileBytes(MetadataCache.getObjectId(relation.oid()));
    }

    @Override
    public boolean signalSession(int processId, boolean terminatesSession, @Nullable Long statementStartMicros) {
        // A cursor or a long query gets here long after its start.
        RoleDefinition sender =
                authorization.reloadRoles(state.getRoleCatalog()).currentRole();
        SessionSignal signal = new SessionSignal(
                processId,
                null,
                sender.administrator() ? null : sender.name(),
                sender.administrator() ? null : sender.id(),
                terminatesSession,
                statementStartMicros);
        synchronized (effectLock) {
            QueryTask.throwIfCurrentTaskCancelled();
            hasSignalledSession = true;
        }
        SessionSignal.Result result = state.service.statusExchange.sendSignal(signal);
        if (result == SessionSignal.Result.DENIED) {
            throw new LivemirrorException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "permission denied: only a superuser can signal another role's session");
        }
        return result == SessionSignal.Result.DELIVERED;
    }
}
