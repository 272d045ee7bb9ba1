package io.sagaledger.cli.export;

import io.airlift.compress.Compressor;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;

/**
 * Compresses Parquet pages. Parquet's own codec factory would need Hadoop at run time, and its native library a temporary
 * directory that permits execution.
 */
final class ZstdCompressor implements BytesInputCompressor {
    private final Compressor compressor = new io.airlift.compress.zstd.ZstdCompressor();

    @Override
    public BytesInput compress(BytesInput page) throws IOException {
        var bytes = new ByteArrayOutputStream(Math.toIntExact(page.size()));
        page.writeAllTo(bytes);
        byte[] output = new byte[compressor.maxCompressedLength(bytes.size())];
        int length = compressor.compress(bytes.toByteArray(), 0, bytes.size(), output, 0, output.length);
        return BytesInput.from(output, 0, length);
    }

    @Override
    public CompressionCodecName getCodecName() {
        return CompressionCodecName.ZSTD;
    }

    @Override
    public void release() {}
}
