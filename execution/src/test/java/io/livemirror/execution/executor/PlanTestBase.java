package io.livemirror.execution.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.execution.plan.PlanNode;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a {@link PlanHarness} and a seeded random generator. */
abstract class PlanTestBase {
    final Random random = new Random(7);
    PlanHarness harness;

    @BeforeEach
    void createHarness(@TempDir Path spillDirectory) {
        harness = new PlanHarness(spillDirectory);
    }

    @AfterEach
    void closeHarness() {
        harness.close();
    }

    Object chooseNull(int inverseProbability, Object value) {
        return random.nextInt(inverseProbability) == 0 ? null : value;
    }

    void assertFails(PlanNode plan, SqlState expectedState) {
        assertThatThrownBy(() -> harness.runPlan(plan))
                .isInstanceOfSatisfying(
                        LivemirrorException.class,
                        error -> assertThat(error.getSqlState()).isEqualTo(expectedState));
    }
}
