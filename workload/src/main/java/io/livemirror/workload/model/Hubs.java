package io.livemirror.workload.model;

import io.livemirror.core.type.DataType;
import java.util.List;
import java.util.stream.LongStream;

/** The rows of {@code hub}, a small table that only the first source has and that never changes. */
public final class Hubs {
    public static final int HUBS_PER_REGION = 40;

    private static final TextEncoder REGION_CODES = TextEncoder.createDecimalCode("region-", 2);

    /** Encodes the region of a hub id. */
    public static final TextEncoder REGIONS =
            (hubId, target) -> REGION_CODES.encodeText(hubId / HUBS_PER_REGION, target);

    static final List<Column> COLUMNS = List.of(
            Column.of(0, "hub_id", DataType.INTEGER),
            Column.ofText(1, "region", REGIONS),
            Column.ofText(2, "address", RandomText::encodeAddress));

    private Hubs() {}

    public static List<long[]> listRows(int sourceIndex) {
        return LongStream.rangeClosed(1, sourceIndex == 0 ? HubLoads.HUB_COUNT : 0)
                .mapToObj(hubId -> new long[] {hubId, hubId, hubId})
                .toList();
    }
}
