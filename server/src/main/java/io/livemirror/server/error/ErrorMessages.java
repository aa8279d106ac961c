package io.livemirror.server.error;

import io.livemirror.core.error.LivemirrorException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.sql.SQLException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Turns an exception into one line that names its cause. */
public final class ErrorMessages {
    private ErrorMessages() {}

    public static String describe(Throwable error) {
        return switch (error) {
            case LivemirrorException e -> e.getMessage();
            case NoSuchFileException e -> e.getFile() + " does not exist";
            case AccessDeniedException e -> "permission denied: " + e.getFile();
            case FileAlreadyExistsException e -> e.getFile() + " already exists";
            case SQLException e -> "%s (SQLSTATE %s)".formatted(e.getMessage(), e.getSQLState());
            case IOException e when e.getMessage() != null -> e.getMessage();
            case UncheckedIOException _, CompletionException _, ExecutionException _ ->
                error.getCause() == null ? error.toString() : describe(error.getCause());
            default -> error.toString();
        };
    }
}
