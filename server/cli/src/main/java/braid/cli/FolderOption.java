package braid.cli;

import braid.local.LocalCluster;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that names a local cluster. */
final class FolderOption {
    @Option(
            names = "--dir",
            paramLabel = "FOLDER",
            description = "The local cluster's folder. Default: .braid/cluster.")
    Path path = Path.of(".braid", "cluster");

    LocalCluster cluster() {
        return LocalCluster.in(path);
    }
}
