package io.livemirror.storage.maintenance;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.io.IoClass;
import io.livemirror.storage.object.UploadTerm;
import io.livemirror.storage.snapshot.Pin;
import io.livemirror.storage.table.SourceContext;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link Task}s of one store. Each job pins the horizon at which it was submitted, which keeps its inputs. An
 * I/O failure or a corrupt input fails only the job; any other exception is a defect, and stops replay.
 */
public final class JobRunner {
    private static final Logger LOGGER = LoggerFactory.getLogger(JobRunner.class);

    private static final int MAX_BATCH_SIZE = 32;
    /** Each visit of a table reads the pins of all jobs, so a job for each of many tables would cost their square. */
    private static final int MAX_UNBATCHED_JOB_COUNT = 16;

    private final SourceContext context;
    private final Executor background;
    private final Runnable wakeUp;
    private final UploaderRole role;
    private final List<Job> unfinishedJobs = new ArrayList<>();
    private final Queue<Job> preparedJobs = new ArrayDeque<>();
    private volatile boolean hasPreparedJobs;
    private volatile boolean isClosed;

    private @Nullable Job openBatch;
    private @Nullable Job installingJob;

    /** Tasks that share a pin and a background thread, and succeed or fail separately. */
    private static final class Job {
        final Queue<Submission> submissions = new ArrayDeque<>(1);
        final Pin pin;
        long firstObjectNumber;

        Job(Pin pin, long firstObjectNumber) {
            this.pin = pin;
            this.firstObjectNumber = firstObjectNumber;
        }
    }

    private static final class Submission {
        final Task task;
        final Consumer<@Nullable Exception> onFinished;
        boolean isInstalling;

        @Nullable
        Throwable failure;

        Submission(Task task, Consumer<@Nullable Exception> onFinished) {
            this.task = task;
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
        Job job = createJob();
        job.submissions.add(new Submission(task, onFinished));
        background.execute(() -> prepareJob(job));
    }

    /** Like {@link #submitTask}, for a short task that has reserved its inputs. It may wait for {@link #startBatch}. */
    void submitBatchedTask(Task task, Consumer<@Nullable Exception> onFinished) {
        if (openBatch == null) {
            openBatch = createJob();
        }
        // A new term counts from 1 again.
        openBatch.firstObjectNumber = Math.min(openBatch.firstObjectNumber, role.getNextObjectNumber());
        openBatch.submissions.add(new Submission(task, onFinished));
        if (openBatch.submissions.size() == MAX_BATCH_SIZE) {
            submitOpenBatch();
        }
    }

    /** Runs {@code action}, also if the store closes. */
    void runInBackground(Runnable action) {
        background.execute(action);
    }

    /** Returns whether more jobs wait than the background threads can run. */
    boolean hasBacklog() {
        return unfinishedJobs.size() > MAX_UNBATCHED_JOB_COUNT;
    }

    /** Starts the incomplete batch, unless it would wait for earlier jobs anyway. */
    void startBatch() {
        if (!hasBacklog()) {
            submitOpenBatch();
        }
    }

    private void submitOpenBatch() {
        Job job = openBatch;
        if (job != null) {
            openBatch = null;
            background.execute(() -> prepareJob(job));
        }
    }

    private Job createJob() {
        Job job = new Job(context.snapshots().pinHorizon(), role.getNextObjectNumber());
        unfinishedJobs.add(job);
        return job;
    }

    /** Returns a lower bound of the numbers of the objects that unfinished and future jobs upload in this term. */
    public long getFirstUnfinishedNumber() {
        long number = role.getNextObjectNumber();
        for (Job job : unfinishedJobs) {
            number = Math.min(number, job.firstObjectNumber);
        }
        return number;
    }

    /** The small flushes of a batch share their upload, and its failure. */
    private void uploadPacks(Job job) {
        Map<UploadTerm, List<Submission>> flushesByTerm = new LinkedHashMap<>();
        for (Submission submission : job.submissions) {
            if (submission.task instanceof FileWriteTask flush && flush.getTerm() != null) {
                flushesByTerm
                        .computeIfAbsent(flush.getTerm(), _ -> new ArrayList<>())
                        .add(submission);
            }
        }
        flushesByTerm.forEach((term, flushes) -> {
            try {
                IoClass.MAINTENANCE.runAction(() -> PackWriter.uploadPacks(
                        context.objects(),
                        term,
                        flushes.stream()
                                .map(flush -> (FileWriteTask) flush.task)
                                .toList()));
            } catch (Throwable e) {
                flushes.forEach(flush -> flush.failure = e);
            }
        });
    }

    private void prepareJob(Job job) {
        if (job.submissions.size() > 1 && !isClosed) {
            uploadPacks(job);
        }
        for (Submission submission : job.submissions) {
            try {
                if (!isClosed && submission.failure == null) {
                    IoClass.MAINTENANCE.runAction(submission.task::prepare);
                }
            } catch (Throwable e) {
                submission.failure = e;
            }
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

    /** Takes one step of installing a prepared job, and returns whether there was one. */
    public boolean finishNextJob() {
        if (installingJob == null && hasPreparedJobs) {
            installingJob = pollPreparedJob();
        }
        Job job = installingJob;
        if (job == null) {
            return false;
        }
        Submission submission = job.submissions.element();
        if (submission.failure == null) {
            if (!submission.isInstalling) {
                submission.isInstalling = true;
                submission.task.install();
            }
            if (submission.task.continueInstall()) {
                return true;
            }
        }
        job.submissions.remove().task.release();
        if (job.submissions.isEmpty()) {
            installingJob = null;
            unfinishedJobs.remove(job);
            job.pin.close();
            context.snapshots().releaseUnpinnedParts();
        }
        reportResult(submission);
        return true;
    }

    private void reportResult(Submission job) {
        Throwable failure = job.failure;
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
    }

    private synchronized @Nullable Job pollPreparedJob() {
        Job job = preparedJobs.poll();
        hasPreparedJobs = !preparedJobs.isEmpty();
        return job;
    }

    private String describeJob(Submission job) {
        return "%s of sourceId=%d".formatted(job.task.getClass().getSimpleName(), context.sourceId());
    }

    private static void releaseJob(Job job) {
        job.submissions.forEach(submission -> submission.task.release());
        job.pin.close();
    }

    /** Discards the prepared jobs. Each running job discards itself when it ends. */
    public synchronized void close() {
        isClosed = true;
        Stream.concat(Stream.ofNullable(openBatch), Stream.ofNullable(installingJob))
                .forEach(preparedJobs::add);
        openBatch = null;
        installingJob = null;
        preparedJobs.forEach(JobRunner::releaseJob);
        preparedJobs.clear();
    }
}
