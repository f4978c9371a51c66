package braid.control;

import braid.control.RecoveryProtocol.ShownLog;
import braid.host.Disk;
import braid.host.Host;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Records;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file that holds what {@link Previews} remembers, and a checksum. It is replaced whole. */
final class PreviewFile {
    private static final Logger LOG = LoggerFactory.getLogger(PreviewFile.class);
    private static final String NAME = "preview";
    private static final String NEXT_NAME = "preview.next";

    /**
     * What previews have shown.
     *
     * @param complete whether they also said that no other shard was stuck, when the cluster had had so many recoveries
     * @param damaged whether what they said of the other shards is lost
     */
    record Promise(List<ShownLog> logs, boolean complete, int recoveries, boolean damaged) {
        static final Promise NONE = new Promise(List.of(), false, 0, false);
        static final Promise DAMAGED = new Promise(List.of(), false, 0, true);
    }

    private final Host host;

    PreviewFile(Host host) {
        this.host = host;
    }

    /** Blocks. */
    Promise load() {
        try (Disk.File file = host.disk().open(NAME)) {
            byte[] content = new byte[Math.toIntExact(file.size())];
            file.read(0, content, 0, content.length);
            Bytes body = Bytes.of(content).slice(0, Math.max(0, content.length - Integer.BYTES));
            if (withChecksum(body).equals(Bytes.of(content))) {
                return Records.decode(Promise.class, body);
            }
            LOG.warn("The file {} is damaged. Preview a recovery again before you force it", NAME);
        } catch (NoSuchFileException neverSaved) {
            return Promise.NONE;
        } catch (IOException unreadable) {
            LOG.warn("The file {} cannot be read. Preview a recovery again before you force it", NAME, unreadable);
        }
        return Promise.DAMAGED;
    }

    /** Completes once the promise is durable, or the disk has refused it: a recovery may be needed just because of that disk. */
    CompletableFuture<?> save(Promise promise) {
        return host.worker("catalog").submit(() -> write(promise)).exceptionally(refused -> {
            LOG.warn("A preview cannot be saved, and holds here only until a restart: {}", refused.toString());
            return promise;
        });
    }

    private Promise write(Promise promise) throws IOException {
        Disk disk = host.disk();
        if (promise.logs().isEmpty() && !promise.damaged()) {
            disk.delete(NAME);
        } else {
            Bytes content = withChecksum(Records.encode(Promise.class, promise));
            try (Disk.File file = disk.create(NEXT_NAME)) {
                file.write(0, content);
                file.truncate(content.length());
                file.sync();
            }
            disk.rename(NEXT_NAME, NAME);
        }
        disk.syncFolder();
        return promise;
    }

    private static Bytes withChecksum(Bytes body) {
        ByteWriter checksum = new ByteWriter();
        checksum.writeFixed(body.checksum(), Integer.BYTES);
        return Bytes.join(List.of(body, checksum.view()));
    }
}
