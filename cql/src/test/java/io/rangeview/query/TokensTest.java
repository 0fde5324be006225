package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.internal.core.metadata.token.Murmur3Token;
import com.datastax.oss.driver.internal.core.metadata.token.Murmur3TokenFactory;
import com.datastax.oss.driver.internal.core.util.RoutingKey;
import io.rangeview.schema.Tokens;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TokensTest {
    @Test
    void computesTheDriversTokenForSimpleAndCompoundKeys() {
        Random random = new Random(1);
        for (int iteration = 0; iteration < 5000; iteration++) {
            List<byte[]> key = new ArrayList<>();
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                key.add(new byte[random.nextInt(random.nextBoolean() ? 40 : 400)]);
                random.nextBytes(key.getLast());
            }
            ByteBuffer routingKey =
                    RoutingKey.compose(key.stream().map(ByteBuffer::wrap).toArray(ByteBuffer[]::new));
            long expectedToken = ((Murmur3Token) new Murmur3TokenFactory().hash(routingKey)).getValue();

            assertThat(Tokens.computeToken(Tokens.serializePartitionKey(key))).isEqualTo(expectedToken);
        }
    }
}
