package braid.control;

import static java.util.Objects.requireNonNullElse;

import braid.catalog.CatalogCopy;
import braid.catalog.RetentionRules;
import braid.catalog.Schema;
import braid.link.Futures;
import braid.metadata.ControlProtocol.Report;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.metadata.Surveyor;
import braid.model.BraidException;
import braid.model.ClusterSettings;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import braid.model.ShardRange;
import braid.model.TableRetention;
import braid.peer.Leaders;
import braid.peer.NodeContext;
import braid.protocol.AdminProtocol.ChangeSettings;
import braid.protocol.AdminProtocol.PreviewSettings;
import braid.protocol.AdminProtocol.SettingsChange;
import braid.protocol.Arguments;
import braid.retention.RetentionProtocol.CountKept;
import braid.shard.ShardProtocol.Counted;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the catalog's leader: previews and makes an operator's changes of the cluster's settings. */
final class SettingsEditor {
    private static final Logger LOG = LoggerFactory.getLogger(SettingsEditor.class);

    /** Times are reckoned in microseconds, and a longer one would overflow. */
    private static final long MAX_MILLIS = Long.MAX_VALUE / 1000;

    private final NodeContext context;
    private final CatalogCopy catalog;
    private final Editor editor;
    private final Surveyor surveyor;

    SettingsEditor(NodeContext context, CatalogCopy catalog, Editor editor, Surveyor surveyor) {
        this.context = context;
        this.catalog = catalog;
        this.editor = editor;
        this.surveyor = surveyor;
    }

    void start() {
        editor.serve(PreviewSettings.class, this::preview);
        editor.serve(
                ChangeSettings.class,
                change -> editor.order("the cluster's settings", change.ticket(), draft -> change(draft, change))
                        .thenApply(done -> {
                            LOG.info(
                                    "The cluster now has {}",
                                    String.join(", ", change.after().lines()));
                            return done;
                        }));
    }

    private CompletableFuture<SettingsChange> preview(PreviewSettings asked) {
        return catalog.refresh().thenCompose(fresh -> surveyor.surveyAll()).thenCompose(census -> {
            ClusterSettings basis =
                    requireNonNullElse(catalog.settings(), SettingsAdopter.mostOfTheFiles(catalog, context.config()));
            ClusterSettings after = checked(new ClusterSettings(
                    requireNonNullElse(asked.retentionMillis(), basis.retentionMillis()),
                    requireNonNullElse(asked.retentionBytes(), basis.retentionBytes()),
                    requireNonNullElse(asked.replaceAfterMillis(), basis.replaceAfterMillis())));
            // A cluster in doubt keeps everything. Only the limits that the operator gives are vouched for.
            boolean givesLimits =
                    asked.retentionMillis() != null && (asked.retentionBytes() != null || !after.limitsSize());
            ClusterSettings before = isInDoubt() && !givesLimits ? null : catalog.settings();
            boolean sooner = before == null || after.retentionMillis() < before.retentionMillis();
            PartitionSet following =
                    PartitionSet.ALL.without(PartitionSet.ofTables(catalog.all(RetentionRules.OF_TABLE, "").stream()
                            .filter(own -> own.retention().millis() != TableRetention.AS_THE_CLUSTER)
                            .mapToInt(RetentionRules.OfTable::table)
                            .toArray()));
            long fullest = census.reports().stream()
                    .mapToLong(Report::historyBytes)
                    .max()
                    .orElse(0);
            List<ShardRange> shards = sooner ? catalog.shardMap().ranges() : List.of();
            return Futures.all(shards.stream()
                            .map(shard -> countOlderThan(after.retentionMillis(), following, shard))
                            .toList())
                    .thenApply(counts -> new SettingsChange(
                            before,
                            after,
                            counts.stream().mapToLong(count -> count.orElse(0)).sum(),
                            IntStream.range(0, counts.size())
                                    .filter(i -> counts.get(i).isEmpty())
                                    .mapToObj(i -> shards.get(i).shard())
                                    .toList(),
                            after.limitsSize() ? Math.max(0, fullest - after.retentionBytes()) : 0));
        });
    }

    /** A shard that is down goes uncounted, since it must not keep an operator from freeing the disks of the others. */
    private CompletableFuture<OptionalLong> countOlderThan(long millis, PartitionSet partitions, ShardRange range) {
        int shard = range.shard();
        Leaders leaders = context.leaders();
        long now = context.loop().wallMicros() / 1000;
        long stamp = Math.min(range.until(), context.catalog().dates().firstStampAt(Math.max(0, now - millis), now));
        return leaders.call(new CountKept(shard, partitions, stamp))
                .thenApply(Counted::changes)
                .handle((count, down) -> down == null ? OptionalLong.of(count) : OptionalLong.empty());
    }

    private void change(Draft draft, ChangeSettings change) {
        ClusterSettings now = catalog.settings();
        boolean asPreviewed = Objects.equals(now, change.before()) || (change.before() == null && isInDoubt());
        if (!checked(change.after()).equals(now) && !asPreviewed) {
            throw new BraidException(
                    ErrorCode.CONFLICT, "The cluster's settings have changed since the preview. Look at them again.");
        }
        Schema.Adopted commanded = new Schema.Adopted(change.after(), true);
        if (!commanded.equals(catalog.get(Schema.SETTINGS, ""))) {
            draft.put(Schema.SETTINGS, "", commanded);
        }
        if (isInDoubt()) {
            draft.remove(Schema.DOUBT, "");
        }
    }

    private boolean isInDoubt() {
        return catalog.get(Schema.DOUBT, "") != null;
    }

    private static ClusterSettings checked(ClusterSettings settings) {
        Arguments.require(
                isPossible(settings.retentionMillis())
                        && isPossible(settings.replaceAfterMillis())
                        && settings.retentionBytes() >= 0,
                "A retention and a time before replacement are from 1 to %d ms, and a size is not negative.",
                MAX_MILLIS);
        return settings;
    }

    private static boolean isPossible(long millis) {
        return millis > 0 && millis <= MAX_MILLIS;
    }
}
