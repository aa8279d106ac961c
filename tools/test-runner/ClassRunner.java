import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.UniqueId;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.Launcher;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/**
 * Runs one shard of a JUnit class. Arguments: the class, the shard's index, the shard count, and the file that receives the number of
 * passed and skipped tests. Only a run that ends without a failure writes that file.
 */
public final class ClassRunner {
    private static final String OTHER_SHARD = "in another shard";

    private static int shardIndex;
    private static int shardCount;
    private static List<String> methodNames;

    private ClassRunner() {}

    /** Assigns the methods, and the invocations of a parameterized one, to the shards in rotation. */
    public static final class ShardCondition implements ExecutionCondition {
        @Override
        public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
            UniqueId.Segment segment = UniqueId.parse(context.getUniqueId()).getLastSegment();
            if (context.getTestMethod().isEmpty() || segment.getType().equals("test-template")) {
                return ConditionEvaluationResult.enabled("a container");
            }
            int invocationNumber = segment.getType().equals("test-template-invocation")
                    ? Integer.parseInt(segment.getValue().substring(1))
                    : 0;
            int methodIndex = methodNames.indexOf(context.getRequiredTestMethod().getName());
            return Math.floorMod(methodIndex + invocationNumber, shardCount) == shardIndex
                    ? ConditionEvaluationResult.enabled("in this shard")
                    : ConditionEvaluationResult.disabled(OTHER_SHARD);
        }
    }

    /** Logs each test's result and duration. */
    private static final class ProgressListener implements TestExecutionListener {
        private final Map<TestIdentifier, Long> startNanos = new ConcurrentHashMap<>();
        private int otherShardCount;

        @Override
        public void executionStarted(TestIdentifier test) {
            startNanos.put(test, System.nanoTime());
        }

        @Override
        public void executionSkipped(TestIdentifier test, String reason) {
            if (reason.equals(OTHER_SHARD)) {
                otherShardCount += test.isTest() ? 1 : 0;
            } else {
                System.out.printf("SKIPPED %s: %s%n", test.getLegacyReportingName(), reason);
            }
        }

        @Override
        public void executionFinished(TestIdentifier test, TestExecutionResult result) {
            if (test.isTest() || result.getStatus() != TestExecutionResult.Status.SUCCESSFUL) {
                double seconds = (System.nanoTime() - startNanos.get(test)) / 1e9;
                System.out.printf("%s %.1f s %s%n", result.getStatus(), seconds, test.getLegacyReportingName());
            }
        }
    }

    public static void main(String[] arguments) throws IOException {
        shardIndex = Integer.parseInt(arguments[1]);
        shardCount = Integer.parseInt(arguments[2]);
        Launcher launcher = LauncherFactory.create();
        TestPlan plan = launcher.discover(LauncherDiscoveryRequestBuilder.request()
                .selectors(DiscoverySelectors.selectClass(arguments[0]))
                .configurationParameter("junit.jupiter.extensions.autodetection.enabled", "true")
                .build());
        if (!plan.containsTests()) {
            throw new IllegalArgumentException("class " + arguments[0] + " has no test");
        }
        methodNames = plan.getRoots().stream()
                .flatMap(root -> plan.getDescendants(root).stream())
                .flatMap(test -> test.getSource().stream())
                .filter(MethodSource.class::isInstance)
                .map(source -> ((MethodSource) source).getMethodName())
                .distinct()
                .sorted()
                .toList();
        SummaryGeneratingListener summaryListener = new SummaryGeneratingListener();
        ProgressListener progress = new ProgressListener();
        launcher.execute(plan, summaryListener, progress);
        TestExecutionSummary summary = summaryListener.getSummary();
        summary.printFailuresTo(new PrintWriter(System.out, true), 40);
        if (summary.getTotalFailureCount() > 0) {
            System.exit(1);
        }
        long skippedCount = summary.getTestsFoundCount() - summary.getTestsSucceededCount() - progress.otherShardCount;
        Files.writeString(Path.of(arguments[3]), summary.getTestsSucceededCount() + " " + skippedCount);
        System.exit(0);
    }
}
