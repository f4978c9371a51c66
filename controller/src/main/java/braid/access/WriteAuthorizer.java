package braid.access;

import braid.catalog.Catalog;
import braid.catalog.DroppedTables;
import braid.link.Link;
import braid.link.LinkProtocol.Failure;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.PartitionIds;
import braid.model.Right.Level;
import braid.model.Table;
import braid.model.Token;
import braid.protocol.KafkaProtocol.Outcome;
import braid.protocol.KafkaProtocol.Produce;
import braid.protocol.KafkaProtocol.Produced;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.protocol.NamedWriterProtocol.Span;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.protocol.WriteProtocol.Write;
import braid.protocol.WriteProtocol.Written;
import braid.source.Source;
import braid.wire.ByteReader;
import braid.wire.MalformedException;
import braid.wire.Message;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Refuses the batches of one connection that touch a table which its token may not write, and lets the others pass. */
final class WriteAuthorizer {
    private final Catalog catalog;
    private final Token token;
    private final boolean everywhere;

    /** The tables allowed so far, so that a change costs one bit's test. */
    private final BitSet allowed = new BitSet();

    private long allowedAtDrops;

    private final ChangeFormat change = new ChangeFormat();

    WriteAuthorizer(Catalog catalog, Token token) {
        this.catalog = catalog;
        this.token = token;
        this.everywhere = token.mayEverywhere(Level.WRITE);
    }

    /** Answers the refused batches, and returns the others with the token's name. */
    Write screen(Link writer, Write write) {
        List<Batch> passed = new ArrayList<>(write.batches().size());
        List<Ack> refused = new ArrayList<>();
        for (Batch batch : write.batches()) {
            BraidException refusal = refusalOfName(batch.span());
            refusal = refusal != null || everywhere ? refusal : refusalOf(batch);
            if (refusal == null) {
                passed.add(batch.ofToken(token.name()));
            } else {
                refused.add(Ack.refusing(batch, refusal));
            }
        }
        if (!refused.isEmpty() && writer.isWritable()) {
            writer.send(new Written(refused));
        }
        return new Write(passed);
    }

    /** Has the allowed batches saved, and puts the refusals of the others among their outcomes. */
    CompletableFuture<Produced> screen(Produce produce, Function<Message, CompletableFuture<? extends Message>> save) {
        List<ProducerBatch> passed = new ArrayList<>();
        List<Outcome> verdicts = new ArrayList<>();
        for (ProducerBatch batch : produce.batches()) {
            BraidException refusal = refusalOf(batch.table());
            verdicts.add(new Outcome(refusal == null ? null : Failure.of(refusal)));
            if (refusal == null) {
                passed.add(batch);
            }
        }
        if (passed.isEmpty()) {
            return CompletableFuture.completedFuture(new Produced(verdicts, null));
        }
        return save.apply(new Produce(produce.intake(), produce.pinned(), passed, produce.deadline(), token.name()))
                .thenApply(reply -> {
                    Produced produced = (Produced) reply;
                    if (produced.wasLate()) {
                        return produced;
                    }
                    Iterator<Outcome> saved = produced.outcomes().iterator();
                    verdicts.replaceAll(verdict -> verdict.refusal() == null ? saved.next() : verdict);
                    return new Produced(verdicts, produced.time());
                });
    }

    /** A source's epoch is no secret. */
    private @Nullable BraidException refusalOfName(@Nullable Span span) {
        return span == null || Source.owns(token) ? null : Source.refusalOfWriter(span.name(), token::hash, catalog);
    }

    @Nullable
    BraidException refusalOf(Batch batch) {
        Span span = batch.span();
        if (span != null && !token.may(Level.WRITE, span.name())) {
            return Rights.forbidden(token, Level.WRITE, span.name());
        }
        try {
            for (ByteReader in = batch.changes().reader(); in.hasRemaining(); change.read(in)) {
                int table = PartitionIds.table(in.readVarint());
                BraidException refusal = refusalOf(table);
                if (refusal != null) {
                    return refusal.code() == ErrorCode.UNAVAILABLE ? batch.unknownTable(table) : refusal;
                }
            }
            return null;
        } catch (MalformedException e) {
            return new BraidException(ErrorCode.INVALID_ARGUMENT, "A batch is malformed: " + e.getMessage() + ".");
        }
    }

    private @Nullable BraidException refusalOf(int tableId) {
        if (allowedAtDrops != catalog.drops()) { // A recovery of the catalog may have given an id to another table.
            allowedAtDrops = catalog.drops();
            allowed.clear();
        }
        if (everywhere || (tableId >= 0 && allowed.get(tableId))) {
            return null;
        }
        Table table = catalog.table(tableId);
        if (table == null || !token.may(Level.SEE, table.name())) { // Nobody can count hidden tables by their ids.
            return catalog.droppedTables().contains(tableId)
                    ? DroppedTables.refusal()
                    : new BraidException(
                            ErrorCode.UNAVAILABLE, "This node has not heard of table " + tableId + " yet.");
        }
        if (!token.may(Level.WRITE, table.name())) {
            return Rights.forbidden(token, Level.WRITE, table.name());
        }
        allowed.set(tableId);
        return null;
    }
}
