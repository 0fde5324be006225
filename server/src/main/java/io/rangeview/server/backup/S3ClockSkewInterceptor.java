package io.rangeview.server.backup;

import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.Optional;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.retry.ClockSkew;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.SdkHttpResponse;

/**
 * Makes the client notice every refusal for clock skew. The client measures its offset from the store's clock only after status
 * 401 or 403, but some stores refuse an old signature with 400. A client whose clock was ahead would then keep its offset after
 * the clock is corrected, and sign every request in the past.
 */
final class S3ClockSkewInterceptor implements ExecutionInterceptor {
    private static final DateTimeFormatter SIGNING_TIME_FORMAT = DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmssX");

    @Override
    public SdkHttpResponse modifyHttpResponse(Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
        SdkHttpResponse response = context.httpResponse();
        return response.statusCode() == HttpStatusCode.BAD_REQUEST && isClockSkewed(context)
                ? response.toBuilder().statusCode(HttpStatusCode.FORBIDDEN).build()
                : response;
    }

    static Instant parseSigningTime(String text) {
        return SIGNING_TIME_FORMAT.parse(text, Instant::from);
    }

    private static boolean isClockSkewed(Context.ModifyHttpResponse context) {
        Optional<Instant> signingTime =
                context.httpRequest().firstMatchingHeader("X-Amz-Date").map(S3ClockSkewInterceptor::parseSigningTime);
        Optional<Instant> storeTime = ClockSkew.getServerTime(context.httpResponse());
        return signingTime.isPresent()
                && storeTime.isPresent()
                && ClockSkew.isClockSkewed(signingTime.get(), storeTime.get());
    }
}
