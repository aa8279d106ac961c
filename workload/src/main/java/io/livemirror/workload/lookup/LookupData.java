package io.livemirror.workload.lookup;

import io.livemirror.workload.model.Hashing;
import io.livemirror.workload.suite.SuiteData;
import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Parcels and their events, as a function of the number of <em>steps</em> that have been applied. Each step updates one parcel, in a
 * scattered order, and inserts an event for it. A parcel starts with three events, and a customer has eight parcels.
 */
public final class LookupData implements SuiteData {
    static final String PARCEL = "parcel";
    static final String EVENT = "event";
    static final List<String> INDEX_DEFINITIONS = List.of(
            "CREATE INDEX IF NOT EXISTS parcel_code ON parcel (tracking_code)",
            "CREATE INDEX IF NOT EXISTS parcel_token ON parcel (token)",
            "CREATE INDEX IF NOT EXISTS parcel_customer ON parcel (customer_id)",
            "CREATE INDEX IF NOT EXISTS event_parcel ON event (parcel_id)",
            "CREATE INDEX IF NOT EXISTS event_time ON event (occurred_at)");
    static final int PARCELS_PER_CUSTOMER = 8;
    static final int EVENTS_PER_SECOND = 2;

    private static final int EVENTS_PER_PARCEL = 3;
    private static final int EVENT_DISTANCE = 100_003;
    private static final int CHUNK_ROW_COUNT = 20_000;
    private static final int HUB_COUNT = 400;
    private static final Instant START = Instant.parse("2026-01-01T00:00:00Z");
    private static final List<String> STATUSES = List.of("created", "in_transit", "at_hub", "delivered", "returned");

    private final long parcelCount;
    private final Permutation updateOrder;
    private final Permutation customerOrder;

    /** Multiplies by a prime above {@code size}, modulo {@code size}. */
    private record Permutation(long size, long factor, long inverse) {
        Permutation(long size, long prime) {
            this(
                    size,
                    prime % size,
                    BigInteger.valueOf(prime)
                            .modInverse(BigInteger.valueOf(size))
                            .longValue());
        }

        long getParcelId(long position) {
            return position % size * factor % size;
        }

        long getPosition(long parcelId) {
            return parcelId * inverse % size;
        }
    }

    public LookupData(int parcelCount) {
        this.parcelCount = parcelCount;
        updateOrder = new Permutation(parcelCount, 2_654_435_761L);
        customerOrder = new Permutation(parcelCount, 3_266_489_917L);
    }

    @Override
    public double scaleFactor() {
        return parcelCount / 1e6;
    }

    @Override
    public List<String> getTableNames() {
        return List.of(PARCEL, EVENT);
    }

    @Override
    public String formatColumns(String tableName) {
        return tableName.equals(PARCEL)
                ? "parcel_id bigint, tracking_code text, token uuid, customer_id bigint, status text, hub_id integer, version bigint"
                : "parcel_id bigint, event_id bigint, kind text, hub_id integer, occurred_at timestamptz";
    }

    @Override
    public List<String> getKeyColumnNames(String tableName) {
        return tableName.equals(PARCEL) ? List.of("parcel_id") : List.of("parcel_id", "event_id");
    }

    @Override
    public int getChunkCount(String tableName) {
        return (int) Math.ceilDiv(countInitialRows(tableName), CHUNK_ROW_COUNT);
    }

    @Override
    public List<List<@Nullable Object>> generateChunk(String tableName, int chunkIndex) {
        long start = (long) chunkIndex * CHUNK_ROW_COUNT;
        return LongStream.range(start, Math.min(start + CHUNK_ROW_COUNT, countInitialRows(tableName)))
                .mapToObj(id -> tableName.equals(PARCEL) ? createParcel(id, 0) : createEvent(id))
                .toList();
    }

    long countInitialRows(String tableName) {
        return tableName.equals(PARCEL) ? parcelCount : EVENTS_PER_PARCEL * parcelCount;
    }

    /** Returns the new rows of a table in the steps from {@code firstStep} to before {@code endStep}. */
    List<List<@Nullable Object>> createChangedRows(String tableName, long firstStep, long endStep) {
        return LongStream.range(firstStep, endStep)
                .mapToObj(step -> tableName.equals(PARCEL)
                        ? createParcel(updateOrder.getParcelId(step), step + 1)
                        : createEvent(countInitialRows(EVENT) + step))
                .toList();
    }

    List<@Nullable Object> createParcel(long parcelId, long stepCount) {
        long version = listSteps(parcelId, stepCount).count();
        long bits = Hashing.mixBits(parcelId + version * parcelCount);
        return List.of(
                parcelId,
                createTrackingCode(parcelId),
                createToken(parcelId),
                customerOrder.getPosition(parcelId) / PARCELS_PER_CUSTOMER,
                STATUSES.get(Math.floorMod(bits, STATUSES.size())),
                Math.floorMod(bits >> 8, HUB_COUNT),
                version);
    }

    List<@Nullable Object> createEvent(long eventId) {
        long bits = Hashing.mixBits(-eventId);
        return List.of(
                getParcelId(eventId),
                eventId,
                STATUSES.get(Math.floorMod(bits, STATUSES.size())),
                Math.floorMod(bits >> 8, HUB_COUNT),
                getEventTime(eventId));
    }

    long getParcelId(long eventId) {
        long step = eventId - countInitialRows(EVENT);
        return step >= 0
                ? updateOrder.getParcelId(step)
                : Math.floorMod(
                        eventId / EVENTS_PER_PARCEL - eventId % EVENTS_PER_PARCEL * EVENT_DISTANCE, parcelCount);
    }

    LongStream listEventIds(long parcelId, long stepCount) {
        return LongStream.concat(
                LongStream.range(0, EVENTS_PER_PARCEL)
                        .map(index -> (parcelId + index * EVENT_DISTANCE) % parcelCount * EVENTS_PER_PARCEL + index),
                listSteps(parcelId, stepCount).map(step -> countInitialRows(EVENT) + step));
    }

    LongStream listParcelIds(long customerId) {
        return LongStream.range(
                        customerId * PARCELS_PER_CUSTOMER,
                        Math.min(parcelCount, (customerId + 1) * PARCELS_PER_CUSTOMER))
                .map(customerOrder::getParcelId);
    }

    /** Codes and tokens are in no order, so minimums and maximums prune nothing. */
    static String createTrackingCode(long parcelId) {
        return "LM" + Long.toUnsignedString(Hashing.mixBits(parcelId), Character.MAX_RADIX);
    }

    static UUID createToken(long parcelId) {
        return new UUID(Hashing.mixBits(~parcelId), Hashing.mixBits(parcelId + Hashing.GOLDEN_GAMMA));
    }

    static Instant getEventTime(long eventId) {
        return START.plusMillis(eventId * 1000 / EVENTS_PER_SECOND);
    }

    private LongStream listSteps(long parcelId, long stepCount) {
        return LongStream.iterate(
                updateOrder.getPosition(parcelId), step -> step < stepCount, step -> step + parcelCount);
    }
}
