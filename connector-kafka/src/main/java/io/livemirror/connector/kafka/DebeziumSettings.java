package io.livemirror.connector.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A Debezium connector's configuration. {@link #listProblems} has the settings whose effect no record shows. */
record DebeziumSettings(Map<String, String> values) {
    /** Stands for a configuration that the operator vouches for. */
    static final DebeziumSettings UNVERIFIED = new DebeziumSettings(Map.of());

    /** Each pair has a setting and its only safe value, which is not its default. */
    private static final List<String> REQUIRED = List.of(
            "provide.transaction.metadata=true",
            "skipped.operations=none",
            "producer.override.enable.idempotence=true");

    private static final List<String> REQUIRED_FOR_POSTGRES = List.of("plugin.name=pgoutput");
    private static final List<String> REQUIRED_FOR_MYSQL = List.of(
            "enable.time.adjuster=false",
            "driver.connectionTimeZone=UTC",
            "driver.forceConnectionTimeZoneToSession=true");

    /** Each pair has a setting and its only safe value, which is its default. */
    private static final List<String> DEFAULTS = List.of(
            "errors.tolerance=none",
            "event.processing.failure.handling.mode=fail",
            "event.deserialization.failure.handling.mode=fail",
            "inconsistent.schema.handling.mode=fail",
            "field.name.adjustment.mode=none",
            "real.handling.mode=double",
            "snapshot.query.mode=select_all",
            "lsn.flush.mode=connector",
            "include.schema.changes=true",
            "schema.history.internal.skip.unparseable.ddl=false",
            "schema.history.internal.store.only.captured.tables.ddl=false",
            "schema.history.internal.store.only.captured.databases.ddl=false");

    /** Shows the heartbeat which slots existed when Debezium connected. */
    private static final String SLOT_LOCK = "pg_advisory_lock_shared(1819112819, hashtext(slot_name))";

    private static final String PLACEHOLDER_NAME = "unavailable.value.placeholder";

    /** The settings that omit or alter rows, values or statements. */
    private static final Pattern FORBIDDEN_NAME = Pattern.compile(
            "transforms|converters|post\\.processors|column\\.(mask|truncate)\\..*|snapshot\\.select\\.statement\\.overrides"
                    + "|gtid\\.source\\.(includes|excludes)|(internal\\.)?schema\\.history\\.internal\\.ddl\\.filter");

    boolean isVerified() {
        return !values.isEmpty();
    }

    String getValue(String name) {
        return values.getOrDefault(name, "");
    }

    boolean isMysql() {
        return getValue("connector.class").contains("MySql");
    }

    boolean omitsUnknownTypes() {
        return isVerified() && !getValue("include.unknown.datatypes").equalsIgnoreCase("true");
    }

    /** Returns whether Debezium's own placeholder can only be a real value, or one of an earlier configuration. */
    boolean hasOwnPlaceholder() {
        return getValue(PLACEHOLDER_NAME).equals(Placeholder.RECOMMENDED.text());
    }

    List<String> listProblems() {
        if (!isVerified()) {
            return List.of();
        }
        boolean isMysql = isMysql();
        List<String> wrongPairs = new ArrayList<>(REQUIRED);
        wrongPairs.addAll(isMysql ? REQUIRED_FOR_MYSQL : REQUIRED_FOR_POSTGRES);
        wrongPairs.add("notification.sink.topic.name=" + getValue("topic.prefix") + ".notification");
        DEFAULTS.stream()
                .filter(pair -> values.containsKey(getName(pair)))
                .filter(pair -> isMysql || !pair.startsWith("include.schema"))
                .forEach(wrongPairs::add);
        wrongPairs.removeIf(this::hasPair);
        if (!List.of(getValue("notification.enabled.channels").split("\\s*,\\s*"))
                .contains("sink")) {
            wrongPairs.add("notification.enabled.channels=sink");
        }
        if (!hasOwnPlaceholder()
                && !values.getOrDefault(PLACEHOLDER_NAME, Placeholder.DEFAULT.text())
                        .equals(Placeholder.DEFAULT.text())) {
            wrongPairs.add(PLACEHOLDER_NAME + "=" + Placeholder.RECOMMENDED.text());
        }
        List<String> unsafeSettings = new ArrayList<>(values.keySet().stream()
                .filter(name -> FORBIDDEN_NAME.matcher(name).matches()
                        && !getValue(name).isEmpty())
                .sorted()
                .toList());
        Stream.of("snapshot.mode=custom", "snapshot.locking.mode=custom", "snapshot.locking.mode=none")
                .filter(pair -> hasPair(pair) && (isMysql || !pair.contains("locking")))
                .forEach(unsafeSettings::add);
        List<String> problems = new ArrayList<>();
        wrongPairs.forEach(pair -> problems.add("set " + pair + " in Debezium"));
        unsafeSettings.forEach(setting -> problems.add("remove " + setting + " from Debezium's settings"));
        String declarations = "prefix text = '%s'; slot text = '%s'; publication text = '%s';"
                .formatted(
                        getValue("topic.prefix"),
                        values.getOrDefault("slot.name", "debezium"),
                        values.getOrDefault("publication.name", "dbz_publication"));
        if (!isMysql
                && !getValue("heartbeat.action.query").replaceAll("\\s+", " ").contains(declarations)) {
            problems.add(Remedies.HEARTBEAT + ", with " + declarations.substring(0, declarations.length() - 1));
        }
        if (!isMysql && !getValue("database.initial.statements").contains(SLOT_LOCK)) {
            problems.add("add the query in docs/kafka.md to Debezium's database.initial.statements");
        }
        return problems;
    }

    /** Returns whether Debezium's filters include the table. {@code namespace} is PostgreSQL's schema or MySQL's database. */
    boolean capturesTable(String namespace, String name) {
        return capturesNamespace(namespace) && matchesFilter("table", namespace + "." + name);
    }

    boolean capturesNamespace(String namespace) {
        return matchesFilter(getValue("connector.class").contains("MySql") ? "database" : "schema", namespace);
    }

    /** The values can be passwords. */
    @Override
    public String toString() {
        return values.keySet().toString();
    }

    private boolean matchesFilter(String kind, String identifier) {
        String included = getValue(kind + ".include.list");
        return included.isEmpty()
                ? !matchesList(getValue(kind + ".exclude.list"), identifier)
                : matchesList(included, identifier);
    }

    /** Debezium splits the list at each comma that no backslash precedes. */
    private static boolean matchesList(String patterns, String identifier) {
        return Stream.of(patterns.split("(?<!\\\\),"))
                .anyMatch(pattern -> Pattern.compile(pattern.strip().replace("\\,", ","), Pattern.CASE_INSENSITIVE)
                        .matcher(identifier)
                        .matches());
    }

    private boolean hasPair(String pair) {
        String actualPair = getName(pair) + "=" + getValue(getName(pair));
        return pair.contains(".topic.name=") ? actualPair.equals(pair) : actualPair.equalsIgnoreCase(pair);
    }

    private static String getName(String pair) {
        return pair.substring(0, pair.indexOf('='));
    }
}
