package braid.server;

import braid.host.real.FileDisk;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.shard.loss.Anchor;
import braid.shard.loss.BackupCheck;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;

/** Takes an operator's word that a stopped node's data folder is a backup, and the name of the history that it begins. */
public final class RestoredFolder {
    private RestoredFolder() {}

    /** Returns when the folder was last written, which must not be after the backup was {@code taken}. */
    public static Optional<Instant> name(Path folder, String history, Instant taken, boolean keepsNewer)
            throws IOException {
        if (!Files.exists(folder.resolve("catalog")) && !Files.exists(folder.resolve(Anchor.FILE))) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND,
                    "%s is no data folder, or this user cannot read it. Put the backup in place first. An empty folder needs no command."
                            .formatted(folder));
        }
        try (FileDisk disk = new FileDisk(folder)) {
            Optional<Instant> written = BackupCheck.requireTakenBy(disk, taken);
            Anchor.nameRestore(disk, history, keepsNewer);
            return written;
        }
    }
}
