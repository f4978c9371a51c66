package braid.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.json.ChangeInput;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Limits;
import braid.model.Owners;
import braid.model.Table;
import braid.protocol.NamedWriterProtocol;
import braid.protocol.NamedWriterProtocol.Checkpoint;
import braid.protocol.NamedWriterProtocol.Gap;
import braid.protocol.NamedWriterProtocol.ResumeWriter;
import braid.protocol.NamedWriterProtocol.SaveCheckpoint;
import braid.protocol.NamedWriterProtocol.ShardMarks;
import braid.protocol.NamedWriterProtocol.Span;
import braid.protocol.NamedWriterProtocol.WriterFound;
import braid.server.Parts;
import braid.server.Parts.Part;
import braid.wire.Bytes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One request of a named writer. The frontend keeps nothing: it asks the shards what they have, sends them the rest, and saves a
 * checkpoint at the last position.
 *
 * @param after the last position of the request before, which must have its checkpoint. So no request is saved behind one that failed.
 */
record NamedWrite(Site site, Exchange exchange, String name, long epoch, Bytes after, Bytes state) {
    /** {@code dropped} counts the changes that were saved before. */
    record Written(int saved, int dropped, String position) {}

    static Optional<NamedWrite> of(Site site, Exchange exchange) {
        Optional<String> name = exchange.parameter("as", text -> text);
        Optional<Long> epoch = exchange.parameter("epoch", NamedWrite::parseEpoch);
        Optional<Bytes> after = exchange.parameter("after", Bytes::utf8);
        Optional<Bytes> state = exchange.parameter("state", Bytes::utf8);
        if (Stream.of(name, epoch, after, state).noneMatch(Optional::isPresent)) {
            return Optional.empty();
        }
        if (name.isEmpty()
                || epoch.isEmpty()
                || after.isEmpty()
                || exchange.parameter("writer", text -> text).isPresent()) {
            throw Exchange.invalid("A named writer gives as, epoch and after, and neither writer nor number.");
        }
        return Optional.of(
                new NamedWrite(site, exchange, name.get(), epoch.get(), after.get(), state.orElse(Bytes.EMPTY)));
    }

    /** Throws unless each change has a position above the one before. */
    void check(List<ChangeInput> changes) {
        Bytes last = after;
        for (ChangeInput change : changes) {
            Bytes position = requireNonNull(change.position());
            try {
                NamedWriterProtocol.requireNext(last, position);
            } catch (BraidException bad) {
                throw Exchange.invalid(
                        "%s \"%s\" cannot follow \"%s\". Positions are compared as text, so give numbers leading zeros."
                                .formatted(bad.getMessage(), abridged(position), abridged(last)));
            }
            last = position;
        }
    }

    /** Saves checked changes. {@code sender} saves one batch. */
    CompletableFuture<Written> save(Feed feed, List<ChangeInput> changes, Function<Part, CompletableFuture<?>> sender) {
        Table table = feed.tables().get(0);
        int[] partitions = changes.stream()
                .mapToInt(change -> table.partitionOf(change.decode()))
                .toArray();
        Owners owners = site.context.shardMap().now();
        List<Integer> shards = Arrays.stream(partitions)
                .map(partition -> owners.shardOf(table, partition))
                .distinct()
                .boxed()
                .toList();
        Bytes last = requireNonNull(changes.get(changes.size() - 1).position());
        SaveCheckpoint checkpoint = new SaveCheckpoint(name, epoch, 0, new Checkpoint(last, state));
        return exchange.client()
                .call(new ResumeWriter(name, epoch, shards))
                .thenComposeAsync(found -> send(feed, changes, partitions, owners, found, sender), site.loop)
                .thenCompose(saved -> exchange.client()
                        .call(checkpoint)
                        .thenApply(done -> new Written(saved, changes.size() - saved, last.text())));
    }

    /** Returns how many changes were new. */
    private CompletableFuture<Integer> send(
            Feed feed,
            List<ChangeInput> changes,
            int[] partitions,
            Owners owners,
            WriterFound found,
            Function<Part, CompletableFuture<?>> sender) {
        if (found.lostHistory() && after.length() > 0) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "Changes before the writer's checkpoint may be lost. Send the source again, beginning with an empty 'after'.");
        }
        Bytes checkpointed =
                found.checkpoint() == null ? Bytes.EMPTY : found.checkpoint().position();
        if (NamedWriterProtocol.compare(after, checkpointed) > 0) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "The writer's checkpoint is at \"%s\", before this request's 'after'. Send the changes after it first."
                            .formatted(checkpointed.text()));
        }
        Table table = feed.tables().get(0);
        Map<Integer, ShardMarks> marks = new HashMap<>();
        found.shards().forEach(shard -> marks.put(shard.shard(), shard));
        Parts parts = new Parts(feed, partition -> owners.shardOf(table, partition), Limits.BATCH_BYTES);
        Map<Part, Bytes> ends = new HashMap<>();
        int saved = 0;
        for (int line = 0; line < changes.size(); line++) {
            Bytes position = requireNonNull(changes.get(line).position());
            Gap.requireOutside(found.gaps(), table, partitions[line], position);
            if (!marksOf(marks, owners.shardOf(table, partitions[line])).haveSaved(table, partitions[line], position)) {
                ends.put(parts.add(partitions[line], changes.get(line).encoded()), position);
                saved++;
            }
        }
        int count = saved;
        return Futures.all(parts.byShard().entrySet().stream()
                        .map(shard ->
                                sendInOrder(shard.getValue(), marksOf(marks, shard.getKey()), table, ends, sender))
                        .toList())
                .handle((all, error) -> {
                    if (error != null) {
                        throw new CompletionException(retryableIfOvertaken(error));
                    }
                    return count;
                });
    }

    private CompletableFuture<Void> sendInOrder(
            List<Part> parts,
            ShardMarks marks,
            Table table,
            Map<Part, Bytes> ends,
            Function<Part, CompletableFuture<?>> sender) {
        CompletableFuture<Void> earlier = completedFuture(null);
        Bytes reached = marks.own();
        for (Part part : parts) {
            Span span = new Span(name, epoch, reached, requireNonNull(ends.get(part)), table.id());
            part.setSpan(span);
            reached = span.through();
            earlier = earlier.thenCompose(done -> sender.apply(part).thenAccept(ack -> {}));
        }
        return earlier;
    }

    private static ShardMarks marksOf(Map<Integer, ShardMarks> marks, int shard) {
        ShardMarks found = marks.get(shard);
        if (found == null) {
            throw new BraidException(ErrorCode.UNAVAILABLE, "Shard " + shard + " has just ended or begun.");
        }
        return found;
    }

    /** An earlier copy of the request may have moved a mark. If the epoch or the shard has ended instead, the next attempt is told so. */
    private static Throwable retryableIfOvertaken(Throwable error) {
        return Futures.isRefusal(error, ErrorCode.CONFLICT)
                        || Futures.isRefusal(error, ErrorCode.WRITER_FORGOTTEN)
                        || Futures.isRefusal(error, ErrorCode.MOVED)
                ? new BraidException(ErrorCode.BUSY, "Another request of this writer came first. Send this one again.")
                : Futures.cause(error);
    }

    private static String abridged(Bytes position) {
        return position.slice(0, Math.min(position.length(), Limits.POSITION_BYTES))
                .text();
    }

    private static long parseEpoch(String text) {
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException notOne) {
            throw Exchange.invalid("Not an epoch. Pass it exactly as POST /v1/writers/{name}/open returned it.");
        }
    }
}
