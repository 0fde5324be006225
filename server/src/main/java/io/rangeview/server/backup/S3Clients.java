package io.rangeview.server.backup;

import io.rangeview.backup.format.BackupException;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Configures the S3 client from environment variables alone. It reads no profile and asks no instance metadata service, so a
 * node contacts only the endpoint that its operator has named.
 */
final class S3Clients {
    private static final Pattern ENDPOINT =
            Pattern.compile("https?://([\\w.-]+|\\[[\\p{XDigit}:]+])(:\\d{1,5})?(/[\\w./-]*)?");
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);

    private S3Clients() {}

    /** @throws BackupException if a variable is missing or malformed */
    static S3Client createClient(Map<String, String> environment) {
        String endpoint = getVariable(environment, "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL");
        if (!ENDPOINT.matcher(endpoint).matches()) {
            throw BackupException.createInvalid(
                    "AWS_ENDPOINT_URL must be an http:// or https:// URL without credentials or a query");
        }
        return S3Client.builder()
                .endpointOverride(URI.create(endpoint))
                .region(Region.of(getVariable(environment, "AWS_REGION", "AWS_DEFAULT_REGION")))
                .credentialsProvider(StaticCredentialsProvider.create(readCredentials(environment)))
                .defaultsMode(DefaultsMode.STANDARD)
                .overrideConfiguration(configuration -> configuration
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .addExecutionInterceptor(new S3ClockSkewInterceptor())
                        .apiCallTimeout(CALL_TIMEOUT))
                .httpClientBuilder(UrlConnectionHttpClient.builder())
                // Many compatible stores lack bucket host names, chunked uploads and the newer checksums.
                .serviceConfiguration(
                        service -> service.pathStyleAccessEnabled(true).chunkedEncodingEnabled(false))
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .build();
    }

    private static AwsCredentials readCredentials(Map<String, String> environment) {
        String keyId = getVariable(environment, "AWS_ACCESS_KEY_ID");
        String secretKey = getVariable(environment, "AWS_SECRET_ACCESS_KEY");
        String sessionToken = readValue(environment, "AWS_SESSION_TOKEN");
        return sessionToken.isEmpty()
                ? AwsBasicCredentials.create(keyId, secretKey)
                : AwsSessionCredentials.create(keyId, secretKey, sessionToken);
    }

    /** Returns an empty string if {@code name} is not set. The JDK would quote an illegal header value in its exception. */
    private static String readValue(Map<String, String> environment, String name) {
        String value = environment.getOrDefault(name, "").strip();
        if (value.chars().anyMatch(Character::isISOControl)) {
            throw BackupException.createInvalid(name + " must not contain a line break or another control character");
        }
        return value;
    }

    /** Returns the value of the first of {@code names} that is set. */
    private static String getVariable(Map<String, String> environment, String... names) {
        return Stream.of(names)
                .map(name -> readValue(environment, name))
                .filter(value -> !value.isEmpty())
                .findFirst()
                .orElseThrow(() -> BackupException.createInvalid(
                        "an s3:// location needs " + String.join(" or ", names) + " in the environment of every node"));
    }
}
