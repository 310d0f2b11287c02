package org.mailrewind.sieve;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mailrewind.mime.DecodingVersion;
import org.mailrewind.model.FeatureLevel;

class FolderReferencesTest {
    private static final String SCRIPT = """
            require ["fileinto", "mailbox", "imap4flags", "variables"]; fileinto "INBOX.a.b";

            # fileinto "INBOX.comment";
            set "name" "INBOX.c.d";
            if allof (mailboxexists ["INBOX.a.b", "${name}"], mailboxexists ["INBOX", "INBOX.a.b"]) {
                FileInto :flags ["e.f"] :create "INBOX.\\"é\\".g"; fileinto :create "${name}.h";
            }
            """;

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n", "\r"})
    void translatesOnlyFolderNames(String lineEnding) throws SieveSyntaxException {
        String expected = """
                require ["fileinto", "mailbox", "imap4flags", "variables"]; fileinto "a/b";

                # fileinto "INBOX.comment";
                set "name" "INBOX.c.d";
                if allof (mailboxexists :namespace "INBOX." ["INBOX.a.b", "${name}"], mailboxexists ["INBOX", "a/b"]) {
                    FileInto :flags ["e.f"] :create "\\"é\\"/g"; fileinto :create :namespace "INBOX." "${name}.h";
                }
                """.replace("\n", lineEnding);

        for (String prefix : new String[] {"", "\uFEFF", "\n"}) {
            assertThat(translateScript(prefix + SCRIPT.replace("\n", lineEnding)))
                    .isEqualTo(prefix + expected);
        }
    }

    @Test
    void translatesVariablesInEachRun() throws SieveSyntaxException {
        ByteBuffer email = ByteBuffer.allocate(0);
        SieveInput input = new SieveInput("", "", 0, email, () -> email, name -> name.matches("INBOX|a/b|c/d"));

        ScriptResult result = UserScript.compile(translateScript(SCRIPT))
                .evaluate(
                        input,
                        new UserScript.Context(0, DecodingVersion.LATEST, FeatureLevel.LATEST, "", _ -> null),
                        _ -> {},
                        _ -> {});

        assertThat(result.targets()).extracting(SieveTarget::folder).containsExactly("a/b", "\"é\"/g", "c/d/h");
    }

    @Test
    void refusesAnUnknownNamespaceAndTheTagInTheSiteFilter() {
        assertThatThrownBy(() -> UserScript.compile("require \"fileinto\"; fileinto :namespace \"-\" \"a\";"))
                .hasMessageContaining(":namespace takes");
        assertThatThrownBy(() -> SieveScript.compile("require \"fileinto\"; fileinto :namespace \".\" \"a\";"))
                .isInstanceOf(SieveSyntaxException.class);
    }

    private static String translateScript(String source) throws SieveSyntaxException {
        return new FolderReferences(source).translateSource(FolderNamespace.INBOX_DOT);
    }
}
