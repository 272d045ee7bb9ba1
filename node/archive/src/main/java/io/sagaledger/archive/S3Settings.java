package io.sagaledger.archive;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;

/**
 * Where a bucket is and how to sign requests to it. The SDK's default providers are not used, because they contact instance metadata.
 *
 * @param prefix empty, or ends with a slash
 * @param caBundle a PEM file of the trusted certificates, or null for those of the JDK
 */
record S3Settings(
        String bucket,
        String prefix,
        URI endpoint,
        String region,
        AwsCredentialsProvider credentials,
        @Nullable String caBundle) {
    static S3Settings parse(URI url, Map<String, String> environment) {
        if (url.getAuthority() == null || url.getUserInfo() != null) {
            throw new IllegalArgumentException("it must name a bucket and no credentials");
        }
        String endpoint = findValue(
                        url, "endpoint", environment.get("AWS_ENDPOINT_URL_S3"), environment.get("AWS_ENDPOINT_URL"))
                .orElseThrow(() -> new IllegalArgumentException("add ?endpoint=https://HOST or set AWS_ENDPOINT_URL"));
        String region = findValue(url, "region", environment.get("AWS_REGION"), environment.get("AWS_DEFAULT_REGION"))
                .orElse("us-east-1");
        String path = url.getPath().replaceAll("^/|/$", "");
        return new S3Settings(
                url.getAuthority(),
                path.isEmpty() ? "" : path + "/",
                URI.create(endpoint),
                region,
                () -> readCredentials(environment),
                environment.get("AWS_CA_BUNDLE"));
    }

    private static Optional<String> findValue(
            URI url, String parameter, @Nullable String variable, @Nullable String fallbackVariable) {
        return Arrays.stream(Objects.requireNonNullElse(url.getQuery(), "").split("&"))
                .filter(pair -> pair.startsWith(parameter + "="))
                .map(pair -> pair.substring(parameter.length() + 1))
                .findFirst()
                .or(() -> Optional.ofNullable(variable))
                .or(() -> Optional.ofNullable(fallbackVariable));
    }

    /** Runs for each request, so a replaced file takes effect without a restart. */
    private static AwsCredentials readCredentials(Map<String, String> environment) {
        if (environment.containsKey("AWS_ACCESS_KEY_ID")) {
            return createCredentials(name -> environment.get(name.toUpperCase(Locale.ROOT)), "the environment");
        }
        Path file = Path.of(environment.getOrDefault(
                "AWS_SHARED_CREDENTIALS_FILE", environment.getOrDefault("HOME", "") + "/.aws/credentials"));
        String profile = environment.getOrDefault("AWS_PROFILE", "default");
        try (InputStream content = Files.newInputStream(file)) {
            Map<String, String> properties = ProfileFile.builder()
                    .content(content)
                    .type(ProfileFile.Type.CREDENTIALS)
                    .build()
                    .profile(profile)
                    .map(Profile::properties)
                    .orElse(Map.of());
            return createCredentials(properties::get, "profile=%s of file=%s".formatted(profile, file));
        } catch (IOException | IllegalArgumentException error) {
            throw SdkClientException.create(
                    "AWS_ACCESS_KEY_ID is not set, and the credentials file=%s cannot be read".formatted(file), error);
        }
    }

    private static AwsCredentials createCredentials(Function<String, @Nullable String> properties, String sourceName) {
        String keyId = properties.apply("aws_access_key_id");
        String secret = properties.apply("aws_secret_access_key");
        String token = properties.apply("aws_session_token");
        if (keyId == null || keyId.isBlank() || secret == null || secret.isBlank()) {
            throw SdkClientException.create(sourceName + " lacks aws_access_key_id or aws_secret_access_key");
        }
        return token == null || token.isBlank()
                ? AwsBasicCredentials.create(keyId, secret)
                : AwsSessionCredentials.create(keyId, secret, token);
    }
}
