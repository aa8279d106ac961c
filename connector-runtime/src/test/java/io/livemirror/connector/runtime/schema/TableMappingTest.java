package io.livemirror.connector.runtime.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.connector.runtime.schema.MigrationModel.Shard;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableMappingTest {
    /** The former name sorts before or after t. */
    @ParameterizedTest
    @ValueSource(strings = {"s", "u"})
    void renamedTableIsFoundWithItsPresentDefinition(String formerName) {
        Shard shard = new MigrationModel(1, "+t;+" + formerName).shards.getFirst();
        shard.runMigration("-t;" + formerName + ">t t.+note");

        assertThat(shard.mappings).hasSize(2);
        assertThat(TableMapping.mapByOid(shard.mappings.values()).values())
                .singleElement()
                .satisfies(mapping -> assertThat(mapping.source().columns()).hasSize(4));
    }
}
