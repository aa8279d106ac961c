package io.livemirror.workload.lookup;

import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A query for few rows. Each run takes a random parcel id, from which its parameters derive. */
public enum SelectiveRead {
    PRIMARY_KEY("SELECT * FROM parcel WHERE parcel_id = ?"),
    UNIQUE_TEXT("SELECT * FROM parcel WHERE tracking_code = ?"),
    UNIQUE_UUID("SELECT * FROM parcel WHERE token = ?"),
    PARCEL_EVENTS("SELECT * FROM event WHERE parcel_id = ?"),
    CUSTOMER_PARCELS("SELECT * FROM parcel WHERE customer_id = ?"),
    CUSTOMER_EVENTS("SELECT e.*, p.* FROM parcel p JOIN event e USING (parcel_id) WHERE p.customer_id = ?"),
    NEWEST_EVENTS("SELECT * FROM event ORDER BY occurred_at DESC LIMIT 20"),
    NEWEST_JOINED("SELECT e.*, p.* FROM event e JOIN parcel p USING (parcel_id) ORDER BY e.occurred_at DESC LIMIT 20"),
    TIME_RANGE("SELECT * FROM event WHERE occurred_at >= ? AND occurred_at < ?");

    private static final int NEWEST_COUNT = 20;
    private static final int RANGE_EVENT_COUNT = 10 * LookupData.EVENTS_PER_SECOND;

    final String sql;

    SelectiveRead(String sql) {
        this.sql = sql;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }

    boolean isOrdered() {
        return this == NEWEST_EVENTS || this == NEWEST_JOINED;
    }

    List<Object> createParameters(long parcelId) {
        return switch (this) {
            case PRIMARY_KEY, PARCEL_EVENTS -> List.of(parcelId);
            case UNIQUE_TEXT -> List.of(LookupData.createTrackingCode(parcelId));
            case UNIQUE_UUID -> List.of(LookupData.createToken(parcelId));
            case CUSTOMER_PARCELS, CUSTOMER_EVENTS -> List.of(parcelId / LookupData.PARCELS_PER_CUSTOMER);
            case NEWEST_EVENTS, NEWEST_JOINED -> List.of();
            case TIME_RANGE ->
                List.of(
                        LookupData.getEventTime(2 * parcelId).atOffset(ZoneOffset.UTC),
                        LookupData.getEventTime(2 * parcelId + RANGE_EVENT_COUNT)
                                .atOffset(ZoneOffset.UTC));
        };
    }

    /** Returns the answer after {@code stepCount} steps. */
    Stream<List<@Nullable Object>> computeRows(LookupData data, long parcelId, long stepCount) {
        LongStream customerParcelIds = data.listParcelIds(parcelId / LookupData.PARCELS_PER_CUSTOMER);
        LongStream newestIds = LongStream.rangeClosed(1, NEWEST_COUNT)
                .map(age -> data.countInitialRows(LookupData.EVENT) + stepCount - age);
        LongFunction<List<@Nullable Object>> joiner = eventId -> {
            List<@Nullable Object> row = new ArrayList<>(data.createEvent(eventId));
            row.addAll(data.createParcel(data.getParcelId(eventId), stepCount));
            return row;
        };
        return switch (this) {
            case PRIMARY_KEY, UNIQUE_TEXT, UNIQUE_UUID -> Stream.of(data.createParcel(parcelId, stepCount));
            case PARCEL_EVENTS -> data.listEventIds(parcelId, stepCount).mapToObj(data::createEvent);
            case CUSTOMER_PARCELS -> customerParcelIds.mapToObj(id -> data.createParcel(id, stepCount));
            case CUSTOMER_EVENTS ->
                customerParcelIds
                        .flatMap(id -> data.listEventIds(id, stepCount))
                        .mapToObj(joiner);
            case NEWEST_EVENTS -> newestIds.mapToObj(data::createEvent);
            case NEWEST_JOINED -> newestIds.mapToObj(joiner);
            case TIME_RANGE ->
                LongStream.range(2 * parcelId, 2 * parcelId + RANGE_EVENT_COUNT).mapToObj(data::createEvent);
        };
    }
}
