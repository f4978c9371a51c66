package braid.kafka;

import braid.client.BraidClient;
import braid.host.Loop;
import braid.link.Beat;
import braid.link.Futures;
import braid.link.LinkProtocol.Failure;
import braid.link.LinkProtocol.ReadBeat;
import braid.link.Pacer;
import braid.protocol.KafkaProtocol;
import braid.protocol.KafkaProtocol.Produce;
import braid.protocol.KafkaProtocol.Produced;
import braid.protocol.KafkaProtocol.ProducerBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Takes the batches of all idempotent producers to their sections' intakes, in one request a tick for each.
 *
 * <p>Under load it makes producers wait, and never refuses. A refusal puts every later batch out of
 * turn, and a producer then resends them one at a time, which is slower than the load that caused it.
 */
final class Outbox {
    private static final long CROWDED_BYTES = 16 << 20;

    /** With this much from each of a district's brokers, an intake still has room. */
    private static final long SENT_BYTES = 2L * KafkaProtocol.PRODUCE_BYTES;

    /** Time enough to reach the intakes before they make their rounds. */
    private static final long LEAD_MICROS = 3_000;

    private static final class Load {
        final List<ProducerBatch> batches = new ArrayList<>();
        final List<CompletableFuture<Void>> results = new ArrayList<>();
        long bytes;
    }

    private static final class Section {
        final ArrayDeque<Load> unsent = new ArrayDeque<>();
        long sentBytes;
    }

    private final Loop loop;
    private final BraidClient client;
    private final Beat beat;
    private final Pacer pacer;
    private final Map<Integer, Section> sections = new TreeMap<>();
    private long unsavedBytes;

    Outbox(Loop loop, BraidClient client) {
        this.loop = loop;
        this.client = client;
        this.beat = new Beat(loop, () -> client.call(new ReadBeat()));
        this.pacer = new Pacer(loop, beat::micros, this::flush);
    }

    /** Sends a batch with the next tick. {@code firstTickMicros} serves until the beat has been read. */
    CompletableFuture<Void> add(int section, ProducerBatch batch, long firstTickMicros) {
        ArrayDeque<Load> unsent = sections.computeIfAbsent(section, key -> new Section()).unsent;
        if (unsent.isEmpty() || unsent.getLast().bytes + batch.weight() > KafkaProtocol.PRODUCE_BYTES) {
            unsent.add(new Load());
        }
        Load load = unsent.getLast();
        CompletableFuture<Void> result = new CompletableFuture<>();
        load.batches.add(batch);
        load.results.add(result);
        load.bytes += batch.weight();
        unsavedBytes += batch.weight();
        long tick = beat.tickMicros() > 0 ? beat.tickMicros() : firstTickMicros;
        pacer.setTick(tick, tick - LEAD_MICROS);
        pacer.request();
        return result;
    }

    /** Returns whether each producer should wait for its answers before more is taken from it. */
    boolean isCrowded() {
        return unsavedBytes > CROWDED_BYTES;
    }

    private void flush() {
        sections.forEach((number, section) -> {
            while (!section.unsent.isEmpty() && section.sentBytes + section.unsent.peek().bytes <= SENT_BYTES) {
                send(number, section, section.unsent.remove());
            }
        });
    }

    private void send(int number, Section section, Load load) {
        section.sentBytes += load.bytes;
        Futures.whenDone(
                loop,
                client.call(new Produce(number, load.batches)).whenComplete((produced, failure) -> {
                    section.sentBytes -= load.bytes;
                    unsavedBytes -= load.bytes;
                    if (!section.unsent.isEmpty()) {
                        pacer.request();
                    }
                }),
                produced -> answer(load, produced),
                refusal -> load.results.forEach(result -> result.completeExceptionally(refusal)));
    }

    private static void answer(Load load, Produced produced) {
        for (int i = 0; i < load.results.size(); i++) {
            Failure refusal = produced.outcomes().get(i).refusal();
            if (refusal == null) {
                load.results.get(i).complete(null);
            } else {
                load.results.get(i).completeExceptionally(refusal.toException());
            }
        }
    }
}
