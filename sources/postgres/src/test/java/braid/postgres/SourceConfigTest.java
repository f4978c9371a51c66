package braid.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SourceConfigTest {
    private static final DatabaseUrl URL = DatabaseUrl.parse("postgresql://app@127.0.0.1/shop");

    @Test
    void aUrlIsReadAsPsqlReadsIt() {
        assertThat(DatabaseUrl.parse("postgres://a%40b@[::1]:6432/my%20shop+1?sslmode=verify-full"))
                .isEqualTo(new DatabaseUrl("a@b", "[::1]", 6432, "my shop+1", Map.of("sslmode", "verify-full")));
        assertThat(URL.port()).isEqualTo(5432);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "postgresql://app:s3cret@127.0.0.1/shop",
                "postgresql://app:s3cret/@x@127.0.0.1/shop",
                "postgresql://app@127.0.0.1/shop?password=s3cret",
                "postgresql://app@127.0.0.1/shop?sslpassword=s3cret",
                "postgresql://app@127.0.0.1/shop?sslkey=%s3cret",
                "postgresql://s3cret@127.0.0.1:70000/shop",
                "host=127.0.0.1 password=s3cret"
            })
    void aBadUrlIsRefusedWithoutBeingRepeated(String url) {
        assertThatThrownBy(() -> DatabaseUrl.parse(url))
                .isInstanceOf(SourceException.class)
                .hasNoCause()
                .hasMessageNotContaining("s3cret");
    }

    @ParameterizedTest
    @ValueSource(strings = {" s3cret ", " s3cret \n", " s3cret \r\n", "\uFEFF s3cret \r\n\r\n"})
    void aPasswordFileIsReadAsEditorsSaveIt(String text, @TempDir Path folder) throws IOException {
        Password password = new Password.InFile(Files.writeString(folder.resolve("password"), text));

        assertThat(password.read()).isEqualTo(" s3cret ");
    }

    @Test
    void aPasswordCanComeFromTheEnvironment() {
        assertThat(new Password.InEnvironment("PATH").read()).isEqualTo(System.getenv("PATH"));
        assertThatThrownBy(new Password.InEnvironment("s3cret")::read)
                .hasMessage("The environment variable for the password is not set.");
    }

    @Test
    void onlyAStarIsSpecialInATablePattern() {
        SourceConfig source = new SourceConfig("shop", URL, new Password.None(), List.of("shop.*", "public.a(b"));

        assertThat(List.of("shop.orders", "public.a(b"))
                .allMatch(name -> source.selection().test(List.of(name)));
        assertThat(List.of("shops.orders", "public.a(bc"))
                .noneMatch(name -> source.selection().test(List.of(name)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"public.Sala\"ries", " public.Sala\"ries ", "public.\"Sala\"\"ries\"", "\"public\".*"})
    void aPatternMayBeQuotedAsInSqlOrFollowASpace(String pattern) {
        SourceConfig source = new SourceConfig("shop", URL, new Password.None(), List.of("*.*"), List.of(pattern), 0);

        assertThat(source.selection()).rejects(List.of("public.Sala\"ries")).accepts(List.of("sales.orders"));
    }

    @Test
    void aNamedAuthorityIsCheckedOrElseTheSourceIsRefused() {
        String url = "postgresql://app@127.0.0.1:1/shop?sslrootcert=ca.pem";

        assertThat(DatabaseUrl.parse(url + "&sslmode=require").tls()).containsEntry("sslmode", "verify-ca");
        for (String weaker : List.of(url, url + "&sslmode=prefer")) {
            SourceConfig source =
                    new SourceConfig("shop", DatabaseUrl.parse(weaker), new Password.None(), List.of("*.*"));
            assertThatThrownBy(() -> SourceCheck.requireNew(source)).hasMessageContaining("sslmode=verify-full");
        }
    }

    @Test
    void aNameThatNoSlotCanHaveAndATableWithoutItsSchemaAreRefused() {
        assertThatThrownBy(() -> new SourceConfig("My shop", URL, new Password.None(), List.of("public.*")))
                .hasMessageContaining("lower-case letters");
        assertThatThrownBy(() -> new SourceConfig("shop", URL, new Password.None(), List.of("orders")))
                .hasMessageContaining("with its schema");
    }
}
