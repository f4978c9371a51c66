package braid.audit.drive;

import braid.audit.drive.Scene.Origin;
import braid.audit.drive.Scene.Reading;
import braid.audit.record.Event.Opened;
import braid.audit.record.Event.Stream;
import braid.model.BraidException;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;

/** One short read. It is recorded as opened once its start is fixed, or when it meets a final error. */
final class ShortRead {
    private static final AtomicInteger COUNT = new AtomicInteger();

    final String name;

    private final Scene scene;
    private final Stream stream;
    private final Origin origin;
    private final long askedAt;
    private boolean isOpened;

    ShortRead(Scene scene, String how, Stream stream, Origin origin) {
        this.name = how + "#" + COUNT.incrementAndGet();
        this.scene = scene;
        this.askedAt = scene.now();
        this.stream = stream;
        this.origin = origin;
    }

    void opened() {
        if (!isOpened) {
            isOpened = true;
            scene.recorder.add(new Opened(scene.now(), askedAt, name, origin.role(), origin.from()));
        }
    }

    void run(Reading reading) throws IOException, InterruptedException {
        scene.untilStopped(name, stream, () -> {
            try {
                reading.run();
            } catch (RuntimeException error) {
                if (error instanceof BraidException refusal && refusal.isRetryable()) {
                    scene.refused(name, refusal);
                    return;
                }
                opened();
                throw error;
            }
        });
    }
}
