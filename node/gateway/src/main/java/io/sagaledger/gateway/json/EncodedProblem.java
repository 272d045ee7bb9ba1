package io.sagaledger.gateway.json;

import com.fasterxml.jackson.core.io.SerializedString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sagaledger.model.Response;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** A problem with its JSON {@code body}, which each write only copies. */
public record EncodedProblem(int status, SerializedString body) implements Result {
    public static EncodedProblem encodeProblem(Response.Problem problem) {
        ByteBuf line = Unpooled.buffer();
        new JsonOutput().appendLine(line, output -> ApiException.of(problem).writeBody(output, false));
        String body = line.toString(StandardCharsets.UTF_8).stripTrailing();
        line.release();
        return new EncodedProblem(problem.code().getHttpStatus(), new SerializedString(body));
    }

    @Override
    public int getStatus() {
        return status;
    }

    @Override
    public void writeBody(JsonOutput output, boolean includeSteps) throws IOException {
        output.getGenerator().writeRawValue(body);
    }
}
