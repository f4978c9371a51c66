package braid.bench.run;

import braid.bench.system.Assignment;
import braid.bench.system.BenchWrite;
import braid.bench.system.DeliveredBatch;
import braid.bench.system.Delivery;
import braid.bench.system.Logs;
import braid.bench.system.Processes;
import braid.bench.system.Receiver;
import braid.bench.system.Sender;
import braid.bench.system.Target;
import braid.bench.workload.Workload;
import braid.bench.workload.WorkloadEvent;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A correct system in memory, in which each stream is one log, with places to plant faults. */
final class MemoryTarget implements Target, Logs {
    record Change(long sequence, byte[] key, boolean isDelete, byte[] body) {}

    /** Changes what workers get of stream 0: it is given all the stream so far, at each read. */
    volatile UnaryOperator<List<Change>> tamper = changes -> changes;
    /** Says whether a cursor at this index has expired. */
    volatile IntPredicate expired = index -> false;

    volatile int resumeSkips;
    int refusalsLeft;

    private boolean moveWasRefused;
    private final List<List<Change>> streams = new ArrayList<>();
    private final ScheduledExecutorService readers = Executors.newSingleThreadScheduledExecutor();

    MemoryTarget(Workload workload) {
        IntStream.range(0, workload.streams()).forEach(stream -> streams.add(new ArrayList<>()));
    }

    @Override
    public int count() {
        return streams.size();
    }

    @Override
    public int of(int table, int partition) {
        return partition % count();
    }

    @Override
    public String name(int log) {
        return "log " + log;
    }

    @Override
    public String description() {
        return "memory";
    }

    @Override
    public Logs logs() {
        return this;
    }

    @Override
    public Sender sender(int writer) {
        return this::save;
    }

    private synchronized boolean save(BenchWrite write, Sender.Receipt receipt) {
        if (write.due() > 0 && refusalsLeft > 0) {
            refusalsLeft--;
            return false;
        }
        int log = of(write.table(), write.partition());
        List<Change> stream = streams.get(log);
        stream.add(new Change(stream.size() + 1, write.key(), write.isDelete(), write.body()));
        receipt.onSaved(log, stream.size());
        return true;
    }

    private synchronized List<Change> contents(int stream) {
        List<Change> changes = new ArrayList<>(streams.get(stream));
        return stream == 0 ? tamper.apply(changes) : changes;
    }

    @Override
    public Reading read(Assignment assignment, Receiver receiver) {
        List<StreamBatch> batches = IntStream.range(0, count())
                .filter(assignment::includes)
                .mapToObj(stream -> new StreamBatch(stream, assignment.cursors().get(stream)))
                .toList();
        Future<?> polling = readers.scheduleWithFixedDelay(
                () -> batches.forEach(batch -> batch.offerTo(receiver)), 0, 5, TimeUnit.MILLISECONDS);
        return () -> polling.cancel(false);
    }

    private final class StreamBatch implements DeliveredBatch {
        private final int stream;
        private List<Change> changes = List.of();
        private int index;

        StreamBatch(int stream, byte[] cursor) {
            this.stream = stream;
            this.index = cursor == null ? 0 : ByteBuffer.wrap(cursor).getInt() + resumeSkips;
        }

        void offerTo(Receiver receiver) {
            if (expired.test(index)) {
                receiver.onExpired(log -> log == stream);
            } else {
                changes = contents(stream);
                receiver.take(this);
            }
        }

        @Override
        public int stream() {
            return stream;
        }

        @Override
        public boolean next(Delivery window) {
            if (index >= changes.size()) {
                return false;
            }
            Change change = changes.get(index++);
            window.log = stream;
            window.sequence = change.sequence;
            window.isDelete = change.isDelete;
            window.setKey(change.key, 0, change.key.length);
            window.setBody(change.body, 0, change.body.length);
            return true;
        }

        @Override
        public byte[] cursor() {
            return ByteBuffer.allocate(4).putInt(index).array();
        }
    }

    @Override
    public Optional<Processes> processes() {
        return Optional.empty();
    }

    @Override
    public List<String> servers() {
        return List.of("1", "20", "300", "4000", "50000", "dead");
    }

    /** Each live server's one counter is its name. */
    @Override
    public Map<String, Map<String, Long>> counters(List<String> servers) {
        return servers.stream()
                .collect(Collectors.toMap(
                        name -> name, name -> name.equals("dead") ? Map.of() : Map.of("size", Long.valueOf(name))));
    }

    @Override
    public synchronized void move(WorkloadEvent.Move move) {
        if (!moveWasRefused) {
            moveWasRefused = true;
            throw new BraidException(ErrorCode.BUSY, "Not yet.");
        }
    }

    @Override
    public void close() {
        readers.shutdownNow();
    }
}
