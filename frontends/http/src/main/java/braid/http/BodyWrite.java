package braid.http;

import braid.client.Saved;
import braid.json.ChangeInput;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Feed;
import braid.model.LogPoint;
import braid.model.Table;
import braid.protocol.WriteProtocol.Ack;
import braid.server.Assurance;
import braid.server.FrontendContext;
import braid.server.Parts;
import braid.server.Parts.Part;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one request, on their way to the shards. The same request becomes the same batches at any frontend. So if
 * its sender has numbered it, the shards save it once however often it is sent, and answer each time alike.
 */
final class BodyWrite {
    /** More batches than the largest request can make for one shard. */
    static final int PARTS = 64;

    /** Saves a shard's first, second or later part. */
    interface Sender {
        CompletableFuture<Ack> save(Part part, int index);
    }

    /**
     * What became of a request.
     *
     * @param changes where each line was saved, or null if this is a retry and a shard has forgotten that
     * @param reached by shard, the point in its log of the request's last part
     */
    record Outcome(@Nullable List<Saved> changes, Map<Integer, LogPoint> reached) {}

    private final Assurance assurance;
    private final Parts parts;
    private final int[] partitions;
    private final Saved[] saved;
    private final Map<Part, List<Integer>> lines = new HashMap<>();
    private final Map<Integer, LogPoint> reached = new HashMap<>();
    private boolean lacksSequences;

    BodyWrite(FrontendContext context, Feed feed, List<ChangeInput> changes) {
        Table table = feed.tables().get(0);
        this.assurance = new Assurance(context);
        this.parts = new Parts(feed);
        this.partitions = new int[changes.size()];
        this.saved = new Saved[changes.size()];
        for (int line = 0; line < changes.size(); line++) {
            ChangeInput change = changes.get(line);
            partitions[line] = table.partitionOf(change.decode());
            lines.computeIfAbsent(parts.add(partitions[line], change.encoded()), part -> new ArrayList<>())
                    .add(line);
        }
    }

    /** Has each part checked, by its place among its shard's, so that none is saved beside one that is refused. */
    CompletableFuture<?> check(BiFunction<Part, Integer, CompletableFuture<Void>> checker) {
        List<CompletableFuture<Void>> checks = new ArrayList<>();
        if (lines.size() > 1) {
            parts.byShard()
                    .values()
                    .forEach(inOrder -> IntStream.range(0, inOrder.size())
                            .forEach(index -> checks.add(checker.apply(inOrder.get(index), index))));
        }
        return Futures.all(checks);
    }

    /** Saves the changes. A shard's parts go one after the other, since it would let a later one overtake. */
    CompletableFuture<Outcome> save(Sender sender) {
        List<CompletableFuture<Void>> shards = new ArrayList<>();
        parts.byShard().forEach((shard, inOrder) -> {
            CompletableFuture<Void> earlier = CompletableFuture.completedFuture(null);
            for (int i = 0; i < inOrder.size(); i++) {
                int index = i;
                Part part = inOrder.get(index);
                earlier = earlier.thenCompose(done -> sender.save(part, index))
                        .thenAccept(ack -> note(lines.getOrDefault(part, List.of()), ack));
            }
            shards.add(earlier);
        });
        return Futures.all(shards).thenCompose(saves -> assurance.confirm()).thenApply(done -> {
            BraidException doubt = assurance.doubt();
            if (doubt != null) {
                throw doubt;
            }
            return new Outcome(lacksSequences ? null : Arrays.asList(saved), reached);
        });
    }

    private void note(List<Integer> ofPart, Ack ack) {
        assurance.onPartSaved(ack.shard());
        reached.put(ack.shard(), ack.point());
        lacksSequences |= ack.sequences().length == 0;
        for (int i = 0; i < ofPart.size() && !lacksSequences; i++) {
            int line = ofPart.get(i);
            saved[line] = new Saved(partitions[line], ack.sequences()[i], ack.stamp(), ack.savedAt());
        }
    }
}
