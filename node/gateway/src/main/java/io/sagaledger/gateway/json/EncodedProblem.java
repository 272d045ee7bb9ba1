package io.sagaledger.gateway.json;

import io.sagaledger.model.Response;
import java.util.Arrays;

/** A problem with its JSON body, which each write only copies. */
public final class EncodedProblem implements Result {
    private final int status;
    private final byte[] body;

    private EncodedProblem(int status, byte[] body) {
        this.status = status;
        this.body = body;
    }

    public static EncodedProblem encodeProblem(Response.Problem problem) {
        byte[] line =
                new JsonOutput().encodeLine(output -> ApiException.of(problem).writeBody(output, false));
        byte[] body = Arrays.copyOf(line, line.length - 1);
        return new EncodedProblem(problem.code().getHttpStatus(), body);
    }

    @Override
    public int getStatus() {
        return status;
    }

    @Override
    public void writeBody(JsonOutput output, boolean includeSteps) {
        output.writeTemplate(body);
    }
}
