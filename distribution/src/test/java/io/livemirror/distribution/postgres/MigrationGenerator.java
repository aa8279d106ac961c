package io.livemirror.distribution.postgres;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Generates valid DDL for one table and its partitions or children. A rename changes only the part of a name after its
 * underscore, so that a checker can match the names on shards that have not migrated yet.
 */
final class MigrationGenerator {
    private static final int DAY_COUNT = 6;
    private static final Map<String, String> WIDER_TYPES = Map.of(
            "smallint", "integer",
            "integer", "bigint",
            "varchar(8)", "varchar(20)",
            "varchar(20)", "text",
            "timestamp", "timestamptz",
            "numeric(9,2)", "numeric(14,4)",
            "cidr", "inet",
            "json", "jsonb");

    private enum Structure {
        PLAIN,
        PARTITIONED,
        INHERITED
    }

    private final Random random;
    private final List<String> builtInTypes;
    private final Map<String, String> sampleLiterals;
    private final Structure structure;
    private final boolean isPartitionedByList;
    private final SortedMap<String, String> columnTypes = new TreeMap<>();
    private final SortedSet<String> members = new TreeSet<>();
    private final Set<String> recreatedNames = new HashSet<>();
    private String table = "table_0";
    private String enumLabel = "label_0";
    private String burstColumn = "";
    private int nameCount;

    /** {@code sampleLiterals} has a constant of each built-in type. */
    MigrationGenerator(Random random, SortedMap<String, String> sampleLiterals) {
        this.random = random;
        this.sampleLiterals = sampleLiterals;
        builtInTypes = List.copyOf(sampleLiterals.keySet());
        structure = chooseItem(List.of(Structure.values()));
        isPartitionedByList = random.nextInt(3) == 0;
    }

    /** Returns whether {@code name} is that of an object which took the name of another, possibly after a rename. */
    boolean isRecreated(String name) {
        return recreatedNames.contains(name);
    }

    String generateCreation() {
        StringJoiner script = new StringJoiner("; ").add("CREATE TYPE status AS ENUM ('label_0', 'done')");
        script.add("CREATE TABLE %s (id int, day int NOT NULL, %s, %s, %s, CONSTRAINT row_key PRIMARY KEY %s"
                .formatted(
                        table,
                        defineColumn(),
                        defineColumn(),
                        defineColumn(),
                        structure == Structure.PARTITIONED
                                ? "(id, day)) PARTITION BY " + (isPartitionedByList ? "LIST" : "RANGE") + " (day)"
                                : "(id))"));
        for (int count = structure == Structure.PARTITIONED ? 6 : random.nextInt(2); count > 0; count--) {
            generateMemberAddition().forEach(script::add);
        }
        return script.toString();
    }

    /** Returns scripts that can each be a transaction. After the last, the table is valid for mirroring again. */
    List<String> generateMigration() {
        while (true) {
            List<String> scripts = switch (random.nextInt(10)) {
                case 0, 1 -> generateColumnAddition();
                case 2, 3, 4 ->
                    columnTypes.isEmpty() ? List.of() : generateColumnChange(chooseItem(columnTypes.keySet()));
                case 5, 6 -> generateTableChange();
                case 7 -> generateMemberAddition();
                default -> members.isEmpty() ? List.of() : generateMemberChange(chooseItem(members));
            };
            if (!scripts.isEmpty()) {
                return scripts;
            }
        }
    }

    /** Returns the addition of the column that {@link #generateBurst} can replace. */
    String generateBurstColumn() {
        String definition = defineColumn("integer");
        burstColumn = definition.substring(0, definition.indexOf(' '));
        return "ALTER TABLE " + table + " ADD " + definition;
    }

    /** Returns transactions that replace a partition or the last column by one that looks the same, around {@code changes}. */
    List<String> generateBurst(String changes) {
        if (structure == Structure.PARTITIONED && !members.isEmpty()) {
            String member = chooseItem(members);
            return List.of(
                    changes + "; DROP TABLE " + member,
                    "SELECT pg_sleep(%d / 1e3); CREATE TABLE %s PARTITION OF %s %s; INSERT INTO %s (id, day) VALUES (1, %s)"
                            .formatted(
                                    random.nextInt(30), member, table, formatBound(member), table, getNumber(member)));
        }
        recreatedNames.add(burstColumn);
        return List.of(
                changes,
                "ALTER TABLE %1$s DROP %2$s; ALTER TABLE %1$s ADD %2$s integer; UPDATE %1$s SET %2$s = day; ALTER TABLE %1$s ADD %3$s"
                        .formatted(table, burstColumn, defineColumn("text")));
    }

    /** Returns DDL that removes rows or values, and that this generator does not record. */
    String formatRemoval() {
        if (structure == Structure.PARTITIONED && !members.isEmpty()) {
            return "DROP TABLE " + members.getFirst();
        }
        return columnTypes.isEmpty()
                ? "SELECT"
                : "ALTER TABLE %s DROP %s CASCADE".formatted(table, columnTypes.lastKey());
    }

