package io.rangeview.server.backup;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/** Backups in an S3-compatible store, with one object for each file. */
public final class S3Store implements FileStore {
    static final String SCHEME = "s3://";

    private final S3Client client;

    /** @param keyPrefix empty, or ending with a slash */
    private record Root(String bucket, String keyPrefix) {
        static Root parseLocation(String location) {
            String[] parts = location.substring(SCHEME.length()).split("/", 2);
            return new Root(parts[0], parts.length == 1 ? "" : parts[1] + "/");
        }
    }

    public S3Store(Map<String, String> environment) {
        this.client = S3Clients.createClient(environment);
    }

    @Override
    public byte[] readFile(String location, String name) throws IOException {
        Root root = Root.parseLocation(location);
        return callClient(() -> client.getObjectAsBytes(
                        request -> request.bucket(root.bucket()).key(root.keyPrefix() + name))
                .asByteArrayUnsafe());
    }

    @Override
    public void writeFile(String location, String name, byte[] content) throws IOException {
        Root root = Root.parseLocation(location);
        RequestBody body = RequestBody.fromContentProvider(
                ContentStreamProvider.fromByteArrayUnsafe(content), content.length, "application/octet-stream");
        // A bucket with Object Lock requires a checksum, and every compatible store knows this one.
        String checksum = Md5Utils.md5AsBase64(content);
        callClient(() -> client.putObject(
                request -> request.bucket(root.bucket())
                        .key(root.keyPrefix() + name)
                        .contentMD5(checksum),
                body));
    }

    @Override
    public Map<String, Long> listFiles(String location, String directory) throws IOException {
        return listFiles(location, directory, "", Integer.MAX_VALUE);
    }

    @Override
    public Map<String, Long> findFile(String location, String directory, String prefix) throws IOException {
        return listFiles(location, directory, prefix, 1);
    }

    private Map<String, Long> listFiles(String location, String directory, String prefix, int maxFileCount)
            throws IOException {
        Root root = Root.parseLocation(location);
        return callClient(() -> {
            var pages = client.listObjectsV2Paginator(request -> request.bucket(root.bucket())
                    .prefix(root.keyPrefix() + directory + "/" + prefix)
                    .delimiter("/"));
            Map<String, Long> sizesByName = new HashMap<>();
            for (S3Object object : pages.contents()) {
                if (!object.key().startsWith(root.keyPrefix())) {
                    throw SdkClientException.create(
                            "the store normalizes object keys; remove repeated slashes and dot segments from the location");
                }
                sizesByName.put(object.key().substring(root.keyPrefix().length()), object.size());
                if (sizesByName.size() == maxFileCount) {
                    break;
                }
            }
            return sizesByName;
        });
    }

    @Override
    public void deleteFile(String location, String name) throws IOException {
        Root root = Root.parseLocation(location);
        callClient(() ->
                client.deleteObject(request -> request.bucket(root.bucket()).key(root.keyPrefix() + name)));
    }

    private static <T> T callClient(Supplier<T> call) throws IOException {
        try {
            return call.get();
        } catch (NoSuchKeyException _) {
            throw new NoSuchFileException("the object does not exist");
        } catch (S3Exception exception) {
            // The store's message is left out, because it can quote the credentials.
            throw new IOException("the store answered " + exception.statusCode() + " "
                    + exception.awsErrorDetails().errorCode());
        } catch (SdkException exception) {
            throw new IOException(exception.getMessage(), exception);
        }
    }
}
