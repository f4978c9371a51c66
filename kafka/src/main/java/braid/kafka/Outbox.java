package braid.kafka;

import braid.client.BraidClient;
import braid.host.Loop;
import braid.link.Beat;
import braid.link.Futures;
import braid.link.LinkProtocol.Failure;
import braid.link.LinkProtocol.ReadBeat;
import braid.link.Pacer;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.KafkaProtocol;
import braid.protocol.KafkaProtocol.Produce;
import braid.protocol.KafkaProtocol.Produced;
import braid.protocol.KafkaProtocol.ProducerBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Takes the batches of all idempotent producers to their sections' intakes, in one request a tick for each. */
final class Outbox {
    private static final long MAX_UNSAVED_BYTES = 64 << 20;

    /** Time enough to reach the intakes before they make their rounds. */
    private static final long LEAD_MICROS = 3_000;

    private static final class Load {
        final List<ProducerBatch> batches = new ArrayList<>();
        final List<CompletableFuture<Void>> results = new ArrayList<>();
        long bytes;
    }

    private final Loop loop;
    private final BraidClient client;
    private final Pacer pacer;
    private final Map<Integer, Load> bySection = new TreeMap<>();
    private long unsavedBytes;

    Outbox(Loop loop, BraidClient client) {
        this.loop = loop;
        this.client = client;
        this.pacer = new Pacer(loop, new Beat(loop, () -> client.call(new ReadBeat()))::micros, this::flush);
    }

    CompletableFuture<Void> add(int section, ProducerBatch batch, long tickMicros) {
        if (unsavedBytes > MAX_UNSAVED_BYTES) {
            throw new BraidException(ErrorCode.OVERLOADED, "The Kafka door has too many unsaved writes.");
        }
        Load load = bySection.get(section);
        if (load == null || load.bytes + batch.weight() > KafkaProtocol.PRODUCE_BYTES) {
            if (load != null) {
                send(section, load);
            }
            load = new Load();
            bySection.put(section, load);
        }
        CompletableFuture<Void> result = new CompletableFuture<>();
        load.batches.add(batch);
        load.results.add(result);
        load.bytes += batch.weight();
        unsavedBytes += batch.weight();
        pacer.setTick(tickMicros, tickMicros - LEAD_MICROS);
        pacer.request();
        return result;
    }

    private void flush() {
        bySection.forEach(this::send);
        bySection.clear();
    }

    private void send(int section, Load load) {
        Futures.whenDone(
                loop,
                client.call(new Produce(section, load.batches))
                        .whenComplete((produced, failure) -> unsavedBytes -= load.bytes),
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
