package io.livemirror.execution.function;

import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.function.FunctionDefinition.RowGenerator;
import io.livemirror.execution.function.FunctionDefinition.Volatility;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.function.BiFunction;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Every function and operator by name. The signature syntax is that of {@link Signature#parse}. */
public final class FunctionRegistry {
    private final Map<String, List<FunctionDefinition>> overloadsByName = new HashMap<>();

    /** A function of the session's state. Its arguments may be null. */
    @FunctionalInterface
    public interface SessionFunction {
        @Nullable
        Object apply(EvaluationContext context, @Nullable Object[] arguments);
    }

    private static final class Holder {
        static final FunctionRegistry INSTANCE = loadFunctions();
    }

    private FunctionRegistry() {}

    private static FunctionRegistry loadFunctions() {
        FunctionRegistry registry = new FunctionRegistry();
        ArithmeticOperators.register(registry);
        MathFunctions.register(registry);
        DateTimeOperators.register(registry);
        DateTimeFunctions.register(registry);
        DateTimeFields.register(registry);
        PeriodFunctions.register(registry);
        TextFunctions.register(registry);
        CaseFunctions.register(registry);
        EnumFunctions.register(registry);
        MoneyOperators.register(registry);
        NetworkFunctions.register(registry);
        LikeMatcher.register(registry);
        BinaryFunctions.register(registry);
        UuidHalves.register(registry);
        BitStringFunctions.register(registry);
        SystemFunctions.register(registry);
        ArrayFunctions.register(registry);
        SeriesFunctions.register(registry);
        RegexFunctions.register(registry);
        JsonAccessors.register(registry);
        JsonRecords.register(registry);
        JsonConstructors.register(registry);
        JsonbOperators.register(registry);
        DateTimeFormatting.register(registry);
        DateTimeScanning.register(registry);
        NumberFormatting.register(registry);
        TextKernels.register(registry);
        JsonKernels.register(registry);
        ServiceLoader.load(FunctionProvider.class).forEach(provider -> provider.registerFunctions(registry));
        return registry;
    }

    public static List<FunctionDefinition> getOverloads(String name) {
        return Holder.INSTANCE.overloadsByName.getOrDefault(name, List.of());
    }

    public void addSessionFunction(String signature, SessionFunction function) {
        addDefinition(signature, Volatility.SESSION, false, createFactory(function), null);
    }

    /** Adds a function that is never folded, and so runs once per row on the session's node. */
    public void addVolatileSessionFunction(String signature, SessionFunction function) {
        addDefinition(signature, Volatility.VOLATILE_SESSION, false, createFactory(function), null);
    }

    void addVolatileSessionKernel(String signature, Kernel.Factory factory) {
        addDefinition(signature, Volatility.VOLATILE_SESSION, false, factory, null);
    }

    private static Kernel.Factory createFactory(SessionFunction function) {
        return RowKernels.fromRowFunction(row -> function.apply(row.getContext(), row.getValues()), false);
    }

    /** Adds a function that gives null for any null argument. */
    void addFunction(String signature, RowFunction function) {
        addKernel(signature, RowKernels.fromRowFunction(function, true));
    }

    /** Adds a function that is also called with null arguments. */
    void addNullableFunction(String signature, RowFunction function) {
        addNullableKernel(signature, RowKernels.fromRowFunction(function, false));
    }

    void addNullableKernel(String signature, Kernel.Factory factory) {
        addDefinition(signature, Volatility.DETERMINISTIC, false, factory, null);
    }

    void addVolatileFunction(String signature, RowFunction function) {
        addDefinition(signature, Volatility.VOLATILE, true, RowKernels.fromRowFunction(function, true), null);
    }

    /** Adds a vectorized function that gives null for any null argument. */
    void addKernel(String signature, Kernel.Factory factory) {
        addDefinition(signature, Volatility.DETERMINISTIC, true, factory, null);
    }

    /**
     * Gives an existing function a faster kernel for the calls whose arguments after the first are constants other than
     * null. {@code specializer} receives those and the general kernel, which it may return.
     */
    void addSpecialization(String signatureText, BiFunction<Arguments, Kernel, Kernel> specializer) {
        Signature signature = Signature.parse(signatureText);
        FunctionDefinition definition = overloadsByName.getOrDefault(signature.name(), List.of()).stream()
                .filter(overload -> overload.signature().parameters().equals(signature.parameters()))
                .findFirst()
                .orElseThrow();
        Kernel.Factory generalFactory = Objects.requireNonNull(definition.kernelFactory());
        Kernel.Factory factory = (call, context) -> {
            Kernel general = generalFactory.createKernel(call, context);
            return call.arguments().stream()
                            .skip(1)
                            .allMatch(argument -> argument instanceof Literal literal && !literal.isNull())
                    ? specializer.apply(new Arguments(call, context), general)
                    : general;
        };
        addDefinition(signatureText, definition.volatility(), definition.strict(), factory, null);
    }

    void addLongFunction(String signature, LongUnaryOperator function) {
        addKernel(signature, (_, _) -> RowKernels.fromLongFunction(function));
    }

    void addLongOperator(String signature, LongBinaryOperator function) {
        addKernel(signature, (_, _) -> RowKernels.fromLongOperator(function));
    }

    public void addSetReturningFunction(String signature, RowGenerator generator) {
        addDefinition(signature, Volatility.DETERMINISTIC, true, null, generator);
    }

    /** Adds PostgreSQL overloads that take part in resolution, and fail with 0A000 if they are chosen. */
    void addUnsupported(String... signatures) {
        for (String signature : signatures) {
            addDefinition(signature + " text", Volatility.DETERMINISTIC, true, null, null);
        }
    }

    private void addDefinition(
            String signatureText,
            Volatility volatility,
            boolean strict,
            Kernel.@Nullable Factory factory,
            @Nullable RowGenerator generator) {
        Signature signature = Signature.parse(signatureText);
        List<FunctionDefinition> overloads = overloadsByName.computeIfAbsent(signature.name(), _ -> new ArrayList<>());
        overloads.removeIf(overload -> overload.signature().parameters().equals(signature.parameters()));
        overloads.add(new FunctionDefinition(signature, volatility, strict, factory, generator));
    }
}
