package dev.meander.client;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** What became of one read among many. It has either a value or an error. */
public record ReadResult<T>(@Nullable T value, @Nullable MeanderException error) {
    static <T> ReadResult<T> of(@Nullable T value, @Nullable Throwable thrown) {
        if (thrown != null && !(thrown instanceof MeanderException)) {
            throw new CompletionException(thrown);
        }
        return new ReadResult<>(value, (MeanderException) thrown);
    }

    /** The value, unless it throws the error. */
    public T get() {
        if (error != null) {
            throw error;
        }
        return requireNonNull(value);
    }
}
