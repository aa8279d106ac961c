package io.livemirror.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.RoleRights;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.definition.relation.SearchPath;
import io.livemirror.definition.security.Authorization;
import io.livemirror.definition.setting.SessionSettings;
import io.livemirror.definition.setting.Setting;
import io.livemirror.definition.setting.Settings;
import io.livemirror.query.ResultSnapshot;
import java.time.ZoneId;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the parts of one session share: its role, settings, transaction, named objects and client. */
final class SessionState {
    private static final String NO_ROLE = "none";

    final SqlService service;
    final SessionActivity activity;
    final ResultReceiver receiver;
    final SessionSettings settings = new SessionSettings();
    final SessionMemory memory;
    final SessionObjects objects;
    final Transaction transaction;
    final RepeatedReads repeatedReads = new RepeatedReads();

    private final int sessionRoleId;
    private String snapshotText = "";
    /** Whether the node opened this session for its own work, which the query history omits. No client can set it. */
    boolean isInternal;
    /** Whether the session runs one of the console's fixed queries, which {@code max_running_queries} does not count. */
    boolean isMonitoring;
    /** The query that the client has had described, until it runs any statement. */
    @Nullable
    PreparedStatement describedQuery;

    SessionState(
            SqlService service,
            RoleDefinition role,
            Map<String, String> initialSettings,
            SessionActivity activity,
            ResultReceiver receiver) {
        this.service = service;
        this.activity = activity;
        this.receiver = receiver;
        this.sessionRoleId = role.id();
        this.memory = new SessionMemory(service, activity, SessionResources.resolve(service, role.id(), role.id()));
        this.objects = new SessionObjects(memory);
        this.transaction = new Transaction(service, settings, objects, activity, memory, this::sendWarning);
        // In the order of the keys, max_staleness overrides livemirror.max_staleness.
        new TreeMap<>(role.settings()).forEach((key, value) -> {
            Setting<?> setting = Settings.findStoredSetting(key);
            if (setting != null) {
                settings.setInitialValue(setting, Settings.decodeRoleValue(key, value));
            }
        });
        initialSettings.forEach((name, value) -> settings.setInitialValue(Settings.getSetting(name), value));
        getCurrentRole();
    }

    ZoneId getTimeZone() {
        return settings.getValue(Settings.TIME_ZONE).zone();
    }

    SearchPath getSearchPath() {
        return getSearchPath(settings);
    }

    SearchPath getSearchPath(SessionSettings values) {
        String roleName = values.getValue(Settings.ROLE);
        SearchPath path = SearchPath.fromSetting(
                values.getValue(Settings.SEARCH_PATH).names(),
                roleName.equals(NO_ROLE) ? activity.getRoleName() : roleName);
        Catalog catalog = transaction.getNewestCatalog();
        RoleDefinition role = catalog.getAccess().schemas().isEmpty() ? null : findRole(catalog, roleName);
        return role == null ? path : path.retainUsableSchemas(new RoleRights(catalog, role));
    }

    /** Returns the role whose rights apply. They are read anew each time, so a REVOKE affects open sessions. */
    RoleDefinition getCurrentRole() {
        return getAuthorization().currentRole();
    }

    /** Looks up the resource group for the next statement, which also works after the session's role has been dropped. */
    SessionResources resolveResources() {
        RoleDefinition role =
                findRole(service.environment.catalogService().getCatalog(), settings.getValue(Settings.ROLE));
        return SessionResources.resolve(service, sessionRoleId, role == null ? sessionRoleId : role.id());
    }

    Authorization getAuthorization() {
        return authorizeRole(settings.getValue(Settings.ROLE));
    }

    void confirmRights() {
        service.confirmRights();
    }

    /** Returns the newest definition of the role whose rights apply to an open result, whatever SET ROLE has run since. */
    RoleDefinition reauthorizeRole(Authorization earlier) {
        confirmRights();
        // The confirmation can have loaded a newer catalog.
        return earlier.reloadRoles(getRoleCatalog()).currentRole();
    }

    /** Returns the setting's value as SHOW prints it, or null if there is no such setting. */
    @Nullable
    String findSettingText(String name, SessionSettings values) {
        Setting<?> setting = Settings.findSetting(name);
        return setting == null || !values.isDefined(setting) ? null : formatSetting(setting, values);
    }

    String formatSetting(Setting<?> setting) {
        return formatSetting(setting, settings);
    }