    private List<String> generateColumnAddition() {
        String type = chooseItem(builtInTypes);
        String inputs = columnTypes.entrySet().stream()
                .filter(column -> column.getValue().equals("text"))
                .map(column -> " || coalesce(" + column.getKey() + ", '')")
                .collect(Collectors.joining());
        return switch (random.nextInt(8)) {
            case 0 -> formatAlters("ADD " + defineColumn("double precision") + " DEFAULT random()");
            case 1 -> formatAlters("ADD " + defineColumn("timestamptz") + " DEFAULT now()");
            case 2, 3 ->
                formatAlters(
                        "DROP IF EXISTS generated_0",
                        "ADD generated_0 text GENERATED ALWAYS AS (md5(day::text" + inputs + ")) STORED");
            case 4 -> formatAlters("ADD " + defineColumn());
            default -> formatAlters("ADD " + defineColumn(type) + " DEFAULT " + sampleLiterals.get(type));
        };
    }

    private List<String> generateColumnChange(String column) {
        String type = columnTypes.get(column);
        String newName = createNameVersion(column);
        String dropGenerated = "DROP IF EXISTS generated_0";
        return switch (random.nextInt(8)) {
            case 0 -> {
                columnTypes.remove(column);
                yield formatAlters(dropGenerated, "DROP " + column);
            }
            case 1 -> {
                columnTypes.put(newName, columnTypes.remove(column));
                yield formatAlters("RENAME " + column + " TO " + newName);
            }
            case 2 -> {
                columnTypes.put(newName, type);
                recreatedNames.add(column);
                yield formatAlters("RENAME " + column + " TO " + newName, "ADD " + column + " " + type);
            }
            case 3 -> {
                columnTypes.put(column, random.nextBoolean() ? type : chooseType());
                recreatedNames.add(column);
                yield formatAlters(dropGenerated, "DROP " + column, "ADD " + column + " " + columnTypes.get(column));
            }
            case 4 -> {
                recreatedNames.add(column);
                yield formatReplacement(column, type, "");
            }
            case 5 -> {
                columnTypes.put(column, "text");
                yield formatAlters(dropGenerated, "ALTER %1$s TYPE text USING %1$s::text || '.'".formatted(column));
            }
            default -> {
                columnTypes.put(column, WIDER_TYPES.getOrDefault(type, type));
                yield WIDER_TYPES.containsKey(type)
                        ? formatAlters(dropGenerated, "ALTER " + column + " TYPE " + WIDER_TYPES.get(type))
                        : List.of();
            }
        };
    }

    private List<String> generateTableChange() {
        String oldName = table;
        boolean isPlain = structure == Structure.PLAIN;
        return switch (random.nextInt(isPlain ? 12 : 5)) {
            case 0 -> List.of("TRUNCATE " + table);
            case 1 ->
                List.of(
                        "ANALYZE " + table,
                        "GRANT SELECT ON " + table + " TO PUBLIC",
                        "CREATE INDEX ON " + table + " (day)");
            case 2 -> {
                table = createNameVersion(table);
                yield List.of("ALTER TABLE " + oldName + " RENAME TO " + table);
            }
            case 3 -> {
                String oldLabel = enumLabel;
                enumLabel = createNameVersion(enumLabel);
                yield List.of((random.nextBoolean()
                                ? "ALTER TYPE status RENAME VALUE '%s' TO '%s'"
                                : "ALTER TYPE status ADD VALUE '%2$s' AFTER '%1$s'")
                        .formatted(oldLabel, enumLabel));
            }
            case 4 ->
                formatAlters("REPLICA IDENTITY " + chooseItem(List.of("FULL", "NOTHING")), "REPLICA IDENTITY DEFAULT");
            case 5 -> formatAlters("SET UNLOGGED", "SET LOGGED");
            case 6 -> List.of("CLUSTER " + table + " USING row_key");
            case 7 -> formatReplacement("id", "bigint", ", ADD CONSTRAINT row_key PRIMARY KEY (backfill_0)");
            case 8 ->
                List.of(
                        "ALTER TABLE %s DROP CONSTRAINT row_key, ADD CONSTRAINT row_key PRIMARY KEY (id, day)"
                                .formatted(table),
                        "DELETE FROM %1$s a USING %1$s b WHERE a.id = b.id AND a.day < b.day; ALTER TABLE %1$s DROP CONSTRAINT row_key, ADD CONSTRAINT row_key PRIMARY KEY (id)"
                                .formatted(table));
            case 9 -> {
                recreatedNames.add(table);
                yield List.of(
                        "CREATE TABLE copy_0 (LIKE %s INCLUDING GENERATED, CONSTRAINT copy_key PRIMARY KEY (id))"
                                .formatted(table),
                        "DROP TABLE " + table,
                        "ALTER TABLE copy_0 RENAME TO %s; ALTER INDEX copy_key RENAME TO row_key".formatted(table));
            }
            case 10 -> {
                String archive = createNameVersion(table);
                recreatedNames.add(table);
                yield List.of(
                        "ALTER TABLE %1$s RENAME TO %2$s; ALTER INDEX row_key RENAME TO %2$s_key"
                                .formatted(table, archive),
                        "CREATE TABLE %s (LIKE %s INCLUDING GENERATED, CONSTRAINT row_key PRIMARY KEY (id))"
                                .formatted(table, archive));
            }
            default -> {
                String column = defineColumn("bigint");
                yield formatAlters(
                        "ADD " + column + " GENERATED ALWAYS AS (id * 2) STORED",
                        "ALTER " + column.substring(0, column.indexOf(' ')) + " DROP EXPRESSION");
            }
        };
    }

