package io.livemirror.definition.setting;

import static io.livemirror.definition.setting.Setting.Flag.READ_ONLY;
import static io.livemirror.definition.setting.Setting.Flag.REPORTED;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.execution.function.PostgresNames;
import io.livemirror.sql.distribution.Distributor;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Every run-time setting. */
public final class Settings {
    /** The value of an optional duration or timestamp that is not set. */
    public static final long OFF = Long.MIN_VALUE;

    /** As a user-defined setting, {@code livemirror.max_staleness} would be accepted and set no limit. */
    private static final String RESERVED_PREFIX = "livemirror.";

    private static final SortedMap<String, Setting<?>> SETTINGS_BY_KEY = new TreeMap<>();
    private static final SettingType<String> ISOLATION_LEVEL =
            SettingType.ofChoice("read uncommitted", "read committed", "repeatable read", "serializable");

    public static final Setting<Long> MAX_STALENESS =
            define("max_staleness", SettingType.OPTIONAL_DURATION, "off", "Refuses a query when the lag exceeds it.");
    public static final Setting<Long> STALENESS_WAIT = define(
            "staleness_wait", SettingType.DURATION, "0", "How long a query waits for a snapshot within max_staleness.");
    public static final Setting<Long> MAX_LATE_SOURCES = define(
            "max_late_sources",
            SettingType.ROW_COUNT,
            "0",
            "How many sources that miss max_staleness a query reads at their own watermarks.");
    public static final Setting<Long> MIN_SNAPSHOT_TIMESTAMP = define(
            "min_snapshot_timestamp",
            SettingType.OPTIONAL_TIMESTAMP,
            "",
            "A query waits for a snapshot at or after it.");
    public static final Setting<Long> AS_OF_TIMESTAMP = define(
            "as_of_timestamp",
            SettingType.OPTIONAL_TIMESTAMP,
            "",
            "Reads the snapshot that an open transaction pins at this timestamp.");
    /** Release 0.5.0 accepts this name as a user-defined one, so a client can set it during an upgrade. */
    public static final Setting<Long> AS_OF_DEFINITION_VERSION = define(
            "livemirror.as_of_definition_version",
            SettingType.ROW_COUNT,
            "0",
            "With as_of_timestamp, a query fails if what it reads was replaced after this definition_version.");

    public static final Setting<String> DEFINITION_VERSION =
            define("definition_version", SettingType.STRING, "", "The version of this node's definitions.", READ_ONLY);
    public static final Setting<Boolean> ROW_SECURITY = define(
            "row_security",
            SettingType.BOOLEAN,
            "on",
            "If off, a query fails instead of being filtered by a row policy.");
    public static final Setting<String> SNAPSHOT_NAME =
            define("snapshot_name", SettingType.STRING, "", "The named snapshot to read; the newest state if empty.");
    public static final Setting<List<String>> SNAPSHOT_SOURCES =
            define("snapshot_sources", SettingType.NAME_LIST, "", "The sources to read; all if empty.");
    public static final Setting<List<String>> EXCLUDED_SOURCES =
            define("excluded_sources", SettingType.NAME_LIST, "", "The sources to leave out.");
    public static final Setting<Boolean> REFERENCE_SOURCES = define(
            "reference_sources", SettingType.BOOLEAN, "on", "Reads a reference table from its reference source only.");
    public static final Setting<Boolean> AGGREGATE_CACHE =
            define("aggregate_cache", SettingType.BOOLEAN, "on", "Reuses the partial aggregates of row groups.");
    public static final Setting<Long> EXCHANGE_MIN_ROWS = define(
            "exchange_min_rows",
            SettingType.ROW_COUNT,
            String.valueOf(Distributor.DEFAULT_MIN_EXCHANGE_ROW_COUNT),
            "The estimated rows from which a join, grouping or window finishes on all nodes.");
    public static final Setting<Long> SCAN_STRIPE_ROWS = define(
            "scan_stripe_rows",
            SettingType.ROW_COUNT,
            "1048576",
            "The row ids in each stripe of a long scan; 0 keeps a source's scan on one replica.");
    public static final Setting<Long> QUERY_MEMORY_LIMIT = define(
            "query_memory_limit",
            SettingType.BYTE_COUNT,
            "0",
            "A query's memory on each node; 0 for the node's default.");
    public static final Setting<String> SNAPSHOT_TIMESTAMP = define(
            "snapshot_timestamp", SettingType.STRING, "", "The snapshot of the latest query on a table.", READ_ONLY);

