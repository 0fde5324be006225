package io.rangeview.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import java.io.IOException;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Replaces each {@link RowData} component with a placeholder of the same JSON type. A list keeps its length. */
final class RowDataRedactor extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    @Override
    public @Nullable Object findSerializer(Annotated member) {
        return member.hasAnnotation(RowData.class) ? new PlaceholderSerializer() : super.findSerializer(member);
    }

    private static final class PlaceholderSerializer extends JsonSerializer<Object> {
        @Override
        public void serialize(Object value, JsonGenerator generator, SerializerProvider provider) throws IOException {
            switch (value) {
                case Number _ -> generator.writeNumber(0);
                case Collection<?> elements -> {
                    generator.writeStartArray();
                    for (Object element : elements) {
                        serialize(element, generator, provider);
                    }
                    generator.writeEndArray();
                }
                default -> generator.writeString("(hidden)");
            }
        }
    }
}
