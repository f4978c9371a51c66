package braid.cli;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.AdminProtocol.Recovered;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.MalformedException;
import braid.wire.Records;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What this user's previews of a forced recovery last showed for each shard of one cluster. It is a file among the temporary
 * ones, since a service's user or a container often has no other folder to write to. A null shard stands for all.
 */
final class SavedPlan {
    /** Unless it is named, an older preview may be of an earlier outage, and forgotten. */
    private static final Duration RECENT = Duration.ofHours(1);

    private static final Set<PosixFilePermission> PRIVATE = PosixFilePermissions.fromString("rwx------");

    /** A step, and the preview that showed it. */
    record Entry(Recovered step, String id, boolean ofAll, long millis) {}

    record Content(int checksum, List<Entry> entries) {}

    private final Path folder;
    private final Path file;

    SavedPlan(Path temporary, long cluster) {
        this.folder = temporary.resolve("braid-plans-" + System.getProperty("user.name"));
        this.file = folder.resolve(HexFormat.of().toHexDigits(cluster));
    }

    static String idOf(List<Recovered> steps) {
        return HexFormat.of().toHexDigits(checksumOf(Recovered.class, steps));
    }

    /** Saves a preview in place of what earlier ones showed of the same shards. */
    void save(@Nullable Integer shard, List<Recovered> steps, long nowMillis) {
        String id = idOf(steps);
        write(Stream.concat(
                        read().stream().filter(entry -> !isOf(shard, entry)),
                        steps.stream().map(step -> new Entry(step, id, shard == null, nowMillis)))
                .sorted(Comparator.comparingInt(entry -> entry.step.shard()))
                .toList());
    }

    /** Returns the steps that the preview of this id showed, or without an id, recent ones. Returns none if they are not saved. */
    List<Recovered> find(@Nullable Integer shard, @Nullable String id, long nowMillis) {
        List<Entry> entries =
                read().stream().filter(entry -> isOf(shard, entry)).toList();
        boolean covered = shard != null || entries.stream().anyMatch(Entry::ofAll);
        boolean meant = entries.stream()
                .allMatch(entry ->
                        id == null ? Math.abs(nowMillis - entry.millis) <= RECENT.toMillis() : id.equals(entry.id));
        return covered && meant ? entries.stream().map(Entry::step).toList() : List.of();
    }

    /** Forgets steps that have been applied. */
    void remove(@Nullable Integer shard) {
        save(shard, List.of(), 0);
    }

    private static boolean isOf(@Nullable Integer shard, Entry entry) {
        return shard == null || entry.step.shard() == shard;
    }

    /** A damaged file counts as none, so the operator is asked to preview again. */
    private List<Entry> read() {
        if (!Files.exists(file)) {
            return List.of();
        }
        try {
            Files.delete(newPrivateFile());
            Content content = Records.decode(Content.class, Bytes.of(Files.readAllBytes(file)));
            return content.checksum == checksumOf(Entry.class, content.entries) ? content.entries : List.of();
        } catch (MalformedException damaged) {
            return List.of();
        } catch (IOException e) {
            throw unusable(e);
        }
    }

    private void write(List<Entry> entries) {
        try {
            if (!entries.isEmpty()) {
                Bytes content = Records.encode(Content.class, new Content(checksumOf(Entry.class, entries), entries));
                Files.move(Files.write(newPrivateFile(), content.copy()), file, StandardCopyOption.ATOMIC_MOVE);
            } else if (Files.exists(file)) {
                Files.delete(file);
            }
        } catch (IOException e) {
            throw unusable(e);
        }
    }

    /** Throws unless the folder is this user's alone: anybody could have made it first, and put a plan there. */
    private Path newPrivateFile() throws IOException {
        Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(PRIVATE));
        Path own = Files.createTempFile(folder, "new", "");
        if (!Files.getOwner(folder, NOFOLLOW_LINKS).equals(Files.getOwner(own))
                || !Files.getPosixFilePermissions(folder, NOFOLLOW_LINKS).equals(PRIVATE)) {
            Files.delete(own);
            throw new IOException("other users have access to it");
        }
        return own;
    }

    private BraidException unusable(IOException cause) {
        return new BraidException(
                ErrorCode.INTERNAL,
                "Cannot keep the plan in %s (%s). Set TMPDIR to a folder of your own, and preview again."
                        .formatted(folder, cause));
    }

    private static <T> int checksumOf(Class<T> type, List<T> values) {
        ByteWriter out = new ByteWriter();
        Records.writeList(out, type, values);
        return out.view().checksum();
    }
}
