package braid.server;

import braid.host.real.FileDisk;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.shard.Anchor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Takes an operator's word that a stopped node's data folder is a backup, and the name of the history that it begins. */
public final class RestoredFolder {
    private RestoredFolder() {}

    public static void name(Path folder, String history, boolean keepsNewer) throws IOException {
        if (!Files.exists(folder.resolve("catalog")) && !Files.exists(folder.resolve(Anchor.FILE))) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND,
                    "%s is no data folder, or this user cannot read it. Put the backup in place first. An empty folder needs no command."
                            .formatted(folder));
        }
        try (FileDisk disk = new FileDisk(folder)) {
            Anchor.nameRestore(disk, history, keepsNewer);
        }
    }
}
