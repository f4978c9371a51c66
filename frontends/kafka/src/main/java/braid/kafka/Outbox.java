package braid.kafka;

import braid.client.BraidClient;
import braid.host.Loop;
import braid.link.Futures;
import braid.link.LinkProtocol.Failure;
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

    private static final class Load {
        final List<ProducerBatch> batches = new ArrayList<>();
        final List<CompletableFuture<Void>> results = new ArrayList<>();
        long bytes;
    }

    private static final class Section {
        final ArrayDeque<Load> unsent = new ArrayDeque<>();
        long sentBytes;
        int sentRequests;
    }

    private final Loop loop;
    private final BraidClient client;
    private final Map<Integer, Section> sections = new TreeMap<>();
    private long unsavedBytes;

    Outbox(Loop loop, BraidClient client) {
        this.loop = loop;
        this.client = client;
    }

    CompletableFuture<Void> add(int section, ProducerBatch batch) {
        ArrayDeque<Load> unsent = sections.computeIfAbsent(section, key -> new Section()).unsent;
        if (unsent.isEmpty()) {
            loop.execute(this::flush);
        }
        if (unsent.isEmpty() || unsent.getLast().bytes + batch.weight() > KafkaProtocol.PRODUCE_BYTES) {
            unsent.add(new Load());
        }
        Load load = unsent.getLast();
        CompletableFuture<Void> result = new CompletableFuture<>();
        load.batches.add(batch);
        load.results.add(result);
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
            while (!section.unsent.isEmpty()
                    && section.sentRequests < SENT_REQUESTS
                    && section.sentBytes + section.unsent.peek().bytes <= SENT_BYTES) {
                send(number, section, section.unsent.remove());
            }
        });
    }

    private void send(int number, Section section, Load load) {
        section.sentBytes += load.bytes;
        section.sentRequests++;
        Futures.whenDone(
                loop,
                client.call(new Produce(number, load.batches)).whenComplete((produced, failure) -> {
                    section.sentBytes -= load.bytes;
                    section.sentRequests--;
                    unsavedBytes -= load.bytes;
                    if (!section.unsent.isEmpty()) {
                        loop.execute(this::flush);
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
