package braid.postgres;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongPredicate;

/** A capture's work from one checkpoint until a connection fails. All that it learns after its last checkpoint dies with it. */
final class Session implements AutoCloseable {
    /** Also how often a checkpoint is saved while the stream lags. */
    private static final long HEARTBEAT_NANOS = Duration.ofMillis(500).toNanos();

    /** The pause before a chunk that could not be read is asked for again. */
    private static final long RETRY_NANOS = Duration.ofMillis(50).toNanos();

    /** A survey reads every table's definition, so it is rare unless the stream shows that one has changed. */
    private static final long SURVEY_NANOS = Duration.ofSeconds(3).toNanos();

    /** What a busy stream gets between two moments of a sweep. */
    private static final long BETWEEN_SWEEPS_NANOS = Duration.ofMillis(1).toNanos();

    private final Checkpoint start;
    private final SlotStream stream;
    private final Rounds rounds;
    private final ChangeSink sink;
    private final ValueFormats formats;
    private final Continuity continuity;
    private final Output output;
    private final Checkpoints checkpoints;
    private final Backfills backfills;
    private final Visibility visibility = new Visibility();
    private final Copier copier;
    private final CapturedTables tables;
    private final LiveChanges live;
    private final SlotHold hold;

    private long heardThroughMicros;
    private boolean atMarker;
    private boolean chunkFailed;
    private long roundEnded = System.nanoTime() - HEARTBEAT_NANOS;
    private long surveyed = roundEnded;
    private long checkpointed = System.nanoTime();
    private long swept = checkpointed;

    Session(
            SlotStream stream,
            Rounds rounds,
            Database catalog,
            SourceConfig source,
            ChangeJson json,
            ValueFormats formats,
            ChangeSink sink,
            Handed handed,
            Checkpoints checkpoints,
            Backfills backfills,
            FirstChanges.Attempts attempts,
            SourceMemory memory) {
        this.stream = stream;
        this.rounds = rounds;
        this.sink = sink;
        this.formats = formats;
        this.checkpoints = checkpoints;
        this.backfills = backfills;
        start = checkpoints.saved();
        continuity = new Continuity(start, handed.highest());
        output = new Output(sink, handed, start);
        heardThroughMicros = start.heardThroughMicros();
        copier = new Copier(start, output, json, visibility, memory.notes());
        RowOutput rows = new RowOutput(output, json, copier);
        tables = new CapturedTables(
                start,
                output,
                json,
                copier,
                new NewPartitions(catalog, source, checkpoints, continuity),
                new FirstChanges(rounds.database(), source, rows, memory.messages(), attempts));
        live = new LiveChanges(output, rows, tables);
        hold = new SlotHold(stream, checkpoints);
    }

    /** Handles a message, or waits about a millisecond for one. */
    void step() throws SQLException, InterruptedException {
        if (tables.owed() != null) { // Only a session's first step can find any.
            resumeOwed(tables.owed());
        }
        Optional<PgOutput.Message> message = stream.poll();
        if (message.isPresent()) {
            handle(message.get());
        }
        if (sink.isSweeping() && (message.isEmpty() || System.nanoTime() - swept >= BETWEEN_SWEEPS_NANOS)) {
            sink.sweepSome();
            swept = System.nanoTime();
        }
        checkpoints.collect();
        rounds.peek().filter(round -> round.newTables().oids().isEmpty()).ifPresent(hold::onEnded);
        hold.confirmSaved();
        if (rounds.isIdle() && System.nanoTime() - roundEnded >= pauseNanos()) {
            startRound();
        }
    }

    @Override
    public void close() {
        copier.close();
    }

    /** No later change may be saved before the notice of a gap, or it would hide first changes that a successor does get. */
    private void resumeOwed(Checkpoint.Owed owed) throws SQLException, InterruptedException {
        tables.defineOwed(true);
        if (!owed.unheard().isEmpty()) {
            checkpoint(new PgOutput.Commit(start.lsn(), start.commitMicros()));
            checkpoints.awaitAll();
        }
    }

