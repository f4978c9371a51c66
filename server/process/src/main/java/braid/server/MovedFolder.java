package braid.server;

import braid.host.real.FileDisk;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.shard.loss.Anchor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Takes an operator's word that a stopped node's data folder is a copy of its latest state, and so no backup. */
public final class MovedFolder {
    private MovedFolder() {}

    public static void accept(Path folder) throws IOException {
        if (!Files.exists(folder.resolve(Anchor.FILE))) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND,
                    "%s is no data folder, or this user cannot read it. One that 0.4.0 or earlier left needs no command."
                            .formatted(folder));
        }
        try (FileDisk disk = new FileDisk(folder)) {
            Anchor.acceptMove(disk);
        }
    }
}
