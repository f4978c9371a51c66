package braid.postgres;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Says where a password is kept. It is read for each connection, so a new one needs no restart. */
public sealed interface Password {
    String read();

    /** For a server that asks for none, such as one that checks a client certificate. */
    record None() implements Password {
        @Override
        public String read() {
            return "";
        }
    }

    /** A file in UTF-8 that holds only the password. A byte order mark and final line ends are ignored. */
    record InFile(Path file) implements Password {
        @Override
        public String read() {
            try {
                return Files.readString(file).replaceAll("^\uFEFF|[\r\n]+\\z", "");
            } catch (IOException e) {
                throw SourceException.invalid("Cannot read the password file " + file + " as UTF-8 text ("
                        + e.getClass().getSimpleName() + ").");
            }
        }
    }

    record InEnvironment(String variable) implements Password {
        @Override
        public String read() {
            String password = System.getenv(variable);
            if (password == null) {
                // The name is not repeated, since a shell may have put the password in its place.
                throw SourceException.invalid("The environment variable for the password is not set.");
            }
            return password;
        }
    }
}
