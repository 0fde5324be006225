package io.rangeview.server.config;

import io.rangeview.storage.Directories;
import io.rangeview.storage.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.constructor.SafeConstructor;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.representer.Representer;
import org.yaml.snakeyaml.resolver.Resolver;

/** The YAML file that holds a {@link NodeConfiguration}: one flat mapping. Relative paths start at its directory. */
public final class ConfigurationFile {
    /** Leaves each scalar as the text in the file. YAML's implicit types would turn the site "no" into false, and the rack "1.10" into 1.1. */
    private static final class TextResolver extends Resolver {
        @Override
        protected void addImplicitResolvers() {
            addImplicitResolver(Tag.NULL, NULL, "~nN\0");
            addImplicitResolver(Tag.NULL, EMPTY, null);
        }
    }

    private ConfigurationFile() {}

    /** Reads and validates {@code file}, or throws {@link ConfigurationException}. */
    public static NodeConfiguration readConfiguration(Path file) {
        return parseSettings(file, readSettings(file));
    }

    /** Returns the keys and values of {@code file} in file order, without validating them. */
    public static Map<String, Object> readSettings(Path file) {
        return switch (parseYaml(file)) {
            case null -> new LinkedHashMap<>();
            case Map<?, ?> mapping -> {
                Map<String, Object> settings = new LinkedHashMap<>();
                mapping.forEach((key, value) -> settings.put(String.valueOf(key), value));
                yield settings;
            }
            default -> throw new ConfigurationException(file + ": expected lines of the form 'key: value'");
        };
    }

    /** Validates {@code settings}, whose values are strings, numbers, booleans or string lists, and writes them. */
    public static NodeConfiguration writeSettings(Path file, Map<String, ?> settings) {
        NodeConfiguration configuration = parseSettings(file, settings);
        DumperOptions options = new DumperOptions();
        options.setDefaultFlowStyle(DumperOptions.FlowStyle.BLOCK);
        try {
            Directories.createDurably(getDirectory(file));
            String content = new Yaml(options).dump(new LinkedHashMap<>(settings));
            DurableFiles.writeFile(file, content.getBytes(StandardCharsets.UTF_8));
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write " + file + ": " + exception, exception);
        }
        return configuration;
    }

    private static NodeConfiguration parseSettings(Path file, Map<String, ?> settings) {
        try {
            return NodeConfiguration.parseSettings(settings, getDirectory(file));
        } catch (ConfigurationException exception) {
            throw new ConfigurationException(file + ": " + exception.getMessage(), exception);
        }
    }

    private static @Nullable Object parseYaml(Path file) {
        LoaderOptions options = new LoaderOptions();
        options.setAllowDuplicateKeys(false);
        try {
            DumperOptions dumperOptions = new DumperOptions();
            return new Yaml(
                            new SafeConstructor(options),
                            new Representer(dumperOptions),
                            dumperOptions,
                            options,
                            new TextResolver())
                    .load(Files.readString(file));
        } catch (NoSuchFileException exception) {
            throw new ConfigurationException("configuration file " + file + " does not exist", exception);
        } catch (MarkedYAMLException exception) {
            int lineNumber = exception.getProblemMark().getLine() + 1;
            throw new ConfigurationException(file + " line " + lineNumber + ": " + exception.getProblem(), exception);
        } catch (IOException | YAMLException exception) {
            throw new ConfigurationException("cannot read " + file + ": " + exception, exception);
        }
    }

    private static Path getDirectory(Path file) {
        return file.toAbsolutePath().resolveSibling("").normalize();
    }
}