    String formatSetting(Setting<?> setting, SessionSettings values) {
        if (setting.equals(Settings.TRANSACTION_ISOLATION)) {
            return transaction.getIsolationLevel();
        } else if (setting.equals(Settings.TRANSACTION_READ_ONLY)) {
            return transaction.isReadOnly() ? "on" : "off";
        } else if (setting.equals(Settings.SNAPSHOT_TIMESTAMP)) {
            return snapshotText;
        } else if (setting.equals(Settings.DEFINITION_VERSION)) {
            return String.valueOf(
                    service.environment.catalogService().getCatalog().definitionVersion());
        } else if (setting.equals(Settings.SESSION_AUTHORIZATION)) {
            return activity.getRoleName();
        } else if (setting.equals(Settings.IS_SUPERUSER)) {
            RoleDefinition role = findRole(getRoleCatalog(), values.getValue(Settings.ROLE));
            return role != null && role.administrator() ? "on" : "off";
        }
        return values.formatValue(setting);
    }

    /** Changes a setting, or resets it if {@code text} is null. */
    void changeSetting(String name, @Nullable String text, boolean isLocal) {
        Setting<?> setting = Settings.getSetting(name);
        if (setting.equals(Settings.TRANSACTION_ISOLATION)) {
            transaction.setIsolationLevel(
                    text == null
                            ? settings.getValue(Settings.DEFAULT_TRANSACTION_ISOLATION)
                            : setting.normalizeValue(text, getTimeZone()));
        } else if (setting.equals(Settings.TRANSACTION_READ_ONLY)) {
            transaction.setReadOnly(text != null && Settings.TRANSACTION_READ_ONLY.parseValue(text, getTimeZone()));
        } else if (setting.equals(Settings.SESSION_AUTHORIZATION)) {
            if (text != null && !text.equals(activity.getRoleName())) {
                throw LivemirrorException.createUnsupported("SET SESSION AUTHORIZATION to another role (use SET ROLE)");
            }
            settings.setValue(Settings.ROLE, NO_ROLE, isLocal);
        } else {
            if (setting.equals(Settings.ROLE) && text != null) {
                authorizeRole(text);
            }
            settings.setValue(setting, text, isLocal);
        }
    }

    /** Tells the client the snapshot of the rows that follow, if they have one. */
    void reportSnapshot(RowSource rows, boolean includesNotice) {
        reportSnapshot(rows.getSnapshotMicros(), includesNotice);
        ResultSnapshot snapshot = rows.findSnapshot();
        if (includesNotice && snapshot != null && snapshot.hasLateSources()) {
            sendNotice("late_sources=" + snapshot.formatLateSources());
        }
    }

    void reportSnapshot(OptionalLong snapshotMicros, boolean includesNotice) {
        if (snapshotMicros.isPresent()) {
            snapshotText = Settings.formatSnapshotTimestamp(snapshotMicros.getAsLong());
            activity.setSnapshot(snapshotMicros.getAsLong());
            if (includesNotice) {
                sendNotice("snapshot_timestamp=" + snapshotText);
            }
            receiver.onSnapshot(snapshotMicros.getAsLong(), snapshotText);
        }
    }

    void sendNotice(String message) {
        String minimum = settings.getValue(Settings.CLIENT_MIN_MESSAGES);
        if (!minimum.equals("warning") && !minimum.equals("error")) {
            receiver.onNotice(new Notice(Notice.Severity.NOTICE, "00000", message));
        }
    }

    void sendWarning(SqlState state, String message) {
        if (!settings.getValue(Settings.CLIENT_MIN_MESSAGES).equals("error")) {
            receiver.onNotice(new Notice(Notice.Severity.WARNING, state.getCode(), message));
        }
    }

    /** Only a superuser's rights come from its uncommitted catalog, in which any other role could outlast a REVOKE. */
    Catalog getRoleCatalog() {
        Catalog committed = service.environment.catalogService().getCatalog();
        RoleDefinition sessionRole = committed.roles().get(sessionRoleId);
        return sessionRole != null && sessionRole.administrator() ? transaction.getNewestCatalog() : committed;
    }

    private @Nullable RoleDefinition findRole(Catalog catalog, String roleName) {
        return roleName.equals(NO_ROLE) ? catalog.roles().get(sessionRoleId) : catalog.findRole(roleName);
    }

    private Authorization authorizeRole(String roleName) {
        Catalog catalog = getRoleCatalog();
        RoleDefinition sessionRole = catalog.roles().get(sessionRoleId);
        if (sessionRole == null) {
            throw new LivemirrorException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                    "role \"" + activity.getRoleName() + "\" was dropped");
        }
        RoleDefinition role = findRole(catalog, roleName);
        if (role == null) {
            throw new LivemirrorException(SqlState.INVALID_PARAMETER_VALUE, "role \"" + roleName + "\" does not exist");
        }
        return Authorization.authorizeRole(catalog, sessionRole, role);
    }
}
