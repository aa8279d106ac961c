package io.livemirror.client;

import com.ongres.scram.client.ScramClient;
import com.ongres.scram.common.StringPreparation;
import com.ongres.scram.common.exception.ScramException;
import io.livemirror.protocol.ingest.IngestMessage.Challenge;
import io.livemirror.protocol.ingest.IngestMessage.Request;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** On a connection without TLS, replaces the password of the request with a SCRAM proof; see {@link Challenge}. */
final class PasswordProver extends ChannelDuplexHandler {
    private @Nullable Request request;
    private @Nullable ScramClient scram;

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        Object sent = message;
        if (message instanceof Request login
                && login.password() != null
                && !login.password().isEmpty()
                && context.pipeline().get(SslHandler.class) == null) {
            request = login;
            scram = ScramClient.builder()
                    .advertisedMechanisms(List.of("SCRAM-SHA-256"))
                    .username("*")
                    .password(login.password().toCharArray())
                    .stringPreparation(StringPreparation.POSTGRESQL_PREPARATION)
                    .build();
            sent = new Challenge(login.user(), scram.clientFirstMessage().toString());
        }
        var _ = context.write(sent, promise);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws ScramException {
        if (message instanceof Challenge challenge && request != null && scram != null) {
            scram.serverFirstMessage(challenge.scramMessage());
            var _ = context.writeAndFlush(
                    request.withPassword(scram.clientFinalMessage().toString()));
        } else {
            context.fireChannelRead(message);
        }
    }
}
