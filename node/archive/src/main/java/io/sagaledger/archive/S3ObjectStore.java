package io.sagaledger.archive;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/** Stores objects in a bucket of an S3-compatible server. */
final class S3ObjectStore implements ObjectStore {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

    /** An upload needs its own timeout, because a blocked socket write has none. */
    private static final int MIN_UPLOAD_BYTES_PER_SECOND = 1 << 20;

    private static final int MAX_CONNECTION_COUNT = 256;
    private static final int MAX_KEYS_PER_REQUEST = 1000;
    private static final int RANGE_NOT_SATISFIABLE = 416;

    private final S3Settings settings;

    /** Created by the first request, because loading the SDK takes about a second. */
    private @Nullable S3Client client;

    S3ObjectStore(S3Settings settings) {
        this.settings = settings;
    }

    private synchronized S3Client getClient() {
        if (client == null) {
            client = S3Client.builder()
                    .endpointOverride(settings.endpoint())
                    .region(Region.of(settings.region()))
                    .credentialsProvider(settings.credentials())
                    // The mode AUTO, which the environment could select, contacts instance metadata.
                    .defaultsMode(DefaultsMode.STANDARD)
                    .forcePathStyle(true)
                    // Many compatible servers lack trailing checksums, so uploads send Content-MD5.
                    .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                    .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                    .overrideConfiguration(overrides -> overrides
                            .defaultProfileFile(ProfileFile.aggregator().build())
                            .apiCallTimeout(REQUEST_TIMEOUT))
                    .httpClientBuilder(createHttpClientBuilder())
                    .build();
        }
        return client;
    }

    private Apache5HttpClient.Builder createHttpClientBuilder() {
        Apache5HttpClient.Builder builder = Apache5HttpClient.builder()
                .maxConnections(MAX_CONNECTION_COUNT)
                .connectionTimeout(CONNECT_TIMEOUT)
                .socketTimeout(SOCKET_TIMEOUT);
        String caBundle = settings.caBundle();
        return caBundle == null
                ? builder
                : builder.tlsTrustManagersProvider(() -> readTrustManagers(Path.of(caBundle)));
    }

    private static TrustManager[] readTrustManagers(Path file) {
        try (InputStream input = Files.newInputStream(file)) {
            KeyStore certificates = KeyStore.getInstance(KeyStore.getDefaultType());
            certificates.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                certificates.setCertificateEntry("ca-" + certificates.size(), certificate);
            }
            var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(certificates);
            return factory.getTrustManagers();
        } catch (IOException | GeneralSecurityException error) {
            throw SdkClientException.create("AWS_CA_BUNDLE=%s cannot be read: %s".formatted(file, error), error);
        }
    }

    @Override
    public void putObject(String key, long size, Content content) throws IOException {
        String fullKey = resolveKey(key);
        Duration timeout = REQUEST_TIMEOUT.plusSeconds(size / MIN_UPLOAD_BYTES_PER_SECOND);
        String checksum = computeContentMd5(content);
        // The SDK enforces the timeout by interrupting this thread.
        RequestBody body = RequestBody.fromContentProvider(
                () -> new UninterruptibleInputStream(Uncheck.get(content::openStream)),
                size,
                "application/octet-stream");
        var _ = sendRequest(
                key,
                s3 -> s3.putObject(
                        request -> request.bucket(settings.bucket())
                                .key(fullKey)
                                .contentMD5(checksum)
                                .overrideConfiguration(overrides -> overrides.apiCallTimeout(timeout)),
                        body));
    }

    /** A bucket with Object Lock refuses an upload without a checksum, and this is the only kind that all compatible servers accept. */
    private static String computeContentMd5(Content content) throws IOException {
        try (InputStream input = new UninterruptibleInputStream(content.openStream())) {
            return Md5Utils.md5AsBase64(input);
        }
    }

    @Override
    public InputStream openRange(String key, long offset, long length) throws IOException {
        String fullKey = resolveKey(key);
        String range = "bytes=" + offset + "-" + (length >= Long.MAX_VALUE - offset ? "" : offset + length - 1);
        return sendQuery(key, s3 -> {
            try {
                return s3.getObject(request ->
                        request.bucket(settings.bucket()).key(fullKey).range(range));
            } catch (S3Exception error) {
                if (error.statusCode() == RANGE_NOT_SATISFIABLE) {
                    return InputStream.nullInputStream();
                }
                throw error;
            }
        });
    }

    @Override
    public List<ObjectSummary> listObjects(String prefix, String afterKey, int limit) throws IOException {
        return sendQuery(
                prefix,
                s3 -> s3
                        .listObjectsV2Paginator(request -> request.bucket(settings.bucket())
                                .prefix(settings.prefix() + prefix)
                                .startAfter(
                                        afterKey.compareTo(prefix) < 0 || afterKey.isEmpty()
                                                ? null
                                                : settings.prefix() + afterKey)
                                .maxKeys(Math.min(limit, MAX_KEYS_PER_REQUEST)))
                        .contents()
                        .stream()
                        .map(object -> new ObjectSummary(
                                object.key().substring(settings.prefix().length()), object.size()))
                        .filter(object -> ObjectKeys.isKey(object.key()))
                        .limit(limit)
                        .toList());
    }

    @Override
    public void deleteObject(String key) throws IOException {
        String fullKey = resolveKey(key);
        var _ = sendQuery(
                key,
                s3 -> s3.deleteObject(
                        request -> request.bucket(settings.bucket()).key(fullKey)));
    }

    /** Sends a request without a body. It runs no code of the caller, so every exception is a failure of the store or its client. */
    private <T> T sendQuery(String key, Function<S3Client, T> request) throws IOException {
        try {
            return sendRequest(key, request);
        } catch (RuntimeException error) {
            throw new IOException("%s at endpoint=%s: %s".formatted(formatUrl(key), settings.endpoint(), error), error);
        }
    }

    private <T> T sendRequest(String key, Function<S3Client, T> request) throws IOException {
        try {
            return request.apply(getClient());
        } catch (NoSuchKeyException _) {
            throw new ObjectNotFoundException(formatUrl(key));
        } catch (SdkException | UncheckedIOException | IllegalStateException error) {
            throw new IOException(
                    "%s at endpoint=%s: %s".formatted(formatUrl(key), settings.endpoint(), error.getMessage()), error);
        }
    }

    private String resolveKey(String key) {
        return settings.prefix() + ObjectKeys.checkKey(key);
    }

    @Override
    public String formatUrl(String key) {
        return "s3://" + settings.bucket() + "/" + settings.prefix() + key;
    }

    @Override
    public synchronized void close() {
        if (client != null) {
            client.close();
        }
    }
}
