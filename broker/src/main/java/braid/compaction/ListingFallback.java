package braid.compaction;

import static java.util.Objects.requireNonNull;

import braid.catalog.Keeping;
import braid.compaction.CompactionProtocol.FindFallback;
import braid.compaction.CompactionProtocol.FoundFallback;
import braid.compaction.CompactionProtocol.NotedListing;
import braid.compaction.TableValues.Gap;
import braid.compaction.TableValues.Lane;
import braid.compaction.TableValues.Listing;
import braid.latest.ValueFile;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.LogPoint;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.replication.Replica;
import braid.shard.Registers;
import braid.shard.loss.LossJudge;
import braid.wire.Records;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a shard go on when no voter has a listed file, as when it was recovered or restored from a replica that was still copying.
 *
 * <p>Each replica notes on its disk the last listing of which it had every file, and keeps those files until it has the next.
 * The leader puts the newest such listing back in force, and the later changes are compacted again from the log.
 */
final class ListingFallback {
    private static final Logger LOG = LoggerFactory.getLogger(ListingFallback.class);

    private final NodeContext context;
    private final ValueFolder folder;
    private final Set<TableValues> underWay = new HashSet<>();

    ListingFallback(NodeContext context, ValueFolder folder) {
        this.context = context;
        this.folder = folder;
        context.dispatcher()
                .serve(
                        FindFallback.class,
                        (link, request) -> folder.has(request.name())
                                ? Futures.refused(ErrorCode.ALREADY_EXISTS, "Node " + context.self() + " has the file.")
                                : folder.readNote(ValueFolder.Owner.of(request.name()))
                                        .thenApply(note -> new FoundFallback(note.map(
                                                        bytes -> Records.decode(NotedListing.class, bytes))
                                                .filter(noted -> here(noted.listing())
                                                        .equals(noted.listing().files()))
                                                .orElse(null))));
    }

    /** Notes the present listing, all of whose files are here. Files that are deleted later go after that. */
    void note(TableValues values) {
        Listing listing = values.listing();
        if (listing != null && !listing.files().isEmpty()) {
            long stamp = values.listedAt();
            folder.saveNote(
                    ValueFolder.Owner.of(values),
                    Records.encode(
                            NotedListing.class,
                            new NotedListing(
                                    new LogPoint(stamp, values.shard().marks().epochAt(stamp)), listing)));
        }
    }

    /** Falls back if this node leads, and every voter says that it has nothing of a file either. */
    void considerLossOf(ValueFile file, TableValues values) {
        Replica replica = values.shard().replica();
        if (!replica.isLeader() || !underWay.add(values)) {
            return;
        }
        long listedAt = values.listedAt();
        CompletableFuture<?> done = Futures.all(replica.members().voters().stream()
                        .map(node -> context.peers().call(node, new FindFallback(file.name())))
                        .toList())
                .thenCombine(values.lastTrimmed(), (answers, trimmed) -> {
                    if (values.listedAt() != listedAt) {
                        throw new BraidException(ErrorCode.CONFLICT, "Other files are listed by now.");
                    }
                    return choose(values, file, answers, trimmed);
                })
                .thenCompose(listing -> values.shard()
                        .update(List.of(
                                listing.map(values::toSet).orElseGet(values::toUnlist),
                                values.toRelease(Lane.FLUSH, Registers.Put.ANY),
                                values.toRelease(Lane.MERGE, Registers.Put.ANY),
                                values.toRelease(Lane.SECOND_MERGE, Registers.Put.ANY))));
        Futures.whenDone(
                context.loop(),
                done.whenComplete((stamp, error) -> underWay.remove(values)),
                stamp -> LOG.warn(
                        "No replica has {}, so its shard goes on from the latest values that are left",
                        file.name().finished()),
                refusal -> {});
    }

    /** Returns none to begin anew. If the log no longer has what follows the noted listing, the next flush finds the gap. */
    private Optional<Listing> choose(TableValues values, ValueFile file, List<FoundFallback> answers, long trimmed) {
        Listing lost = requireNonNull(values.listing());
        return answers.stream()
                .flatMap(answer -> Stream.ofNullable(answer.note()))
                .filter(noted -> LossJudge.has(values.shard(), noted.setBy(), context.catalog()))
                .map(NotedListing::listing)
                .filter(earlier -> earlier.discarded() == lost.discarded())
                .max(Comparator.comparingLong(Listing::through))
                .or(() -> trimmed == Stamps.NONE || (trimmed <= values.inheritedThrough() && hasPredecessors(values))
                        ? Optional.empty()
                        : Optional.of(new Listing(
                                lost.files().stream()
                                        .filter(other -> !other.equals(file))
                                        .toList(),
                                lost.through(),
                                lost.discarded(),
                                new Gap(
                                        lost.through(),
                                        Keeping.of(context.catalog(), values.table())
                                                .accepted()),
                                lost.expired(),
                                lost.forgotten(),
                                lost.voidThrough())));
    }

    /** Once they are retired, beginning anew would pass for a table that had not kept its values yet. */
    private boolean hasPredecessors(TableValues values) {
        return !context.catalog().shardMap().before(values.shard().id()).isEmpty();
    }

    private List<ValueFile> here(Listing listing) {
        return listing.files().stream().filter(file -> folder.has(file.name())).toList();
    }
}
