package dev.tercet.backup;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.utils.Md5Utils;

/** Backups in S3 or a compatible store. The endpoint, the region and the credentials come from AWS's usual settings. */
final class S3Location implements Location {
    private static final Pattern URL = Pattern.compile("s3://([^/]+)/*(.*?)/*");

    private final S3Client client;
    private final String bucket;
    private final String prefix;

    /** A bucket with Object Lock takes nothing without a checksum. Every store knows this one, but some refuse two. */
    private final boolean sendsMd5;

    S3Location(String url, S3ClientBuilder builder) {
        Matcher parts = URL.matcher(url);
        if (!parts.matches()) {
            throw new TercetException(ErrorCode.BAD_REQUEST, url + " is not like s3://BUCKET/PREFIX");
        }
        bucket = parts.group(1);
        prefix = parts.group(2).isEmpty() ? "" : parts.group(2) + "/";
        S3Settings settings = new S3Settings(System.getenv());
        client = call("", () -> settings.client(builder));
        sendsMd5 = !settings.sendsChecksums();
    }

    static Location of(String url) {
        return new S3Location(url, S3Client.builder());
    }

    @Override
    public void write(String name, byte[] bytes) {
        String md5 = sendsMd5 ? Md5Utils.md5AsBase64(bytes) : null;
        call(
                name,
                () -> client.putObject(
                        put -> put.bucket(bucket).key(prefix + name).contentMD5(md5), RequestBody.fromBytes(bytes)));
    }

    @Override
    public Optional<byte[]> read(String name) {
        return call(name, () -> {
            try {
                return Optional.of(
                        client.getObjectAsBytes(get -> get.bucket(bucket).key(prefix + name))
                                .asByteArrayUnsafe());
            } catch (NoSuchKeyException absent) {
                return Optional.empty();
            }
        });
    }

    @Override
    public List<String> folders() {
        return call(
                "",
                () -> client
                        .listObjectsV2Paginator(
                                list -> list.bucket(bucket).prefix(prefix).delimiter("/"))
                        .commonPrefixes()
                        .stream()
                        .map(folder ->
                                folder.prefix().substring(prefix.length()).replace("/", ""))
                        .toList());
    }

    @Override
    public List<String> files(String folder) {
        String start = prefix + folder + "/";
        return call(
                folder,
                () -> client.listObjectsV2Paginator(list -> list.bucket(bucket).prefix(start)).contents().stream()
                        .map(file -> file.key().substring(start.length()))
                        .filter(name -> !name.isEmpty())
                        .toList());
    }

    /** One request for each, since stores differ in the checksums that they want with a request for many. */
    @Override
    public void delete(String folder, List<String> files) {
        files.parallelStream()
                .map(file -> folder + "/" + file)
                .forEach(name -> call(
                        name,
                        () -> client.deleteObject(
                                delete -> delete.bucket(bucket).key(prefix + name))));
    }

    @Override
    public String describe(String name) {
        return "s3://" + bucket + "/" + prefix + name;
    }

    @Override
    public void close() {
        client.close();
    }

    private <T> T call(String name, Supplier<T> request) {
        try {
            return request.get();
        } catch (SdkException e) {
            throw new UncheckedIOException(new IOException(describe(name) + ": " + e.getMessage(), e));
        }
    }
}
