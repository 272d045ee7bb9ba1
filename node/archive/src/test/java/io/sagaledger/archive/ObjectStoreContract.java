package io.sagaledger.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.archive.ObjectStore.ObjectSummary;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The behaviour that every {@link ObjectStore} shares. */
interface ObjectStoreContract {
    /** Returns the same initially empty store throughout a test. */
    ObjectStore getStore();

    @Test
    default void readsObjectsAndRanges() throws IOException {
        byte[] content = new byte[3_000_000];
        new Random(1).nextBytes(content);
        getStore().putObject("a/large", new byte[] {1});
        getStore().putObject("a/large", content);
        getStore().putObject("a/empty", new byte[0]);

        assertThat(getStore().readObject("a/large")).isEqualTo(content);
        assertThat(getStore().readObject("a/empty")).isEmpty();
        assertThat(getStore().readRange("a/large", 1_000, 24)).isEqualTo(Arrays.copyOfRange(content, 1_000, 1_024));
        assertThat(getStore().readRange("a/large", content.length - 2, 10)).hasSize(2);
        assertThat(getStore().readRange("a/large", content.length, 10)).isEmpty();
    }

    @Test
    default void namesMissingObject() throws IOException {
        getStore().putObject("a/deleted", new byte[1]);
        getStore().deleteObject("a/deleted");
        getStore().deleteObject("a/deleted");

        assertThatThrownBy(() -> getStore().readRange("a/deleted", 0, 1))
                .isInstanceOf(ObjectNotFoundException.class)
                .hasMessageContaining("/a/deleted is missing");
    }

    @Test
    default void listsByPrefixInKeyOrder() throws IOException {
        for (String key : List.of("b/2", "a/y/1", "a/x/2", "a/x/1", "ab")) {
            getStore().putObject(key, new byte[key.length()]);
        }

        assertThat(getStore().listObjects("a"))
                .extracting(ObjectSummary::key)
                .containsExactly("a/x/1", "a/x/2", "a/y/1", "ab");
        assertThat(getStore().listObjects("", "a/x/1", 2))
                .containsExactly(new ObjectSummary("a/x/2", 5), new ObjectSummary("a/y/1", 5));
        assertThat(getStore().listObjects("c/")).isEmpty();
    }

    @Test
    default void keepsObjectWhenItsReplacementIsIncomplete() throws IOException {
        getStore().putObject("object", new byte[] {7});

        assertThatThrownBy(() -> getStore().putObject("object", 10, () -> new ByteArrayInputStream(new byte[5])))
                .isInstanceOf(IOException.class);

        assertThat(getStore().listObjects("")).containsExactly(new ObjectSummary("object", 1));
    }

    @Test
    default void refusesKeyOutsideTheStore() {
        assertThatThrownBy(() -> getStore().putObject("a/../b", new byte[1]))
                .isInstanceOf(IllegalArgumentException.class);
    }
}
