package io.sagaledger.bench.client;

/** Encodes a request as a JSON object of {@code /v1/batch}, where every part of the request is a field. */
final class BatchLineEncoder implements RequestEncoder {
    private final JsonBuffer output;

    BatchLineEncoder(JsonBuffer output) {
        this.output = output;
    }

    void encodeRequest(ApiRequest request) {
        output.startObject();
        request.writeTo(this);
        output.endObject();
    }

    @Override
    public void startGet(String batchOperation, String collectionPath) {
        output.addConstantField("op", batchOperation);
    }

    @Override
    public JsonBuffer startPost(String batchOperation, String collectionPath) {
        return output.addConstantField("op", batchOperation);
    }

    @Override
    public void setResource(long accountId, String pathSuffix) {
        output.addField("id", accountId);
    }

    @Override
    public void setResource(String transferId, String pathSuffix) {
        output.addField("id", transferId);
    }

    @Override
    public void setIdempotencyKey(String key) {
        output.addField("key", key);
    }

    @Override
    public void addParameter(String name, long value) {
        output.addField(name, value);
    }

    @Override
    public void addParameter(String name, String value) {
        output.addField(name, value);
    }
}
