package io.livemirror.core.libc;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Lowers a thread's OS priority. The JVM ignores {@link Thread#setPriority} on Linux, where nice values are per thread. */
public final class ThreadPriority {
    /**
     * Against a thread of normal priority on the same core, 10 gets about a tenth of the time. 19 lets replay wake sooner
     * but starves queries on a saturated machine (journal/decisions/query-scheduler.md).
     */
    private static final int NICE_VALUE = 10;

    private static final int PRIO_PROCESS = 0;
    private static final int CALLING_THREAD = 0;
    private static final @Nullable MethodHandle SET_PRIORITY =
            Libc.findLinuxFunction("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

    private ThreadPriority() {}

    /** Lowers the priority of the calling platform thread for the rest of its life. It has no effect outside Linux. */
    public static void lowerCurrentThread() {
        setNiceValue(NICE_VALUE);
    }

    /** Lowers the priority of the calling thread to between that of replay and that of long queries. */
    public static void lowerCurrentThreadByHalf() {
        setNiceValue(NICE_VALUE / 2);
    }

    private static void setNiceValue(int niceValue) {
        if (SET_PRIORITY == null) {
            return;
        }
        try {
            // The call fails only if the process already has a lower priority.
            int _ = (int) SET_PRIORITY.invokeExact(PRIO_PROCESS, CALLING_THREAD, niceValue);
        } catch (Throwable e) {
            LoggerFactory.getLogger(ThreadPriority.class).warn("setpriority failed for nice={}", niceValue, e);
        }
    }
}
