package braid.bench.run;

import braid.bench.check.Fingerprints;
import braid.bench.check.Ledger;
import braid.bench.check.OrderSample;
import braid.bench.check.SentWrites;
import braid.bench.load.Schedule;
import braid.bench.measure.Timeline;
import braid.bench.system.BenchWrite;
import braid.bench.system.Logs;
import braid.bench.system.Sender;
import braid.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** This generator's writers: hands each its writes as they fall due, and books the acknowledgements. */
final class Writers {
    /** Under load a thread sends all that is due once a tick, since waking for each write would cost more than it. */
    private static final long TICK_MICROS = 500;
    /** A writer that is behind sends this many before the others have their turn. */
    private static final int BURST = 256;

    final Ledger ledger;
    final @Nullable SentWrites sentWrites;
    final OrderSample sample;
    final Timeline lateness = new Timeline();
    final Timeline acknowledgements = new Timeline();

    private final Stage stage;
    private final Logs logs;
    private final boolean samplesOrder;
    private final List<Shift> shifts = new ArrayList<>();
    private final List<CompletableFuture<Void>> running = new ArrayList<>();
    private final Queue<Book> books = new ConcurrentLinkedQueue<>();
    private final ThreadLocal<Book> bookOfThread = ThreadLocal.withInitial(this::openBook);
    private final LongAdder unacknowledged = new LongAdder();
    private final AtomicIntegerArray touchedInRound;
    private final AtomicInteger touched = new AtomicInteger();
    private final AtomicInteger round = new AtomicInteger(1);

    /** A writer client and what it has yet to send. */
    static final class Writer {
        private final Sender sender;
        private final Schedule.Writes writes;
        private @Nullable BenchWrite refused;

        Writer(Sender sender, Schedule.Writes writes) {
            this.sender = sender;
            this.writes = writes;
        }

        private long due() {
            return refused != null ? refused.due() : writes.due();
        }
    }

    Writers(Stage stage, List<Writer> writers, int threads) {
        Workload workload = stage.workload();
        this.stage = stage;
        logs = stage.target().logs();
        ledger = new Ledger(logs, workload.tables().size(), stage.violations());
        sentWrites = workload.outlastsRetention() ? new SentWrites(logs.count()) : null;
        sample = new OrderSample(workload.loads().stream()
                .mapToDouble(load -> load.rate() * (load.to() - load.from()))
                .sum());
        samplesOrder = stage.clock().crew().share().count() > 1;
        touchedInRound = new AtomicIntegerArray(logs.count());
        for (int thread = 0; thread < Math.min(threads, writers.size()); thread++) {
            shifts.add(new Shift(IntStream.iterate(thread, i -> i < writers.size(), i -> i + threads)
                    .mapToObj(writers::get)
                    .toList()));
        }
    }

    void start() {
        shifts.forEach(shift -> running.add(stage.spawn("The generator", shift::run)));
    }

    /** Returns whether every write has been sent and acknowledged. */
    boolean isDone() {
        return running.stream().allMatch(CompletableFuture::isDone) && unacknowledged.sum() == 0;
    }

    /** Returns how many logs have had a write acknowledged since the last call. */
    int takeTouched() {
        round.incrementAndGet();
        return touched.getAndSet(0);
    }

    void flush() {
        shifts.forEach(Shift::flush);
        books.forEach(Book::flush);
    }

    private Book openBook() {
        Book book = new Book();
        books.add(book);
        return book;
    }

    /** The writers of one thread. */
    private final class Shift {
        private final List<Writer> writers;
        private final Fingerprints fingerprints = new Fingerprints();
        private final Timeline.Recorder late = lateness.recorder();
        private final long[] dues = new long[BURST];

        Shift(List<Writer> writers) {
            this.writers = writers;
        }

        void run() throws InterruptedException {
            long wake = 0;
            Workload workload = stage.workload();
            long end = workload.flood() ? Schedule.micros(workload.measure()) : Schedule.NEVER;
            while (wake < end) {
                long now = stage.clock().now();
                wake = Schedule.NEVER;
                for (Writer writer : writers) {
                    boolean isBehind = writer.due() <= now && sendBurst(writer, now) == BURST;
                    wake = Math.min(wake, isBehind ? now : Math.max(writer.due(), now + TICK_MICROS));
                }
                stage.clock().sleepUntil(wake == Schedule.NEVER ? now : wake);
            }
        }

        /** Sends what is due by a time, and returns how many. All count as sent at the start, and as late as the last. */
        private int sendBurst(Writer writer, long dueBy) {
            long start = stage.clock().now();
            int sent = 0;
            while (sent < BURST && writer.due() <= dueBy) {
                BenchWrite write = writer.refused != null ? writer.refused : writer.writes.next();
                if (!writer.sender.send(write, new Sent(write, fingerprints.content(write), start))) {
                    writer.refused = write;
                    break;
                }
                writer.refused = null;
                dues[sent++] = write.due();
            }
            unacknowledged.add(sent);
            recordLateness(sent, stage.clock().now());
            return sent;
        }

        private synchronized void recordLateness(int sent, long now) {
            for (int i = 0; i < sent; i++) {
                late.record(dues[i], now);
            }
        }

        synchronized void flush() {
            late.flush();
        }
    }

    /** What one of the clients' threads has heard, so that those threads never wait for each other. */
    private final class Book {
        private final Timeline.Recorder delays = acknowledgements.recorder();
        private final SentWrites.@Nullable Recorder writes = sentWrites == null ? null : sentWrites.recorder();

        synchronized void record(Sent write, long sequence, long now) {
            delays.record(write.due, now);
            if (writes != null) {
                writes.onSaved(write.log, sequence, write.sentAt, write.content);
            }
        }

        synchronized void flush() {
            delays.flush();
        }
    }

    /** All that is kept of a write while it is on its way. */
    private final class Sent implements Sender.Receipt {
        private final int table;
        private final int log;
        private final long due;
        private final long content;
        private final long floor;
        private final long sentAt;

        Sent(BenchWrite write, long content, long sentAt) {
            this.table = write.table();
            this.log = logs.of(write.table(), write.partition());
            this.due = write.due();
            this.content = content;
            this.floor = ledger.floor(log);
            this.sentAt = sentAt;
        }

        @Override
        public void onSaved(int savedLog, long sequence) {
            if (savedLog != log) {
                stage.violations().add("A key of " + logs.name(log) + " was saved in " + logs.name(savedLog) + ".");
            }
            long now = stage.clock().now();
            ledger.onSaved(table, log, sequence, floor, content);
            if (samplesOrder) {
                sample.onSaved(log, sequence, sentAt, now);
            }
            int current = round.get();
            if (touchedInRound.get(log) != current && touchedInRound.getAndSet(log, current) != current) {
                touched.incrementAndGet();
            }
            bookOfThread.get().record(this, sequence, now);
            unacknowledged.decrement();
        }

        @Override
        public void onFailed(Throwable cause) {
            stage.fail("A write to " + logs.name(log), cause);
        }
    }
}