    private void startRound() {
        long now = System.nanoTime();
        boolean survey = tables.takeSurveyWish() || now - surveyed >= SURVEY_NANOS;
        if (survey) {
            surveyed = now;
            hold.onSurveyBegun();
        }
        LongPredicate isNew = survey ? tables.newOids() : oid -> false;
        Optional<Chunk.Request> request = copier.openWindow(tables.captured());
        rounds.start(new Round(UUID.randomUUID().toString(), survey, isNew, request, sink.clusterVersion()));
    }

    private long pauseNanos() {
        if (!copier.hasDueWork()) {
            return HEARTBEAT_NANOS;
        }
        return chunkFailed ? RETRY_NANOS : 0;
    }

    private void handle(PgOutput.Message message) throws SQLException, InterruptedException {
        if (message instanceof PgOutput.RowChange change) {
            live.onRow(change);
        } else if (message instanceof PgOutput.Begin begin) {
            continuity.onBegin(begin);
            output.begin(begin);
            formats.onBegin(begin);
            visibility.onSent(begin.xid());
        } else if (message instanceof PgOutput.Commit commit) {
            if (atMarker) {
                atMarker = false;
                onMarker(commit);
            } else if (continuity.isProved()
                    && output.hasPassedAny()
                    && System.nanoTime() - checkpointed >= HEARTBEAT_NANOS) {
                checkpoint(commit);
            }
        } else if (message instanceof PgOutput.Truncate truncate) {
            live.onTruncate(truncate);
        } else if (message instanceof PgOutput.Type type) {
            formats.onDescribed(type);
        } else if (message instanceof PgOutput.Emitted emitted) {
            atMarker |= rounds.awaits(emitted);
        }
    }

    private void onMarker(PgOutput.Commit commit) throws SQLException, InterruptedException {
        continuity.onOwnMarker();
        sink.onMarker(output.nextPlace().position());
        Round.Result result = rounds.finish();
        visibility.onMarker(result.markerXid(), result.snapshot());
        if (visibility.hasBarrierPassed(result.snapshot())) {
            output.onEarlierTransactionsEnded();
        }
        chunkFailed = copier.hasWindow() && result.chunk().isEmpty();
        result.request().ifPresent(request -> noteOutcome(request.table(), result));
        Optional<Copier.Due> due = copier.closeWindow(result.chunk());
        if (due.isPresent()) {
            if (result.survey().isEmpty() && copier.hasDueWork()) {
                startRound(); // The next chunk is read while this one is sent.
            }
            copier.send(due.get());
        }
        rounds.onChunkSent();
        copier.sweep(tables.captured());
        boolean redefined = false;
        if (result.survey().isPresent()) {
            redefined = tables.apply(result.survey().get(), result.newTables(), result.markerXid());
        } else if (result.outdated()) {
            tables.wantSurvey();
        }
        if (tables.owed() != null) {
            checkpoint(commit);
            checkpoints.awaitAll();
            tables.defineOwed(false);
        }
        List<Backfills.Request> requests = backfills.due(tables.captured());
        requests.forEach(request -> copier.startCopy(request.table()));
        boolean renumbered = output.upgrade();
        sink.wantedRows(tables.captured().values()).forEach(copier::readAgain);
        heardThroughMicros = commit.commitMicros();
        checkpoint(commit);
        // Definitions and numbers decide what becomes of the following changes, which must be the same after a crash.
        if (redefined || renumbered || !requests.isEmpty()) {
            checkpoints.awaitAll();
            requests.forEach(request -> request.accepted().complete(null));
        }
        hold.onEnded(result);
        roundEnded = System.nanoTime();
    }

    private void noteOutcome(Table table, Round.Result result) {
        if (result.failure().isPresent()) {
            copier.putOff(table.id());
            copier.copyInsteadOfRereading(table.id());
            tables.doubts()
                    .onCopyFailed(
                            table, "It cannot be copied: " + result.failure().get());
        } else if (result.chunk().isPresent()) {
            tables.doubts().onChunkRead(table);
        }
    }

    private void checkpoint(PgOutput.Commit commit) throws InterruptedException {
        checkpointed = System.nanoTime();
        checkpoints.save(new Checkpoint(
                start.origin(),
                start.generation(),
                commit.endLsn(),
                commit.commitMicros(),
                heardThroughMicros,
                tables.captured(),
                tables.suspended(),
                copier.copies(),
                copier.rereads(),
                output.numbering(),
                tables.doubts().doubts(),
                tables.owed()));
    }
}
