package io.livemirror.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.protocol.transport.FeatureRange;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FeatureLevelsTest {
    private static final Set<Integer> NODE_IDS = Set.of(1, 2);
    private static final FeatureRange OLD_RELEASE = new FeatureRange(1, 1);
    private static final FeatureRange NEW_RELEASE = new FeatureRange(1, 2);

    @Test
    void levelRisesWithTheLastNodeAndThenExcludesTheOldRelease() {
        FeatureLevels mixed =
                FeatureLevels.NONE.withNode(1, OLD_RELEASE, NODE_IDS).withNode(2, NEW_RELEASE, NODE_IDS);
        assertThat(mixed.clusterLevel()).isEqualTo(1);
        assertThat(mixed.withNode(2, OLD_RELEASE, NODE_IDS)
                        .withNode(1, NEW_RELEASE, NODE_IDS)
                        .clusterLevel())
                .isEqualTo(1);

        FeatureLevels upgraded = mixed.withNode(1, NEW_RELEASE, NODE_IDS);
        assertThat(upgraded.clusterLevel()).isEqualTo(2);
        assertThatThrownBy(() -> upgraded.withNode(1, OLD_RELEASE, NODE_IDS)).hasMessageContaining("a newer release");
    }

    @Test
    void unsupportedLevelRisesWithTheFirstNode() {
        FeatureLevels raised =
                FeatureLevels.NONE.withNode(1, OLD_RELEASE, NODE_IDS).withNode(1, new FeatureRange(4, 5), NODE_IDS);

        assertThat(raised.clusterLevel()).isEqualTo(4);
        assertThatThrownBy(() -> raised.withNode(2, OLD_RELEASE, NODE_IDS)).hasMessageContaining("a newer release");
        assertThat(raised.withNode(2, new FeatureRange(4, 5), NODE_IDS).clusterLevel())
                .isEqualTo(5);
    }
}
