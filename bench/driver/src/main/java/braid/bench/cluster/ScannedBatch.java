package braid.bench.cluster;

import braid.bench.load.ValueGenerator;
import braid.bench.system.DeliveredBatch;
import braid.bench.system.Delivery;
import braid.client.Scan;
import braid.model.ChangeFormat;
import braid.model.Cursor;

/** One of the client's batches, read with no allocation for each change. */
final class ScannedBatch implements DeliveredBatch {
    private final braid.client.Batch batch;
    private final PartitionNumbers logs;
    private final Scan scan;
    private boolean begun;
    private boolean ended;

    ScannedBatch(braid.client.Batch batch, PartitionNumbers logs) {
        this.batch = batch;
        this.logs = logs;
        this.scan = batch.scan();
    }

    @Override
    public int stream() {
        return batch.stream();
    }

    @Override
    public boolean next(Delivery window) {
        begun = true;
        if (!scan.next()) {
            ended = true;
            return false;
        }
        ChangeFormat change = scan.bytes();
        window.log = logs.ofPartitionId(scan.partitionId());
        window.sequence = scan.sequence();
        window.stamp = scan.stamp();
        window.isDelete = change.valueLength() < 0;
        window.setKey(change.array(), change.keyOffset(), change.keyLength());
        if (window.isDelete) { // The value of its one header ends the headers.
            int length = Math.min(ValueGenerator.ID_BODY_BYTES, change.headersLength());
            window.setBody(change.array(), change.headersOffset() + change.headersLength() - length, length);
        } else {
            window.setBody(change.array(), change.valueOffset(), change.valueLength());
        }
        return true;
    }

    @Override
    public byte[] cursor() {
        return position().toBytes();
    }

    boolean hasBegun() {
        return begun;
    }

    Cursor position() {
        return ended ? batch.cursor() : scan.cursor();
    }
}
