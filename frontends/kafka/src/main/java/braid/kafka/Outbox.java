package braid.kafka;

import braid.client.BraidClient;
import braid.host.Loop;
import braid.link.Futures;
import braid.link.LinkProtocol.Failure;
import braid.model.BraidException;
import braid.protocol.Deadlines;
import braid.protocol.KafkaProtocol;
import braid.protocol.KafkaProtocol.Produce;
import braid.protocol.KafkaProtocol.Produced;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.protocol.LeaderTime;
import braid.server.Errand;
import braid.server.FrontendContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Takes the batches of all idempotent producers to their sections' intakes, in one request for each turn of the loop.
 * An intake makes its rounds on the tick, so to wait for one here as well would only add to the wait.
 *
 * <p>Under load it makes producers wait, and never refuses. A refusal puts every later batch out of
 * turn, and a producer then resends them one at a time, which is slower than the load that caused it.
 */
final class Outbox {
    private static final long CROWDED_BYTES = 16 << 20;

    /** As much as an intake's open rounds hold, and the next. */
    private static final long SENT_BYTES = 3L * KafkaProtocol.PRODUCE_BYTES;

    /** With so many requests unanswered, an intake is no quicker for more. */
    private static final int SENT_REQUESTS = 8;

    private static final long STALL_PAUSE_MICROS = 50_000;

    private record Entry(Errand errand, ProducerBatch batch, CompletableFuture<Void> result) {}

    private static final class Load {
        final List<Entry> entries = new ArrayList<>();
        long bytes;
    }

    private static final class Section {
        final ArrayDeque<Load> unsent = new ArrayDeque<>();

        /** By the order in which they were sent, those that came late. They go again, before all others. */
        final TreeMap<Long, Load> late = new TreeMap<>();

        final Deadlines deadlines;
        long loads;
        long sentBytes;
        int sentRequests;

        Section(Loop loop) {
            this.deadlines = new Deadlines(loop);
        }
    }

    private final FrontendContext context;
    private final Loop loop;
    private final BraidClient client;
    private final Map<Integer, Section> sections = new TreeMap<>();
    private long unsavedBytes;
    private boolean pausing;

    Outbox(FrontendContext context, BraidClient client) {
        this.context = context;
        this.loop = context.loop();
        this.client = client;
    }

    CompletableFuture<Void> add(Errand errand, int section, ProducerBatch batch) {
        ArrayDeque<Load> unsent = sections.computeIfAbsent(section, key -> new Section(loop)).unsent;
        if (unsent.isEmpty()) {
            loop.execute(this::flush);
        }
        if (unsent.isEmpty() || unsent.getLast().bytes + batch.weight() > KafkaProtocol.PRODUCE_BYTES) {
            unsent.add(new Load());
        }
        Load load = unsent.getLast();
        CompletableFuture<Void> result = new CompletableFuture<>();
        load.entries.add(new Entry(errand, batch, result));
        load.bytes += batch.weight();
        unsavedBytes += batch.weight();
        return result;
    }

    /** Returns whether each producer should wait for its answers before more is taken from it. */
    boolean isCrowded() {
        return unsavedBytes > CROWDED_BYTES;
    }

    private void flush() {
        sections.forEach((number, section) -> {
            if (section.sentRequests == 0) {
                section.late.descendingMap().values().forEach(section.unsent::addFirst);
                section.late.clear();
            }
            while (!pausing
                    && section.late.isEmpty()
                    && !section.unsent.isEmpty()
                    && section.sentRequests < SENT_REQUESTS
                    && section.sentBytes + section.unsent.peek().bytes <= SENT_BYTES) {
                // The deadline is fixed first, so that a pause in between is noticed.
                LeaderTime deadline = section.deadlines.next();
                if (context.isWaking()) {
                    pause();
                } else {
                    send(number, section, withoutWithdrawn(section.unsent.remove()), deadline);
                }
            }
        });
    }

    private void pause() {
        pausing = true;
        loop.schedule(STALL_PAUSE_MICROS, () -> {
            pausing = false;
            flush();
        });
    }

    private Load withoutWithdrawn(Load load) {
        Load wanted = new Load();
        for (Entry entry : load.entries) {
            BraidException why = entry.errand.whyWithdrawn();
            if (why == null) {
                wanted.entries.add(entry);
                wanted.bytes += entry.batch.weight();
            } else {
                unsavedBytes -= entry.batch.weight();
                loop.execute(() -> entry.result.completeExceptionally(why));
            }
        }
        return wanted;
    }

    private void send(int number, Section section, Load load, LeaderTime deadline) {
        if (load.entries.isEmpty()) {
            return;
        }
        long place = section.loads++;
        long sentAt = loop.nowMicros();
        section.sentBytes += load.bytes;
        section.sentRequests++;
        load.entries.forEach(entry -> entry.errand.onSent(section.deadlines.lapseAt()));
        List<ProducerBatch> batches = load.entries.stream().map(Entry::batch).toList();
        Futures.whenDone(
                loop,
                client.call(new Produce(number, batches, deadline)).whenComplete((produced, failure) -> {
                    section.sentBytes -= load.bytes;
                    section.sentRequests--;
                    loop.execute(this::flush);
                }),
                produced -> {
                    if (produced.wasLate()) {
                        section.deadlines.onLate(produced.time(), sentAt);
                        section.late.put(place, load);
                    } else {
                        section.deadlines.onInTime(produced.time(), sentAt);
                        answer(load, produced);
                    }
                    load.entries.forEach(entry -> entry.errand.onAnswered());
                },
                refusal -> {
                    unsavedBytes -= load.bytes;
                    load.entries.forEach(entry -> entry.result.completeExceptionally(refusal));
                });
    }

    private void answer(Load load, Produced produced) {
        unsavedBytes -= load.bytes;
        for (int i = 0; i < load.entries.size(); i++) {
            Failure refusal = produced.outcomes().get(i).refusal();
            if (refusal == null) {
                load.entries.get(i).result.complete(null);
            } else {
                load.entries.get(i).result.completeExceptionally(refusal.toException());
            }
        }
    }
}
