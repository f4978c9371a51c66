package braid.kafka.connection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.host.Loop;
import braid.kafka.KafkaErrors;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.server.Callers.Visit;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Whom one connection acts as. On a secured cluster it has one try at SASL/PLAIN, with a token as the password. */
public final class Login {
    /** All that a connection may send before it has logged in, and how long that may take. */
    private static final int STRANGERS_BYTES = 4 << 10;

    private static final long PATIENCE_MICROS = 20_000_000;
    private static final String MECHANISM = "PLAIN";

    private volatile @Nullable Caller caller; // The limit reads it on the socket's thread.
    private @Nullable Visit<Caller> visit;
    private Loop.Timer deadline = () -> {};

    /** Takes the caller of a cluster without security, or null. */
    public Login(@Nullable Caller anyone) {
        this.caller = anyone;
    }

    public static CompletableFuture<SaslHandshakeResponseData> handshake(Call<SaslHandshakeRequestData> call) {
        // After version 0 a client sends its password outside any request. It is listed since clients look for it.
        Errors error = call.version() == 0
                ? Errors.UNSUPPORTED_VERSION
                : call.request().mechanism().equals(MECHANISM) ? Errors.NONE : Errors.UNSUPPORTED_SASL_MECHANISM;
        if (error != Errors.NONE) {
            call.complain("cannot log in: that needs SaslHandshake version 1 and the mechanism " + MECHANISM);
        }
        return completedFuture(
                new SaslHandshakeResponseData().setErrorCode(error.code()).setMechanisms(List.of(MECHANISM)));
    }

    public static CompletableFuture<SaslAuthenticateResponseData> authenticate(Call<SaslAuthenticateRequestData> call) {
        return KafkaErrors.orElse(call.connection().login.start(call), why -> {
            if (why.isRetryable()) {
                throw new CompletionException(why); // Clients give up on an error here, but retry a closed connection.
            }
            return new SaslAuthenticateResponseData()
                    .setErrorCode(Errors.SASL_AUTHENTICATION_FAILED.code())
                    .setErrorMessage(ReplyText.of(why));
        });
    }

    public boolean isDone() {
        return caller != null;
    }

    /** Returns a handler that drops the connection if it sends too much, or takes too long, before it logs in. */
    ChannelHandler limit(KafkaConnection connection, Loop loop) {
        deadline = loop.schedule(PATIENCE_MICROS, () -> connection.drop("it did not log in in time"));
        return new ChannelInboundHandlerAdapter() {
            private long bytes;

            @Override
            public void channelRead(ChannelHandlerContext context, Object input) {
                ByteBuf in = (ByteBuf) input;
                bytes += in.readableBytes();
                if (isDone() || bytes <= STRANGERS_BYTES) {
                    context.fireChannelRead(in);
                } else {
                    in.release();
                    connection.drop("it sent over " + STRANGERS_BYTES + " bytes before logging in");
                }
            }
        };
    }

    /** Throws unless the connection may send such a request now. */
    public void admit(ApiMessage request) {
        boolean logsIn = request instanceof SaslHandshakeRequestData || request instanceof SaslAuthenticateRequestData;
        if (logsIn && visit != null) {
            throw new BraidException(ErrorCode.UNAUTHENTICATED, "A connection logs in once.");
        }
        if (!logsIn && !(request instanceof ApiVersionsRequestData)) {
            Caller unused = caller();
        }
    }

    Caller caller() {
        if (caller == null) {
            throw new BraidException(
                    ErrorCode.UNAUTHENTICATED,
                    "It has not logged in. Use SASL_SSL and PLAIN, with a token as password.");
        }
        return caller;
    }

    void end() {
        deadline.cancel();
        if (visit != null) {
            visit.leave().run();
        }
    }

    /** The message is an identity, a user name and the password, with a zero byte after the first two (RFC 4616). */
    private CompletableFuture<SaslAuthenticateResponseData> start(Call<SaslAuthenticateRequestData> call) {
        String message = new String(call.request().authBytes(), UTF_8);
        String password = message.substring(message.lastIndexOf('\0') + 1).strip();
        KafkaConnection connection = call.connection();
        Visit<Caller> started = call.broker()
                .callers
                .admit(password, "Kafka", connection.channel, why -> connection.drop(why.getMessage()));
        visit = started;
        if (!connection.isOpen()) {
            end();
        }
        return started.caller().thenApply(accepted -> {
            caller = accepted;
            deadline.cancel();
            return new SaslAuthenticateResponseData();
        });
    }
}
