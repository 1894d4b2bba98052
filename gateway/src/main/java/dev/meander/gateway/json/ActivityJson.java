package dev.meander.gateway.json;

import dev.meander.wire.Activity;
import dev.meander.wire.CallRates;
import dev.meander.wire.ClusterStatus;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The last minutes of calls. */
public final class ActivityJson {
    private ActivityJson() {}

    /** {@code status} is null if none has come. */
    public static byte[] of(Activity gateway, @Nullable ClusterStatus status, Instant now) {
        return Json.object(json -> {
            activity(json.writeName("gateway"), gateway, now);
            if (status != null && status.hasActivity()) {
                activity(json.writeName("servers"), status.getActivity(), now);
            }
        });
    }

    static void rates(JsonGenerator json, CallRates rates) {
        json.writeNumberProperty("calls_per_s", rates.getCallsPerS())
                .writeNumberProperty("p99_ms", rates.getP99Ms())
                .writeNumberProperty("failures_per_s", rates.getFailuresPerS());
    }

    private static void activity(JsonGenerator json, Activity activity, Instant now) {
        Instant until = now.truncatedTo(ChronoUnit.MILLIS).minusMillis(activity.getEndedMsAgo());
        json.writeStartObject()
                .writeStringProperty("until", until.toString())
                .writeNumberProperty("step_s", activity.getStepMs() / 1e3);
        Json.objects(json, "steps", activity.getStepsList(), step -> rates(json, step));
        Json.objects(
                json,
                "refused",
                activity.getRefusedList(),
                refused -> json.writeStringProperty("caller", refused.getCaller())
                        .writeStringProperty("host", refused.getHost())
                        .writeStringProperty("cause", refused.getCause())
                        .writeNumberProperty("count", refused.getCount())
                        .writeNumberProperty("last_s_ago", refused.getLastMsAgo() / 1000));
        json.writeEndObject();
    }
}
