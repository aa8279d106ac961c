package io.livemirror.storage.maintenance;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.io.IoClass;
import io.livemirror.storage.snapshot.Pin;
import io.livemirror.storage.table.SourceContext;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link Task}s of one store. Each job pins the horizon at which it was submitted, which keeps its inputs. An
 * I/O failure or a corrupt input fails only the job; any other exception is a defect, and stops replay.
 */
public final class JobRunner {
    private static final Logger LOGGER = LoggerFactory.getLogger(JobRunner.class);

    private final SourceContext context;
    private final Executor background;
    private final Runnable wakeUp;
    private final UploaderRole role;
    private final List<Job> unfinishedJobs = new ArrayList<>();
    private final Queue<Job> preparedJobs = new ArrayDeque<>();
    private volatile boolean hasPreparedJobs;
    private volatile boolean isClosed;

    private static final class Job {
        final Task task;
        final Pin pin;
        final long firstObjectNumber;
        final Consumer<@Nullable Exception> onFinished;

        @Nullable
        Throwable failure;

        Job(Task task, Pin pin, long firstObjectNumber, Consumer<@Nullable Exception> onFinished) {
            this.task = task;
            this.pin = pin;
            this.firstObjectNumber = firstObjectNumber;
            this.onFinished = onFinished;
        }
    }

    public JobRunner(SourceContext context, Executor background, Runnable wakeUp, UploaderRole role) {
        this.context = context;
        this.background = background;
        this.wakeUp = wakeUp;
        this.role = role;
    }

    /** Submits {@code task}. After it, {@code onFinished} runs on the replay thread with the failure, if there was one. */
    public void submitTask(Task task, Consumer<@Nullable Exception> onFinished) {
        Job job = new Job(task, context.snapshots().pinHorizon(), role.getNextObjectNumber(), onFinished);
        unfinishedJobs.add(job);
        background.execute(() -> prepareJob(job));
    }

    /** Returns a lower bound of the numbers of the objects that unfinished and future jobs upload in this term. */
    public long getFirstUnfinishedNumber() {
        long number = role.getNextObjectNumber();
        for (Job job : unfinishedJobs) {
            number = Math.min(number, job.firstObjectNumber);
        }
        return number;
    }

    private void prepareJob(Job job) {
        try {
            if (!isClosed) {
                IoClass.MAINTENANCE.runAction(job.task::prepare);
            }
        } catch (Throwable e) {
            job.failure = e;
        }
        synchronized (this) {
            if (isClosed) {
                releaseJob(job);
                return;
            }
            preparedJobs.add(job);
            hasPreparedJobs = true;
        }
        wakeUp.run();
    }

    /** Installs one prepared job, and returns whether there was one. */
    public boolean finishNextJob() {
        Job job = hasPreparedJobs ? pollPreparedJob() : null;
        if (job == null) {
            return false;
        }
        unfinishedJobs.remove(job);
        Throwable failure = job.failure;
        try {
            if (failure == null) {
                job.task.install();
            }
        } finally {
            releaseJob(job);
        }
        if (failure != null && !(failure instanceof IOException || failure instanceof LivemirrorException)) {
            throw new IllegalStateException(describeJob(job) + " failed", failure);
        }
        if (failure instanceof NoSuchFileException && role.getTermNumber() == 0) {
            // A follower that is catching up finds that the objects in its log have since been replaced.
            LOGGER.debug("{} was skipped: {}", describeJob(job), failure.toString());
            failure = null;
        } else if (failure != null) {
            LOGGER.warn("{} failed: {}", describeJob(job), failure.toString());
        }
        job.onFinished.accept((Exception) failure);
        context.snapshots().releaseUnpinnedParts();
        return true;
    }

    private synchronized @Nullable Job pollPreparedJob() {
        Job job = preparedJobs.poll();
        hasPreparedJobs = !preparedJobs.isEmpty();
        return job;
    }

    private String describeJob(Job job) {
        return "%s of sourceId=%d".formatted(job.task.getClass().getSimpleName(), context.sourceId());
    }

    private static void releaseJob(Job job) {
        job.task.release();
        job.pin.close();
    }

    /** Discards the prepared jobs. Each running job discards itself when it ends. */
    public synchronized void close() {
        isClosed = true;
        preparedJobs.forEach(JobRunner::releaseJob);
        preparedJobs.clear();
    }
}
