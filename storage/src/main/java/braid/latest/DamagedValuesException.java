package braid.latest;

/** A file of latest values is missing, or a part of it cannot be read or fails its checksum. */
public final class DamagedValuesException extends RuntimeException {
    private final transient ValueFile file;

    DamagedValuesException(ValueFile file, long offset) {
        super(file.name().finished() + " is not sound at byte " + offset, null, false, false);
        this.file = file;
    }

    public ValueFile file() {
        return file;
    }
}