    private List<String> generateMemberAddition() {
        String member = structure == Structure.PARTITIONED ? "day" + random.nextInt(DAY_COUNT) : "child" + ++nameCount;
        if (structure == Structure.PLAIN || !members.add(member)) {
            return List.of();
        }
        if (random.nextInt(3) == 0) {
            return List.of(
                    "CREATE TABLE %s (LIKE %s INCLUDING ALL)".formatted(member, table),
                    "INSERT INTO %s (id, day) SELECT generate_series(1, %d), %s ON CONFLICT DO NOTHING"
                            .formatted(member, random.nextInt(3), getNumber(member)),
                    formatAttachment(member));
        }
        return List.of(
                structure == Structure.PARTITIONED
                        ? "CREATE TABLE %s PARTITION OF %s %s".formatted(member, table, formatBound(member))
                        : "CREATE TABLE %s (extra_0 int DEFAULT 1, PRIMARY KEY (id)) INHERITS (%s)"
                                .formatted(member, table));
    }

    private List<String> generateMemberChange(String member) {
        String detachment = structure == Structure.PARTITIONED
                ? "ALTER TABLE " + table + " DETACH PARTITION " + member
                : "ALTER TABLE " + member + " NO INHERIT " + table;
        int choice = random.nextInt(7);
        if (choice < 3) {
            members.remove(member);
        }
        return switch (choice) {
            case 0, 1 -> List.of("DROP TABLE " + member);
            case 2 -> List.of(detachment, "DROP TABLE " + member);
            case 3 -> List.of(detachment, "DELETE FROM " + member + " WHERE id % 2 = 0", formatAttachment(member));
            case 4 -> List.of("ALTER TABLE " + member + " SET UNLOGGED", "ALTER TABLE " + member + " SET LOGGED");
            default -> List.of("TRUNCATE " + member);
        };
    }

    /** A table that inherits later keeps the columns that its parent drops, unless they are marked as not its own. */
    private String formatAttachment(String member) {
        return structure == Structure.PARTITIONED
                ? "ALTER TABLE %s ATTACH PARTITION %s %s".formatted(table, member, formatBound(member))
                : "ALTER TABLE %1$s INHERIT %2$s; UPDATE pg_attribute SET attislocal = false WHERE attrelid = '%1$s'::regclass AND attinhcount > 0"
                        .formatted(member, table);
    }

    /** Returns the steps that add a column, fill it, drop {@code column} and give the new one its name. */
    private List<String> formatReplacement(String column, String type, String keyClause) {
        String backfill = "UPDATE " + table + " SET backfill_0 = " + column;
        return List.of(
                "ALTER TABLE " + table + " DROP IF EXISTS generated_0, ADD backfill_0 " + type,
                backfill,
                backfill + "; ALTER TABLE " + table + " DROP " + column + keyClause,
                "ALTER TABLE " + table + " RENAME backfill_0 TO " + column);
    }

    private List<String> formatAlters(String... actions) {
        return Stream.of(actions)
                .map(action -> "ALTER TABLE " + table + " " + action)
                .toList();
    }

    private String formatBound(String partition) {
        return (isPartitionedByList ? "FOR VALUES IN (%s)" : "FOR VALUES FROM (%1$s) TO (%1$s + 1)")
                .formatted(getNumber(partition));
    }

    private static String getNumber(String member) {
        return member.replaceAll("\\D", "");
    }

    private String defineColumn() {
        return defineColumn(chooseType());
    }

    private String defineColumn(String type) {
        String name = "c" + ++nameCount + "_0";
        columnTypes.put(name, type);
        return name + " " + type;
    }

    private String chooseType() {
        return switch (random.nextInt(8)) {
            case 0 -> "text";
            case 1 -> chooseItem(List.of("status", "status[]", "text"));
            case 2, 3 -> chooseItem(new TreeSet<>(WIDER_TYPES.keySet()));
            case 4 -> chooseItem(builtInTypes) + "[]";
            default -> chooseItem(builtInTypes);
        };
    }

    private String createNameVersion(String name) {
        String version = name.substring(0, name.indexOf('_') + 1) + ++nameCount;
        if (recreatedNames.contains(name)) {
            recreatedNames.add(version);
        }
        return version;
    }

    private <T> T chooseItem(Collection<T> items) {
        return List.copyOf(items).get(random.nextInt(items.size()));
    }
}
