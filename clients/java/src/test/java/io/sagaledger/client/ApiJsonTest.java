package io.sagaledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ApiJsonTest {
    @Test
    void parsesMetadataKeysThatCollideInJacksonsSymbolTable() throws IOException {
        Map<String, String> metadata = IntStream.range(0, 5000)
                .mapToObj(number -> "invoice-line%04d%04d".formatted(number, 9999 - number))
                .collect(Collectors.toMap(key -> key, key -> "1"));

        Transfer transfer = ApiJson.parse(ApiJson.serialize(Map.of("metadata", metadata)), Transfer.class);

        assertThat(transfer.metadata()).isEqualTo(metadata);
    }
}