    public static final Setting<Long> STATEMENT_TIMEOUT =
            define("statement_timeout", SettingType.DURATION, "0", "Cancels a statement that runs longer.");
    public static final Setting<Long> IDLE_IN_TRANSACTION_TIMEOUT = define(
            "idle_in_transaction_session_timeout",
            SettingType.DURATION,
            "0",
            "Closes a connection that is idle for longer in a transaction.");
    public static final Setting<Long> IDLE_SESSION_TIMEOUT = define(
            "idle_session_timeout",
            SettingType.DURATION,
            "0",
            "Closes a connection that is idle for longer outside a transaction.");
    public static final Setting<String> CLIENT_MIN_MESSAGES = define(
            "client_min_messages",
            SettingType.ofChoice(
                    "debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "info", "notice", "warning",
                    "error"),
            "notice",
            "The lowest severity that the client receives.");
    public static final Setting<String> APPLICATION_NAME =
            define("application_name", SettingType.STRING, "", "The name shown in system.queries.", REPORTED);
    public static final Setting<SessionTimeZone> TIME_ZONE =
            define("TimeZone", SettingType.TIME_ZONE, "UTC", "The zone of timestamptz input and output.", REPORTED);
    public static final Setting<SchemaList> SEARCH_PATH = define(
            "search_path", SettingType.SCHEMA_LIST, "\"$user\", public", "The schemas of unqualified names.", REPORTED);
    public static final Setting<String> ROLE =
            define("role", SettingType.STRING, "none", "The role whose rights apply, if not the session's.");
    public static final Setting<String> SESSION_AUTHORIZATION =
            define("session_authorization", SettingType.STRING, "", "The role that logged in.", READ_ONLY, REPORTED);
    public static final Setting<Boolean> IS_SUPERUSER =
            define("is_superuser", SettingType.BOOLEAN, "off", "Whether the role administers.", READ_ONLY, REPORTED);
    public static final Setting<String> DEFAULT_TRANSACTION_ISOLATION = define(
            "default_transaction_isolation", ISOLATION_LEVEL, "read committed", "The isolation of new transactions.");
    public static final Setting<Boolean> DEFAULT_TRANSACTION_READ_ONLY = define(
            "default_transaction_read_only",
            SettingType.BOOLEAN,
            "off",
            "Whether new transactions refuse DDL.",
            REPORTED);
    public static final Setting<String> TRANSACTION_ISOLATION =
            define("transaction_isolation", ISOLATION_LEVEL, "read committed", "The isolation of this transaction.");
    public static final Setting<Boolean> TRANSACTION_READ_ONLY =
            define("transaction_read_only", SettingType.BOOLEAN, "off", "Whether this transaction refuses DDL.");

    static {
        define("client_encoding", SettingType.ofString(Settings::normalizeEncoding), "UTF8", "Always UTF-8.", REPORTED);
        define("DateStyle", SettingType.ofString(Settings::normalizeDateStyle), "ISO, MDY", "Always ISO.", REPORTED);
        defineRestricted("IntervalStyle", List.of("postgres"), REPORTED);
        defineRestricted("standard_conforming_strings", List.of("on"), REPORTED);
        defineRestricted("bytea_output", List.of("hex"));
        defineRestricted("extra_float_digits", List.of("1", "2", "3"));
        defineRestricted("transaction_timeout", List.of("0"));
        defineConstant("server_version", "18.0", READ_ONLY, REPORTED);
        defineConstant("server_version_num", "180000", READ_ONLY);
        defineConstant("server_encoding", "UTF8", READ_ONLY, REPORTED);
        defineConstant("integer_datetimes", "on", READ_ONLY, REPORTED);
        defineConstant("in_hot_standby", "off", READ_ONLY, REPORTED);
        defineConstant("scram_iterations", "4096", READ_ONLY, REPORTED);
        defineConstant("lc_collate", "C", READ_ONLY);
        defineConstant("lc_ctype", "C", READ_ONLY);
        defineConstant("max_identifier_length", "63", READ_ONLY);
        defineConstant("max_index_keys", "32", READ_ONLY);
        defineRestricted("password_encryption", List.of("scram-sha-256"));
        // Clients set these routinely. They change no result, because there are no locks, writes or row policies.
        defineIgnored("lock_timeout", SettingType.DURATION, "0");
        defineIgnored("work_mem", SettingType.BYTE_COUNT, "4MB");
        defineIgnored("jit", SettingType.BOOLEAN, "off");

        defineIgnored("synchronous_commit", SettingType.STRING, "on");
        defineIgnored("check_function_bodies", SettingType.BOOLEAN, "on");
        defineIgnored("escape_string_warning", SettingType.BOOLEAN, "on");
        defineIgnored("xmloption", SettingType.STRING, "content");
        defineIgnored("default_tablespace", SettingType.STRING, "");
        defineIgnored("default_table_access_method", SettingType.STRING, "heap");
    }

