package io.rangeview.kafka;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.CqlSessionBuilder;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.ssl.ProgrammaticSslEngineFactory;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.connect.errors.ConnectException;

/** The settings of the connector and of each of its tasks. */
final class SourceConfiguration extends AbstractConfig {
    static final String TABLES = "rangeview.tables";
    private static final String CONTACT_POINTS = "rangeview.contact.points";
    private static final String COLUMNS = "rangeview.columns";
    private static final String START = "rangeview.start";
    private static final String USER_NAME = "rangeview.username";
    private static final String PASSWORD = "rangeview.password";
    private static final String TRUSTED_CERTIFICATE = "rangeview.trusted.certificate";
    private static final String TOMBSTONES = "tombstones.on.delete";
    private static final String TOPIC_PREFIX = "topic.prefix";
    private static final int DEFAULT_PORT = 9042;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

    SourceConfiguration(Map<String, String> properties) {
        super(createDefinition(), properties, false);
    }

    static ConfigDef createDefinition() {
        return new ConfigDef()
                .define(
                        CONTACT_POINTS,
                        ConfigDef.Type.LIST,
                        ConfigDef.NO_DEFAULT_VALUE,
                        createListValidator("([\\w.-]+|\\[[0-9a-fA-F:.]+])(:[0-9]{1,5})?", "HOST or HOST:PORT"),
                        Importance.HIGH,
                        "Nodes of one site, each as HOST or HOST:PORT.")
                .define(
                        TABLES,
                        ConfigDef.Type.LIST,
                        ConfigDef.NO_DEFAULT_VALUE,
                        createListValidator("\\w+\\.\\w+", "KEYSPACE.TABLE"),
                        Importance.HIGH,
                        "Tables with cdc = true, each as KEYSPACE.TABLE, case-sensitive and without quotes.")
                .define(
                        COLUMNS,
                        ConfigDef.Type.LIST,
                        "",
                        Importance.LOW,
                        "The columns to read of each table besides its key; by default all.")
                .define(
                        START,
                        ConfigDef.Type.STRING,
                        "earliest",
                        ConfigDef.ValidString.in("earliest", "latest"),
                        Importance.MEDIUM,
                        "Where a table without a stored offset starts.")
                .define(
                        TOPIC_PREFIX,
                        ConfigDef.Type.STRING,
                        "rangeview.",
                        Importance.MEDIUM,
                        "A table's topic is this and KEYSPACE.TABLE.")
                .define(
                        TOMBSTONES,
                        ConfigDef.Type.BOOLEAN,
                        true,
                        Importance.MEDIUM,
                        "Whether a record without a value follows each delete and expiry, so that compaction removes the key.")
                .define(
                        USER_NAME,
                        ConfigDef.Type.STRING,
                        "",
                        Importance.HIGH,
                        "A role with SELECT permission on the tables.")
                .define(PASSWORD, ConfigDef.Type.PASSWORD, "", Importance.HIGH, "The role's password.")
                .define(
                        TRUSTED_CERTIFICATE,
                        ConfigDef.Type.STRING,
                        "",
                        Importance.HIGH,
                        "The path of the cluster's CA certificate on each worker. It turns TLS on.");
    }

    List<String> listTableNames() {
        return getList(TABLES).stream().distinct().toList();
    }

    List<String> getColumnNames() {
        return getList(COLUMNS);
    }

    boolean startsAtEarliest() {
        return getString(START).equals("earliest");
    }

    boolean sendsTombstones() {
        return getBoolean(TOMBSTONES);
    }

    boolean hasTransformations() {
        return !Objects.toString(originals().get("transforms"), "").isBlank();
    }

    String getTopic(String tableName) {
        return getString(TOPIC_PREFIX) + tableName;
    }

    /** Returns the topic of the records that commit start positions. No table has that name. */
    String getStartTopic() {
        return getString(TOPIC_PREFIX) + "start-positions";
    }

    CqlSession openSession() {
        return createSessionBuilder().build();
    }

    /** Uses {@code nodeAddress} besides the configured contact points. */
    CqlSession openSession(InetSocketAddress nodeAddress) {
        return createSessionBuilder().addContactPoint(nodeAddress).build();
    }

    private CqlSessionBuilder createSessionBuilder() {
        ClassLoader pluginLoader = SourceConfiguration.class.getClassLoader();
        CqlSessionBuilder builder = CqlSession.builder()
                .withClassLoader(pluginLoader)
                .withApplicationName("rangeview-kafka")
                .withConfigLoader(DriverConfigLoader.programmaticBuilder(pluginLoader)
                        .withStringList(
                                DefaultDriverOption.CONTACT_POINTS,
                                getList(CONTACT_POINTS).stream()
                                        .map(host -> host.matches(".*:[0-9]+") ? host : host + ":" + DEFAULT_PORT)
                                        .toList())
                        .withString(DefaultDriverOption.LOAD_BALANCING_POLICY_CLASS, "DcInferringLoadBalancingPolicy")
                        .withInt(DefaultDriverOption.LOAD_BALANCING_DC_FAILOVER_MAX_NODES_PER_REMOTE_DC, 2)
                        .withBoolean(
                                DefaultDriverOption.LOAD_BALANCING_DC_FAILOVER_ALLOW_FOR_LOCAL_CONSISTENCY_LEVELS, true)
                        .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, REQUEST_TIMEOUT)
                        .withDuration(DefaultDriverOption.RECONNECTION_MAX_DELAY, Duration.ofSeconds(2))
                        .withBoolean(DefaultDriverOption.METADATA_SCHEMA_ENABLED, false)
                        .withInt(DefaultDriverOption.NETTY_IO_SHUTDOWN_QUIET_PERIOD, 0)
                        .withInt(DefaultDriverOption.NETTY_ADMIN_SHUTDOWN_QUIET_PERIOD, 0)
                        .build());
        String certificatePath = getString(TRUSTED_CERTIFICATE);
        if (!certificatePath.isEmpty()) {
            builder = builder.withSslEngineFactory(new ProgrammaticSslEngineFactory(
                    createSslContext(Path.of(certificatePath)),
                    /* cipherSuites= */ null,
                    /* requireHostnameValidation= */ true,
                    /* allowDnsReverseLookupSan= */ false));
        }
        if (!getString(USER_NAME).isEmpty()) {
            if (certificatePath.isEmpty()) {
                throw new ConfigException(USER_NAME + " requires " + TRUSTED_CERTIFICATE
                        + ", so that the password is sent only over TLS");
            }
            builder = builder.withAuthCredentials(
                    getString(USER_NAME), getPassword(PASSWORD).value());
        }
        return builder;
    }

    private static SSLContext createSslContext(Path certificateFile) {
        try (InputStream input = Files.newInputStream(certificateFile)) {
            KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
            trustStore.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                trustStore.setCertificateEntry("authority-" + trustStore.size(), certificate);
            }
            TrustManagerFactory trustManagers =
                    TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trustManagers.init(trustStore);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trustManagers.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException failure) {
            throw new ConnectException("cannot read " + TRUSTED_CERTIFICATE + " " + certificateFile, failure);
        }
    }

    private static ConfigDef.Validator createListValidator(String elementPattern, String elementForm) {
        return (name, value) -> {
            if (!(value instanceof List<?> elements)
                    || elements.isEmpty()
                    || !elements.stream().allMatch(element -> element.toString().matches(elementPattern))) {
                throw new ConfigException(name, value, "it must list one or more of " + elementForm);
            }
        };
    }
}
