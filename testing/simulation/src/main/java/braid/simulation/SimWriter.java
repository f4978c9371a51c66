package braid.simulation;

import static braid.model.Invariants.check;

import braid.client.BraidClient;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Table;
import braid.simulation.check.Loss;
import braid.simulation.check.Write;
import braid.testing.SimHost;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A program that writes through the client library, and reports each write and its outcome to the history. */
public final class SimWriter {
    /** A leader stamps an entry with the end of its tick. */
    private static final long STAMP_LEAD_MILLIS = 1_000;

    public final SimHost host;
    private final SimCluster cluster;
    private final BraidClient client;
    private Consumer<ErrorCode> onRefused = code -> check(false, "A good write was refused for good", code);
    private int unanswered;

    public SimWriter(SimCluster cluster) {
        this.cluster = cluster;
        this.host = cluster.newHost("writer");
        this.client = cluster.client(host);
    }

    /** Passes final refusals to a listener. Otherwise one fails the run. */
    public SimWriter mayBeRefused(Consumer<ErrorCode> listener) {
        onRefused = listener;
        return this;
    }

    /** Sends a put whose value ends in {@code filler}, or with null a delete. */
    public Write write(Table table, String key, @Nullable String filler) {
        Write write = cluster.send(host.name(), table, key, filler);
        long sentAtMicros = cluster.world.nowMicros();
        unanswered++;
        Futures.whenDone(
                host.loop(),
                client.writer().write(table.name(), write.key(), write.value(), write.headers()),
                saved -> {
                    unanswered--;
                    cluster.history.acknowledged(write, saved.partition(), saved.sequence(), saved.stamp());
                    checkTime(write, saved.stamp(), saved.time().toEpochMilli());
                    cluster.times.requireTimely(write, saved.time().toEpochMilli(), sentAtMicros);
                },
                refusal -> {
                    unanswered--;
                    Loss loss = cluster.history.loss();
                    if (loss != null && refusal.code() == ErrorCode.WRITER_FORGOTTEN) {
                        loss.onWriterTold(write, refusal.getMessage());
                    } else if (!refusal.isRetryable()) {
                        onRefused.accept(refusal.code());
                    }
                });
        return write;
    }

    public boolean isDone() {
        return unanswered == 0 || !host.isUp();
    }

    @Override
    public String toString() {
        return host.name() + " with " + unanswered + " unanswered writes";
    }

    /** Readers ask for times far ahead. If one of those ever became a stamp, it would show here. */
    private void checkTime(Write write, long stamp, long millis) {
        cluster.times.onReceipt(write, stamp, millis);
        long latest = cluster.nodes.stream()
                .mapToLong(SimNode::highestClockMillis)
                .max()
                .orElseThrow();
        check(millis <= latest + STAMP_LEAD_MILLIS, "A stamp is ahead of every clock", write);
    }
}