    private Settings() {}

    public static Collection<Setting<?>> listSettings() {
        return Collections.unmodifiableCollection(SETTINGS_BY_KEY.values());
    }

    /** Returns null for an unknown name. A name with a dot is a user-defined string setting, as in PostgreSQL. */
    public static @Nullable Setting<?> findSetting(String name) {
        String key = name.toLowerCase(Locale.ROOT);
        return isUserDefined(key) ? new Setting<>(key, SettingType.STRING, "", "") : SETTINGS_BY_KEY.get(key);
    }

    public static Setting<?> getSetting(String name) {
        Setting<?> setting = findSetting(name);
        if (setting == null) {
            throw createUnrecognized(name);
        }
        return setting;
    }

    public static LivemirrorException createUnrecognized(String name) {
        String key = name.toLowerCase(Locale.ROOT);
        return !key.startsWith(RESERVED_PREFIX)
                ? PostgresNames.createMissingSettingError(name)
                : new LivemirrorException(
                        SqlState.UNDEFINED_OBJECT,
                        "unrecognized configuration parameter \"%s\"; the prefix \"%s\" is reserved, and settings such as max_staleness have none"
                                .formatted(name, RESERVED_PREFIX));
    }

    /** Returns the setting that a role's stored {@code key} means, or null. Releases before 0.7.0 stored keys with the reserved prefix. */
    public static @Nullable Setting<?> findStoredSetting(String key) {
        Setting<?> setting = findSetting(key);
        return setting == null && key.equals(RESERVED_PREFIX + MAX_STALENESS.getKey()) ? MAX_STALENESS : setting;
    }

    /** Returns the text that {@code set_config} would take for a role's {@code storedText} of the setting {@code key}. */
    public static String decodeRoleValue(String key, String storedText) {
        return key.equals(SEARCH_PATH.getKey()) ? SchemaList.quoteStoredNames(storedText) : storedText;
    }

    /** Formats a snapshot timestamp as results report it: in UTC, whatever the session's time zone. */
    public static String formatSnapshotTimestamp(long micros) {
        return SettingType.formatTimestamp(micros);
    }

    /** Parses the Boolean value of a statement's option, which has the same spellings as a setting's. */
    public static boolean parseBooleanOption(String name, String text) {
        return new Setting<>(name, SettingType.BOOLEAN, "off", "").parseValue(text, ZoneOffset.UTC);
    }

    static boolean isUserDefined(String name) {
        return name.indexOf('.') > 0 && name.length() < 128 && !name.startsWith(RESERVED_PREFIX);
    }

    private static <T> Setting<T> define(
            String name, SettingType<T> type, String defaultText, String description, Setting.Flag... flags) {
        Setting<T> setting = new Setting<>(name, type, defaultText, description, flags);
        SETTINGS_BY_KEY.put(setting.getKey(), setting);
        return setting;
    }

    private static void defineRestricted(String name, List<String> values, Setting.Flag... flags) {
        SettingType<String> type = SettingType.ofSupportedValues(name, values.toArray(String[]::new));
        define(name, type, values.getFirst(), "Supported values: " + String.join(", ", values) + ".", flags);
    }

    private static void defineConstant(String name, String value, Setting.Flag... flags) {
        define(name, SettingType.STRING, value, "A constant of the server.", flags);
    }

    private static void defineIgnored(String name, SettingType<?> type, String defaultText) {
        define(name, type, defaultText, "Accepted for compatibility; has no effect.");
    }

    private static String normalizeEncoding(String text) {
        return switch (text.toUpperCase(Locale.ROOT).replaceAll("[^A-Z0-9]", "")) {
            case "UTF8", "UNICODE" -> "UTF8";
            // PostgreSQL converts nothing for this encoding, which psql selects in the C locale.
            case "SQLASCII" -> "SQL_ASCII";
            default -> throw LivemirrorException.createUnsupported("client_encoding = '" + text + "'");
        };
    }

    private static String normalizeDateStyle(String text) {
        if (!Set.of("ISO", "MDY", "US").containsAll(SettingType.splitList(text.toUpperCase(Locale.ROOT)))) {
            throw LivemirrorException.createUnsupported("DateStyle = '" + text + "'");
        }
        return "ISO, MDY";
    }
}
