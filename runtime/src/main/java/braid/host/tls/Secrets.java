package braid.host.tls;

import braid.model.BraidException;
import braid.model.ErrorCode;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** Makes tokens' secrets, and keeps them and keys in files. No message here quotes what a file holds. */
public final class Secrets {
    private static final String PREFIX = "braid_";
    private static final Pattern FORM = Pattern.compile(PREFIX + "[0-9a-f]{64}");

    private Secrets() {}

    /** Returns the secret of a new token. Its prefix lets a scanner find one that has leaked. */
    public static String newToken() {
        byte[] bits = new byte[32];
        new SecureRandom().nextBytes(bits);
        return PREFIX + HexFormat.of().formatHex(bits);
    }

    public static boolean isToken(String text) {
        return FORM.matcher(text).matches();
    }

    /** Returns a text file without the white space or byte order mark that an editor may have put around it. */
    public static String read(Path file) {
        // Someone may have given the token itself where the name of its file belongs.
        String name = FORM.matcher(file.toString()).replaceAll("(a token, in place of its file's name)");
        try {
            return Files.readString(file).replace("\uFEFF", "").strip();
        } catch (NoSuchFileException e) {
            throw new BraidException(ErrorCode.NOT_FOUND, "There is no file " + name + ".");
        } catch (AccessDeniedException e) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "This user may not read " + name + ". Give it to the user that runs Braid, with chown.");
        } catch (IOException e) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Cannot read %s as UTF-8 text (%s)."
                            .formatted(name, e.getClass().getSimpleName()));
        }
    }

    /** Writes a new file that only its owner can read. */
    public static void write(Path file, String text) {
        try {
            Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            Files.writeString(file, text.strip() + "\n");
        } catch (FileAlreadyExistsException e) {
            throw new BraidException(ErrorCode.ALREADY_EXISTS, file + " exists. Choose another name, or delete it.");
        } catch (IOException e) {
            throw new BraidException(ErrorCode.INVALID_ARGUMENT, "Cannot write " + file + " (" + e + ").");
        }
    }
}
