package braid.index;

import org.jspecify.annotations.Nullable;

/** A file of the index is damaged or missing. */
@SuppressWarnings("serial")
public final class IndexDamageException extends RuntimeException {
    private final @Nullable LayerFile file;

    IndexDamageException(LayerFile file, Exception cause) {
        super(file.name + ": " + cause, cause);
        this.file = file;
    }

    IndexDamageException(String message) {
        super(message);
        this.file = null;
    }

    @Nullable
    LayerFile file() {
        return file;
    }
}
