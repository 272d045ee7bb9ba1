package io.sagaledger.gateway.json;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sagaledger.model.Response;

/** A problem with its JSON body, which each write only copies. */
public final class EncodedProblem implements Result {
    private final int status;
    private final byte[] body;

    private EncodedProblem(int status, byte[] body) {
        this.status = status;
        this.body = body;
    }

    public static EncodedProblem encodeProblem(Response.Problem problem) {
        ByteBuf line = Unpooled.buffer();
        new JsonOutput().appendLine(line, output -> ApiException.of(problem).writeBody(output, false));
        byte[] body = ByteBufUtil.getBytes(line, 0, line.readableBytes() - 1);
        line.release();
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
