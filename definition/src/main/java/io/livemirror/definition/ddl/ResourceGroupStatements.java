package io.livemirror.definition.ddl;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.ResourceGroup;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.definition.setting.Settings;
import io.livemirror.sql.ast.DefinitionStatement.AlterResourceGroup;
import io.livemirror.sql.ast.DefinitionStatement.AssignResourceGroup;
import io.livemirror.sql.ast.DefinitionStatement.CreateResourceGroup;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** CREATE, ALTER and DROP RESOURCE GROUP, and the assignment of roles to groups. */
final class ResourceGroupStatements {
    private static final List<String> OPTION_NAMES =
            List.of("cpu_weight", "memory_percent", "max_running_queries", "max_execution_time");
    private static final int MAX_CPU_WEIGHT = 10_000;
    private static final int MAX_RUNNING_QUERIES = 1_000_000;

    private ResourceGroupStatements() {}

    static CatalogChange compileCreate(CreateResourceGroup create) {
        return createChange("CREATE RESOURCE GROUP", (editor, notices) -> {
            if (ResourceGroup.findByName(editor.getCatalog(), create.name()) != null) {
                CatalogObjects.reportDuplicate(
                        SqlState.DUPLICATE_OBJECT, "resource group", create.name(), create.ifNotExists(), notices);
            } else {
                editor.putResourceGroup(
                        applyOptions(ResourceGroup.create(editor.allocateId(), create.name()), create.options()));
            }
        });
    }

    static CatalogChange compileAlter(AlterResourceGroup alter) {
        return createChange(
                "ALTER RESOURCE GROUP",
                (editor, _) -> editor.putResourceGroup(
                        applyOptions(getGroup(editor.getCatalog(), alter.name()), alter.options())));
    }

    static CatalogChange compileAssignment(AssignResourceGroup assignment) {
        return createChange("ALTER ROLE", (editor, _) -> {
            Catalog catalog = editor.getCatalog();
            int roleId = CatalogObjects.getRole(catalog, assignment.roleName()).id();
            int groupId = getGroup(catalog, assignment.groupName()).id();
            catalog.resourceGroups()
                    .forEach(group -> editor.putResourceGroup(group.withRole(roleId, group.id() == groupId)));
        });
    }

    /** Adds the id of a group that is to be dropped to {@code objectIds}, and returns whether it exists. */
    static boolean collectGroup(Catalog catalog, String name, Set<Integer> objectIds) {
        ResourceGroup group = ResourceGroup.findByName(catalog, name);
        if (group == null) {
            return false;
        }
        if (group.id() == ResourceGroup.INITIAL_DEFAULT.id()) {
            throw new LivemirrorException(SqlState.RESERVED_NAME, "resource group \"default\" cannot be dropped");
        }
        if (!group.roleIds().isEmpty()) {
            throw new LivemirrorException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "resource group \"%s\" cannot be dropped because it has roles, which system.resource_groups lists; run ALTER ROLE ... RESOURCE GROUP default"
                            .formatted(name));
        }
        objectIds.add(group.id());
        return true;
    }

    private static CatalogChange createChange(String commandTag, CatalogChange.Edit edit) {
        return new CatalogChange(commandTag, (editor, notices) -> {
            edit.apply(editor, notices);
        });
    }

    private static ResourceGroup getGroup(Catalog catalog, String name) {
        ResourceGroup group = ResourceGroup.findByName(catalog, name);
        if (group == null) {
            throw new LivemirrorException(
                    SqlState.UNDEFINED_OBJECT, "resource group \"%s\" does not exist".formatted(name));
        }
        return group;
    }

    private static ResourceGroup applyOptions(ResourceGroup group, Map<String, String> options) {
        for (String name : options.keySet()) {
            if (!OPTION_NAMES.contains(name)) {
                throw new LivemirrorException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "unknown resource group option \"%s\"; the options are %s"
                                .formatted(name, String.join(", ", OPTION_NAMES)));
            }
        }
        String timeText = options.get("max_execution_time");
        return new ResourceGroup(
                group.id(),
                group.name(),
                parseInteger(options, "cpu_weight", group.cpuWeight(), 1, MAX_CPU_WEIGHT),
                parseInteger(options, "memory_percent", group.memoryPercent(), 1, 100),
                parseInteger(
                        options,
                        "max_running_queries",
                        group.maxRunningQueries(),
                        ResourceGroup.UNLIMITED,
                        MAX_RUNNING_QUERIES),
                timeText == null ? group.maxExecutionMicros() : parseExecutionMicros(timeText),
                group.roleIds());
    }

    private static int parseInteger(
            Map<String, String> options, String name, int currentValue, int minValue, int maxValue) {
        String text = options.getOrDefault(name, Integer.toString(currentValue)).strip();
        int value = text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : -1;
        if (value < minValue || value > maxValue) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "%s must be an integer from %d to %d, not \"%s\"".formatted(name, minValue, maxValue, text));
        }
        return value;
    }

    private static long parseExecutionMicros(String text) {
        try {
            return Settings.STATEMENT_TIMEOUT.parseValue(text, ZoneOffset.UTC);
        } catch (LivemirrorException e) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "max_execution_time must be a duration such as '10min', or 0, not \"%s\"".formatted(text),
                    e);
        }
    }
}
