package io.livemirror.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Mutates valid texts, and checks that each type's parser accepts every text that {@link CommonForms} does. */
class CommonFormsTest {
    private static final String CHARACTERS = "{}[],:\"\\.-+/ \t\n0123456799eté";

    private final Random random = new Random(1);

    @Test
    void acceptedAddressesAreCanonical() {
        for (String text :
                listAcceptedMutations("10.255.0.199", data -> CommonForms.isHostAddress(data, 1, data.length - 1))) {
            assertThat(InetText.parse(TypeKind.INET, text)).hasToString(text);
        }
    }

    @Test
    void acceptedJsonParses() {
        String document = "{\"a\": [0,-1.50,{}], \"é\":[true,false,null,[]]}";
        for (String text : listAcceptedMutations(document, data -> CommonForms.isPlainJson(data, 1, data.length - 1))) {
            assertThatCode(() -> JsonParser.validate(text)).as(text).doesNotThrowAnyException();
        }
    }

    @Test
    void acceptedArraysParse() {
        checkArrays(DataType.SMALLINT, "{9999,-9999,0}");
        checkArrays(DataType.INTEGER, "{999999999,-1}");
        checkArrays(DataType.BIGINT, "{999999999999999999,7}");
        checkArrays(DataType.TEXT, "{a,\"b, c\",NULL,\"\"}");
    }

    private void checkArrays(DataType elementType, String array) {
        for (String text :
                listAcceptedMutations(array, data -> CommonForms.isFlatArray(elementType, data, 1, data.length - 1))) {
            assertThatCode(() -> Values.mapElements(
                            ArrayText.parse(text),
                            element -> TextFormat.parseObject(elementType, (String) element, ZoneOffset.UTC)))
                    .as(text)
                    .doesNotThrowAnyException();
        }
    }

    /** {@code isAccepted} gets a text between two other bytes. */
    private List<String> listAcceptedMutations(String original, Predicate<byte[]> isAccepted) {
        List<String> accepted = new ArrayList<>();
        for (int round = 0; round < 50_000; round++) {
            StringBuilder text = new StringBuilder(original);
            for (int count = round == 0 ? 0 : random.nextInt(1, 4); count > 0; count--) {
                int start = random.nextInt(text.length() + 1);
                int index = random.nextInt(CHARACTERS.length());
                text.replace(start, start + random.nextInt(3), CHARACTERS.substring(index, index + random.nextInt(2)));
            }
            if (isAccepted.test(("1" + text + "1").getBytes(UTF_8))) {
                accepted.add(text.toString());
            }
        }
        assertThat(accepted).startsWith(original).hasSizeBetween(1_000, 40_000);
        return accepted;
    }
}
