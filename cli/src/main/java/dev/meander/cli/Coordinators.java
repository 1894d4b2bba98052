package dev.meander.cli;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.launch.ClusterOptions;
import dev.meander.net.NettyRuntime;
import dev.meander.protocol.Protocol;
import dev.meander.server.recovery.coordinator.RecoveryException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** Runs the commands that speak the servers' own protocol, since they must work without the control range. */
final class Coordinators {
    private Coordinators() {}

    static <T> T run(String name, ClusterOptions cluster, Function<NettyRuntime, CompletableFuture<T>> work) {
        CompletableFuture<T> crashed = new CompletableFuture<>();
        try (NettyRuntime loop =
                NettyRuntime.start(name, cluster.security(), Protocol.SERVERS, crashed::completeExceptionally)) {
            return work.apply(loop).applyToEither(crashed, result -> result).join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof RecoveryException stopped) {
                throw new MeanderException(codeOf(stopped), Terminal.visible(String.valueOf(stopped.getMessage())));
            }
            throw e;
        }
    }

    private static ErrorCode codeOf(RecoveryException stopped) {
        return switch (stopped.code()) {
            case INVALID -> ErrorCode.INVALID;
            case UNAUTHORIZED -> ErrorCode.UNAUTHORIZED;
            default -> ErrorCode.UNAVAILABLE;
        };
    }
}
