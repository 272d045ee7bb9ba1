package io.sagaledger.model;

import static io.sagaledger.model.Mutations.replaceCharacter;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransferIdTest {
    @Property
    void parsesOnlyTheCanonicalFormOfTransferId(@ForAll Random random) {
        TransferId id =
                new TransferId(random.nextInt(300), random.nextLong(1L << 50), random.nextLong() >> random.nextInt(64));
        assertThat(id.toApiString()).matches("[0-9a-f][-0-9a-f]+");
        assertThat(TransferId.parse(id.toApiString())).isEqualTo(id);

        String modified = replaceCharacter(id.toApiString(), random);
        TransferId parsed = TransferId.parse(modified);
        assertThat(parsed == null || parsed.toApiString().equals(modified)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "-",
                "--",
                "1-1-",
                "1--0000000000000000",
                "01-1-0000000000000000",
                "ffffffff-1-0000000000000000",
                "unknown"
            })
    void rejectsMalformedTransferId(String text) {
        assertThat(TransferId.parse(text)).isNull();
    }
}
