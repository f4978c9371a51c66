package braid.control.settings;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Schema;
import braid.catalog.Schema.Adopted;
import braid.catalog.Schema.Card;
import braid.catalog.Schema.Holding;
import braid.catalog.Schema.Member;
import braid.config.NodeConfig;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.model.ClusterSettings;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the catalog's leader: takes the cluster's settings from the nodes' files, in ways that never remove history.
 *
 * <ul>
 *   <li>A cluster without settings adopts the most that any file keeps. It is new, or from before the catalog kept
 *       them. Until then no node trims anything. A node that tells its file only later still counts.
 *   <li>If every node's file later asks for more, the cluster follows, unless a command has set the settings. An
 *       operator who raises the retention in all files must not lose history for having missed the command.
 * </ul>
 */
public final class SettingsAdopter {
    private static final Logger LOG = LoggerFactory.getLogger(SettingsAdopter.class);

    private final NodeConfig config;
    private final CatalogCopy catalog;
    private final Editor editor;

    public SettingsAdopter(NodeConfig config, CatalogCopy catalog, Editor editor) {
        this.config = config;
        this.catalog = catalog;
        this.editor = editor;
    }

    public void start() {
        editor.onLeading(this::adoptIfDue);
        catalog.onChange(() -> {
            if (editor.isLeading()) {
                editor.attempt(this::adoptIfDue);
            }
        });
    }

    /** Returns the most that any known file keeps, this node's included. */
    static ClusterSettings mostOfTheFiles(Catalog catalog, NodeConfig own) {
        return knownFiles(catalog).stream().reduce(own.policy().asSettings(), ClusterSettings::orMore);
    }

    /** Takes in the files of members that an earlier release recorded without one. */
    public static void adoptFirstFiles(Draft draft, Catalog catalog, List<Card> cards) {
        Adopted now = catalog.get(Schema.SETTINGS, "");
        if (now == null || now.commanded()) {
            return;
        }
        ClusterSettings most = cards.stream()
                .filter(card -> catalog.members().stream()
                        .anyMatch(member ->
                                member.node() == card.node() && member.card().configured() == null))
                .map(Card::configured)
                .filter(Objects::nonNull)
                .reduce(now.settings(), ClusterSettings::orMore);
        if (!most.equals(now.settings())) {
            put(draft, most);
        }
    }

    private static void put(Draft draft, ClusterSettings settings) {
        LOG.info("The cluster adopts {} from its nodes' files", String.join(", ", settings.lines()));
        draft.put(Schema.SETTINGS, "", new Adopted(settings, false));
    }

    private CompletableFuture<?> adoptIfDue() {
        return due() == null ? CompletableFuture.completedFuture(null) : editor.edit(this::adopt);
    }

    private void adopt(Draft draft) {
        ClusterSettings settings = due();
        if (settings != null) {
            put(draft, settings);
        }
    }

    private @Nullable ClusterSettings due() {
        Adopted now = catalog.get(Schema.SETTINGS, "");
        if (now == null) {
            ClusterSettings most = mostOfTheFiles(catalog, config);
            return catalog.foundingShards() > 0 && boundsTheUnknownFiles(most) ? most : null;
        }
        List<ClusterSettings> files = knownFiles(catalog);
        if (now.commanded() || files.size() < catalog.nodes()) {
            return null;
        }
        return files.stream()
                .reduce(ClusterSettings::orLess)
                .map(now.settings()::orMore)
                .filter(raised -> !raised.equals(now.settings()))
                .orElse(null);
    }

    /**
     * By its files, a shard kept a change for as long as a majority of its replicas did, so any majority knows an upper
     * bound. A size limit bound only the node that had it, so adopting one takes every replica's file.
     */
    private boolean boundsTheUnknownFiles(ClusterSettings most) {
        return catalog.holdings().stream()
                .filter(holding -> holding.shard() != Catalog.SHARD)
                .map(Holding::replicas)
                .allMatch(nodes -> nodes.stream().filter(this::hasToldItsFile).count()
                        >= (most.limitsSize() ? nodes.size() : nodes.size() / 2 + 1));
    }

    private boolean hasToldItsFile(int node) {
        Member member = catalog.member(node);
        return member != null && member.card().configured() != null;
    }

    private static List<ClusterSettings> knownFiles(Catalog catalog) {
        return catalog.members().stream()
                .map(member -> member.card().configured())
                .filter(Objects::nonNull)
                .toList();
    }
}
