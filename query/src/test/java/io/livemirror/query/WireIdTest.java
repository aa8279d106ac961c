package io.livemirror.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonTypeName;
import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.WireConstant;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes of different releases must agree on these ids, so none may depend on a name or a position in the source. */
class WireIdTest {
    @ParameterizedTest
    @ValueSource(classes = {PlanNode.class, Expression.class})
    void eachSerializedClassHasAUniqueId(Class<?> baseClass) {
        assertThat(listRecords(baseClass).distinct())
                .allMatch(subclass -> subclass.isAnnotationPresent(JsonTypeName.class))
                .extracting(
                        subclass -> subclass.getAnnotation(JsonTypeName.class).value())
                .doesNotHaveDuplicates();
    }

    private static Stream<Class<?>> listRecords(Class<?> type) {
        return type.isRecord()
                ? Stream.of(type)
                : Arrays.stream(type.getPermittedSubclasses()).flatMap(WireIdTest::listRecords);
    }

    @ParameterizedTest
    @ValueSource(classes = {Channel.class, MessageType.class, FragmentFailure.Kind.class})
    void eachConstantHasAUniqueId(Class<? extends WireConstant> enumClass) {
        assertThat(Arrays.stream(enumClass.getEnumConstants()).map(WireConstant::getWireId))
                .doesNotHaveDuplicates();
    }
}
