package braid.upgrade;

import braid.catalog.Catalog;
import braid.host.Loop;
import braid.metadata.Editor;
import braid.shard.LogVersion;
import braid.shard.Registers;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.List;

/**
 * Brings the logs that this node leads, and the mark of its folder, up to the cluster's version. That also covers new logs and
 * folders, and those that a recovery has set back. It has a timer only while something is behind.
 */
public final class LogUpgrader {
    private static final long RETRY_MICROS = 250_000;

    private final Loop loop;
    private final Shards shards;
    private final Editor editor;
    private final ClusterVersion version;
    private boolean isDue;

    public LogUpgrader(Loop loop, Shards shards, Editor editor, ClusterVersion version) {
        this.loop = loop;
        this.shards = shards;
        this.editor = editor;
        this.version = version;
    }

    public void start() {
        version.onRaised(() -> catchUpIn(0));
        shards.observe(new Shards.Observer() {
            @Override
            public void onLeadership(Shard shard, boolean leading) {
                check(shard);
            }

            @Override
            public void onRegisters(Shard shard, List<Registers.Register> changed) {
                check(shard);
            }
        });
        if (!version.isFolderMarked()) {
            catchUpIn(0);
        }
    }

    private void check(Shard shard) {
        if (isBehind(shard)) {
            catchUpIn(0);
        }
    }

    private void catchUpIn(long micros) {
        if (!isDue) {
            isDue = true;
            loop.schedule(micros, this::catchUp);
        }
    }

    private void catchUp() {
        isDue = false;
        int due = version.current();
        List<Shard> behind = shards.all().stream().filter(this::isBehind).toList();
        if (behind.isEmpty() && version.isFolderMarked()) {
            return;
        }
        editor.attempt(() -> version.markFolder(due));
        for (Shard shard : behind) {
            editor.attempt(() -> shard.id() == Catalog.SHARD
                    ? editor.edit(draft -> Upgrader.record(draft, due))
                    : shard.update(List.of(LogVersion.adopting(due))));
        }
        catchUpIn(RETRY_MICROS);
    }

    private boolean isBehind(Shard shard) {
        return shard.registers().version() < version.current()
                && shard.replica().isLeader();
    }
}
