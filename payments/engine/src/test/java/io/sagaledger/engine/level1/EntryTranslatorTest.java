package io.sagaledger.engine.level1;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.transfer.RecordNoticeDelivered;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.replica.machine.CommandSink;
import io.sagaledger.replica.machine.Principal;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class EntryTranslatorTest {
    @Test
    void translatesEveryCommandOfLevel1() {
        String entry = "02" + "03" + "ac02" + "03aabbcc"
                + "00" + "02" + "0900000000000000" + "0102" + "08" + "0102" + "0300000000000000"
                + "01" + "04" + "0a00000000000000"
                + "03" + "06" + "8008"
                + "04" + "06" + "0102" + "0300000000000000"
                + "05" + "40";
        TransferId id = new TransferId(1, 2, 3);

        assertThat(translateEntry(entry))
                .containsExactly(
                        List.of("addMessage", 3, 300L, "aabbcc"),
                        List.of("addWrite", 2, 9L, new Principal(1, 2), new RejectHold(id)),
                        List.of("addRetry", 4, 10L),
                        List.of("addTimers", 6L, 1024),
                        List.of(
                                "addWrite",
                                CommandSink.NO_ORIGIN,
                                0L,
                                Principal.OPERATOR,
                                new RecordNoticeDelivered(id, 6)),
                        List.of("addCut", 64L));
    }

    private static List<List<Object>> translateEntry(String hex) {
        List<List<Object>> commands = new ArrayList<>();
        var sink = (CommandSink) Proxy.newProxyInstance(
                CommandSink.class.getClassLoader(), new Class<?>[] {CommandSink.class}, (_, method, arguments) -> {
                    List<Object> command = new ArrayList<>(List.of(method.getName()));
                    for (Object argument : arguments) {
                        command.add(
                                argument instanceof ByteReader reader
                                        ? HexFormat.of()
                                                .formatHex(
                                                        reader.getArray(),
                                                        reader.getPosition(),
                                                        reader.getPosition() + reader.getRemaining())
                                        : argument);
                    }
                    commands.add(command);
                    return null;
                });
        EntryTranslator.translateEntry(new ByteReader(HexFormat.of().parseHex(hex)), sink);
        return commands;
    }
}
