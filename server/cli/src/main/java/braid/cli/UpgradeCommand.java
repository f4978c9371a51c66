package braid.cli;

import braid.client.BraidClient;
import braid.protocol.UpgradeProtocol.Upgraded;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "upgrade",
        description = {
            "Finish an upgrade, once every node runs the new release.",
            "The cluster then uses that release's formats, and no node can go back."
        },
        footer = {"  braid cluster upgrade --dry-run", "  braid cluster upgrade"})
final class UpgradeCommand extends ClientCommand {
    private record Result(boolean applied, int from, int to) {}

    @Option(names = "--dry-run", description = "Only check that every node is ready for it.")
    boolean dryRun;

    @Override
    void run(BraidClient client) {
        Upgraded change = client.await(
                dryRun ? client.admin().previewUpgrade() : client.admin().upgradeCluster());
        output().print(new Result(!dryRun && change.to() > change.from(), change.from(), change.to()), text(change));
    }

    private String text(Upgraded change) {
        if (change.to() == change.from()) {
            return "The cluster has version %d, the newest that its running nodes speak. Nothing was changed."
                    .formatted(change.to());
        }
        return dryRun
                ? "The cluster can go from version %d to %d. Nothing was changed.".formatted(change.from(), change.to())
                : "Upgraded the cluster from version %d to %d.".formatted(change.from(), change.to());
    }
}
