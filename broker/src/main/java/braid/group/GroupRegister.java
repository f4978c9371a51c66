package braid.group;

import braid.host.Loop;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.shard.Registers.Put;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The register that holds one group. Edits that come while one write is under way go together in the next. Even a
 * refused edit waits for a write, so that no answer rests on what a deposed leader believes.
 */
final class GroupRegister {
    private static final String PREFIX = "group/";
    private static final int MAX_BYTES = 1 << 20;

    /** Changes a group, or throws a refusal. Null stands for no group. */
    interface Edit {
        @Nullable
        GroupRecord apply(@Nullable GroupRecord group);
    }

    private record Queued(Edit edit, CompletableFuture<Void> result) {}

    private final Loop loop;
    private final Shard shard;
    private final String key;
    private final Edit tidy;
    private final Runnable onWritten;
    private final List<Queued> queue = new ArrayList<>();
    private @Nullable GroupRecord stored;
    private int storedBytes;
    private long revision;
    private boolean writing;
    private boolean refused;
    private boolean closed;

    /** Runs {@code tidy} after the edits of every write, and {@code onWritten} after their results. */
    GroupRegister(Loop loop, Shard shard, String group, Edit tidy, Runnable onWritten) {
        this.loop = loop;
        this.shard = shard;
        this.key = PREFIX + group;
        this.tidy = tidy;
        this.onWritten = onWritten;
        load();
    }

    static List<Register> allIn(Shard shard) {
        return shard.registers().under(PREFIX);
    }

    static String nameOf(Register register) {
        return register.key().substring(PREFIX.length());
    }

    static @Nullable GroupRecord decode(@Nullable Register register) {
        Bytes value = register == null ? null : register.value();
        return value == null ? null : Records.decode(GroupRecord.class, value);
    }

    @Nullable
    GroupRecord stored() {
        return stored;
    }

    /** Returns the stamp of the last write, or 0 if there is no group. */
    long revision() {
        return revision;
    }

    boolean isWriting() {
        return writing;
    }

    /** Returns whether the last write failed, as the same would most likely do again now. */
    boolean wasRefused() {
        return refused;
    }

    CompletableFuture<Void> edit(Edit edit) {
        Queued queued = new Queued(edit, new CompletableFuture<>());
        queue.add(queued);
        if (!writing) {
            writing = true;
            loop.execute(this::write);
        }
        return queued.result;
    }

    /** Ends writing for good: if this node leads again, it does so with a new coordinator. */
    void close() {
        closed = true;
    }

    private void write() {
        List<Queued> batch = List.copyOf(queue);
        queue.clear();
        if (closed) {
            onDoubt(batch);
            return;
        }
        List<Runnable> answers = new ArrayList<>();
        List<Queued> growing = new ArrayList<>();
        GroupRecord draft = stored;
        int bytes = storedBytes;
        for (Queued queued : batch) {
            try {
                GroupRecord edited = queued.edit.apply(draft);
                int before = bytes;
                bytes = checkedSizeOf(edited);
                draft = edited;
                if (bytes > before) {
                    growing.add(queued);
                }
                answers.add(() -> queued.result.complete(null));
            } catch (BraidException refusal) {
                answers.add(() -> queued.result.completeExceptionally(refusal));
            }
        }
        draft = tidy.apply(draft);
        List<Put> puts = Objects.equals(draft, stored)
                ? List.of()
                : List.of(new Put(key, revision, draft == null ? null : Records.encode(GroupRecord.class, draft)));
        Futures.whenDone(loop, shard.update(puts), stamp -> onOutcome(false, answers), refusal -> {
            if (refusal.code() == ErrorCode.TOO_LARGE) {
                onShardFull(batch, growing, refusal);
            } else {
                onDoubt(batch);
            }
        });
    }

    /** Only the edits that need room are refused for good. A running worker whose commit went with them tries again. */
    private void onShardFull(List<Queued> batch, List<Queued> growing, BraidException full) {
        BraidException later = new BraidException(ErrorCode.UNAVAILABLE, full.getMessage());
        refuse(batch, queued -> growing.contains(queued) ? full : later);
    }

    private void onDoubt(List<Queued> batch) {
        BraidException doubt = new BraidException(ErrorCode.NOT_LEADER, "The group's coordinator has changed.");
        refuse(batch, queued -> doubt);
    }

    private void refuse(List<Queued> batch, Function<Queued, BraidException> reasons) {
        onOutcome(
                true,
                List.of(() -> batch.forEach(queued -> queued.result.completeExceptionally(reasons.apply(queued)))));
    }

    private void onOutcome(boolean failed, List<Runnable> answers) {
        refused = failed;
        load();
        answers.forEach(Runnable::run);
        writing = !queue.isEmpty();
        if (writing) {
            loop.execute(this::write);
        }
        onWritten.run();
    }

    private void load() {
        Register register = shard.registers().get(key);
        stored = decode(register);
        storedBytes = register == null || register.value() == null
                ? 0
                : register.value().length();
        revision = register == null ? Put.ABSENT : register.stamp();
    }

    private static int checkedSizeOf(@Nullable GroupRecord group) {
        int bytes = group == null ? 0 : Records.encode(GroupRecord.class, group).length();
        if (bytes > MAX_BYTES) {
            throw new BraidException(
                    ErrorCode.TOO_LARGE, "A group's members and checkpoints may take 1 MiB. Use several groups.");
        }
        return bytes;
    }
}
