package braid.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.RetentionRules;
import braid.catalog.Schema;
import braid.catalog.Schema.Adopted;
import braid.catalog.Schema.Member;
import braid.model.ClusterSettings;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.retention.RetentionProtocol.Configured;
import braid.retention.RetentionProtocol.InForce;
import braid.retention.RetentionProtocol.ReadFile;
import braid.retention.RetentionProtocol.ReadSettings;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks the catalog's leader which settings are in force, before history is given up by them. This node's copy of the
 * catalog cannot say: it may be cut off, and the retention may have been raised since.
 */
final class SettingsCheck {
    private final NodeContext context;
    private final Shards shards;
    private @Nullable CompletableFuture<InForce> nextAnswer;

    SettingsCheck(NodeContext context, Shards shards) {
        this.context = context;
        this.shards = shards;
        shards.serve(ReadSettings.class, (catalog, request) -> answer(catalog));
        context.dispatcher().serve(ReadFile.class, (link, request) -> completedFuture(new Configured(ownFile())));
    }

    /** Returns whether these were in force at some moment after the call. Without an answer they were not. */
    CompletableFuture<Boolean> confirm(RetentionRules rules) {
        ClusterSettings settings = rules.cluster();
        if (nextAnswer == null) {
            // All that ask in this turn of the loop share one request.
            nextAnswer = completedFuture(new ReadSettings()).thenComposeAsync(this::ask, context.loop());
        }
        return nextAnswer
                .thenCompose(answer -> {
                    Adopted adopted = answer.adopted();
                    return adopted == null
                                    || !adopted.settings().equals(settings)
                                    || answer.tableRules() != rules.digest()
                            ? completedFuture(false)
                            : adopted.commanded() ? completedFuture(true) : someFileAgrees(settings);
                })
                .exceptionally(unanswered -> false);
    }

    /**
     * Settings that no command has set are raised once every node has started with a file that keeps more. So they are
     * not to be acted on while all running nodes have such a file: the others may be about to start with one.
     */
    private CompletableFuture<Boolean> someFileAgrees(ClusterSettings settings) {
        return someFileAgrees(
                settings, ownFile(), List.copyOf(context.catalog().members()).iterator());
    }

    /** Asks only nodes whose recorded file would lower the least so far, since most clusters have one file for all. */
    private CompletableFuture<Boolean> someFileAgrees(
            ClusterSettings settings, ClusterSettings least, Iterator<Member> unasked) {
        if (!settings.keepLessThan(least)) {
            return completedFuture(true);
        }
        while (unasked.hasNext()) {
            Member member = unasked.next();
            ClusterSettings recorded = member.card().configured();
            if (recorded == null || recorded.keepLessThan(least)) {
                return context.peers()
                        .call(member.node(), new ReadFile())
                        .handle((file, down) -> file == null ? least : least.orLess(file.settings()))
                        .thenComposeAsync(lower -> someFileAgrees(settings, lower, unasked), context.loop());
            }
        }
        return completedFuture(false);
    }

    private ClusterSettings ownFile() {
        return context.config().policy().asSettings();
    }

    private CompletableFuture<InForce> ask(ReadSettings request) {
        nextAnswer = null;
        return context.leaders().call(request);
    }

    /** A new entry proves that this node still leads. Full disks take none, nor a change, and only a trim frees them. */
    private CompletableFuture<InForce> answer(Shard catalog) {
        boolean isStalled = catalog.replica().isInTouch()
                && !shards.replicas().fullDisksStalling(Catalog.SHARD).isEmpty();
        CompletableFuture<?> current = isStalled ? completedFuture(null) : catalog.close(Stamps.NONE);
        return current.thenApply(done -> {
            RetentionRules rules = context.catalog().rules();
            return rules == null || context.catalog().get(Schema.DOUBT, "") != null
                    ? new InForce(null, 0)
                    : new InForce(context.catalog().get(Schema.SETTINGS, ""), rules.digest());
        });
    }
}
