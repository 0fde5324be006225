package io.rangeview.query.ddl;

import io.rangeview.query.parse.Property;
import io.rangeview.query.parse.SchemaStatement;
import io.rangeview.schema.EncryptionOptions;
import java.util.List;

/** Checks the table options of a statement that have no effect. Only the statement's text counts, so stored options stop no change. */
final class IneffectiveOptions {
    private IneffectiveOptions() {}

    /** Throws if {@code statement} asks for encryption, also if it changes nothing. */
    static void checkEncryption(SchemaStatement statement) {
        for (Property property : listProperties(statement)) {
            if (property.value() == null
                    && EncryptionOptions.requestsEncryption(OptionText.formatMap(property.entries()))) {
                throw PropertyValues.createError("option " + property.name()
                        + " asks for encryption, but the nodes store all values unencrypted;"
                        + " omit it, and encrypt the data volumes and backup locations");
            }
        }
    }

    static List<String> listWarnings(SchemaStatement statement) {
        List<String> names = listProperties(statement).stream()
                .map(Property::name)
                .filter(IneffectiveOptions::isIneffective)
                .toList();
        return names.isEmpty() ? List.of() : List.of("these options have no effect: " + String.join(", ", names));
    }

    private static boolean isIneffective(String name) {
        RecordedOption option = RecordedOption.findByName(name);
        return option == null
                ? TableOptions.DISCARDED_OPTIONS.contains(name)
                : option != RecordedOption.CDC && option != RecordedOption.COMMENT;
    }

    private static List<Property> listProperties(SchemaStatement statement) {
        return switch (statement) {
            case SchemaStatement.CreateTable create -> create.options().properties();
            case SchemaStatement.CreateView create -> create.options().properties();
            case SchemaStatement.AlterView alter -> alter.properties();
            case SchemaStatement.AlterTable alter
            when alter.alteration() instanceof SchemaStatement.Alteration.SetOptions options -> options.properties();
            default -> List.of();
        };
    }
}
