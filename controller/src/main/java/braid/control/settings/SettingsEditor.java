package braid.control.settings;

import static java.util.Objects.requireNonNullElse;

import braid.catalog.CatalogCopy;
import braid.catalog.RetentionRules;
import braid.catalog.Schema;
import braid.control.tables.TableLosses;
import braid.link.Futures;
import braid.metadata.ControlProtocol.Report;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.metadata.Surveyor;
import braid.model.BraidException;
import braid.model.ClusterSettings;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.model.PartitionSet;
import braid.model.TableRetention;
import braid.peer.NodeContext;
import braid.protocol.AdminProtocol.ChangeSettings;
import braid.protocol.AdminProtocol.PreviewSettings;
import braid.protocol.AdminProtocol.SettingsChange;
import braid.protocol.Arguments;
import braid.retention.RetentionProtocol.CountKept;
import braid.shard.ShardProtocol.Counted;
import braid.shard.loss.LostTables;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the catalog's leader: previews and makes an operator's changes of the cluster's settings. */
public final class SettingsEditor {
    private static final Logger LOG = LoggerFactory.getLogger(SettingsEditor.class);

    /** Times are reckoned in microseconds, and a longer one would overflow. */
    private static final long MAX_MILLIS = Long.MAX_VALUE / 1000;

    private final NodeContext context;
    private final CatalogCopy catalog;
    private final Editor editor;
    private final Surveyor surveyor;

    public SettingsEditor(NodeContext context, CatalogCopy catalog, Editor editor, Surveyor surveyor) {
        this.context = context;
        this.catalog = catalog;
        this.editor = editor;
        this.surveyor = surveyor;
    }

    public void start() {
        editor.serve(PreviewSettings.class, this::preview);
        editor.serve(
                ChangeSettings.class,
                change -> editor.orderUrgently(
                                "the cluster's settings", change.ticket(), draft -> change(draft, change))
                        .thenApply(done -> {
                            LOG.info(
                                    "The cluster now has {}",
                                    String.join(", ", change.after().lines()));
                            return done;
                        }));
    }

    private CompletableFuture<SettingsChange> preview(PreviewSettings asked) {
        CompletableFuture<Long> current =
                catalog.refresh().thenCompose(fresh -> context.clock().compare());
        return current.thenCompose(now -> surveyor.surveyAll()).thenCompose(census -> {
            ClusterSettings basis =
                    requireNonNullElse(catalog.settings(), SettingsAdopter.mostOfTheFiles(catalog, context.config()));
            ClusterSettings after = checked(new ClusterSettings(
                    requireNonNullElse(asked.retentionMillis(), basis.retentionMillis()),
                    requireNonNullElse(asked.retentionBytes(), basis.retentionBytes()),
                    requireNonNullElse(asked.replaceAfterMillis(), basis.replaceAfterMillis())));
            // A cluster whose trims are paused keeps everything. Only the limits that the operator gives are vouched
            // for, and no table's own is among them. After a loss, a table may have had one that nothing shows.
            RetentionRules rules = catalog.rules();
            boolean givesLimits = !isInDoubt()
                    && (rules == null || rules.areUniform())
                    && asked.retentionMillis() != null
                    && (asked.retentionBytes() != null || !after.limitsSize());
            ClusterSettings before = mayBePaused() && !givesLimits ? null : catalog.settings();
            boolean sooner = before == null || after.retentionMillis() < before.retentionMillis();
            boolean endsAPause = before == null;
            long fullest = census.reports().stream()
                    .mapToLong(Report::historyBytes)
                    .max()
                    .orElse(0);
            List<Integer> shards = sooner ? catalog.shardIds() : List.of();
            return Futures.all(shards.stream()
                            .map(shard -> countOld(after.retentionMillis(), endsAPause, shard))
                            .toList())
                    .thenApply(counts -> new SettingsChange(
                            before,
                            after,
                            counts.stream().mapToLong(count -> count.orElse(0)).sum(),
                            IntStream.range(0, counts.size())
                                    .filter(i -> counts.get(i).isEmpty())
                                    .mapToObj(shards::get)
                                    .toList(),
                            after.limitsSize() ? Math.max(0, fullest - after.retentionBytes()) : 0,
                            asked.retentionMillis() == null ? List.of() : census.lostTables(catalog)));
        });
    }

    /**
     * Counts what would pass retention. A table with a retention of its own counts only if trims have been paused. A shard that
     * is down goes uncounted, since it must not keep an operator from freeing the disks of the others.
     */
    private CompletableFuture<OptionalLong> countOld(long clusterMillis, boolean endsAPause, int shard) {
        RetentionRules rules = catalog.rules();
        Map<TableRetention, PartitionSet> parts = rules == null
                ? Map.of(TableRetention.DEFAULT, PartitionSet.ALL)
                : rules.split(PartitionSet.ALL.without(rules.dropped().ids()));
        return Futures.all(parts.entrySet().stream()
                        .filter(part -> endsAPause || part.getKey().millis() == TableRetention.AS_THE_CLUSTER)
                        .map(part -> TableLosses.olderThan(part.getKey().millisUnder(clusterMillis), context, shard)
                                .thenCompose(old -> context.leaders().call(new CountKept(shard, part.getValue(), old))))
                        .toList())
                .handle((counts, down) -> down == null
                        ? OptionalLong.of(
                                counts.stream().mapToLong(Counted::changes).sum())
                        : OptionalLong.empty());
    }

    private void change(Draft draft, ChangeSettings change) {
        ClusterSettings now = catalog.settings();
        boolean asPreviewed = Objects.equals(now, change.before()) || (change.before() == null && mayBePaused());
        if (!checked(change.after()).equals(now) && !asPreviewed) {
            throw new BraidException(
                    ErrorCode.CONFLICT, "The cluster's settings have changed since the preview. Look at them again.");
        }
        Arguments.require(
                change.lostTables().stream().allMatch(id -> id > 0 && id <= Limits.TABLES),
                "A lost table's id is from 1 to %d.",
                Limits.TABLES);
        List<Integer> lost = change.lostTables().stream()
                .filter(id -> catalog.table(id) == null)
                .toList();
        if (!lost.isEmpty()) {
            draft.put(LostTables.GIVEN_UP, "", LostTables.GivenUp.in(catalog).and(lost));
        }
        Schema.Adopted commanded = new Schema.Adopted(change.after(), true);
        if (!commanded.equals(catalog.get(Schema.SETTINGS, ""))) {
            draft.put(Schema.SETTINGS, "", commanded);
        }
        if (isInDoubt()) {
            draft.remove(Schema.DOUBT, "");
        }
    }

    /** Trims pause after a restore, and while the running nodes' files keep more than settings that no command has set. */
    private boolean mayBePaused() {
        Schema.Adopted adopted = catalog.get(Schema.SETTINGS, "");
        return isInDoubt()
                || (adopted != null
                        && !adopted.commanded()
                        && adopted.settings().keepLessThan(SettingsAdopter.mostOfTheFiles(catalog, context.config())));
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
