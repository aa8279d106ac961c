package io.livemirror.workload.query;

import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.model.Hashing;
import io.livemirror.workload.model.ParcelRows;
import io.livemirror.workload.model.Table;
import java.util.List;

/**
 * Returns every 61st parcel, which reads the whole table. Its result is too large to record, so the client reduces it
 * to a row count and a hash.
 */
public record ExportQuery(int residue) implements SummingQuery {
    public static final int MODULUS = 61;

    /** Hashes a result row, in which a null {@code courierId} is 0. */
    public static long hashRow(long parcelId, long hubId, long courierId) {
        return Hashing.mixBits(Hashing.mixBits(parcelId) + (hubId << 32) + courierId) >>> 32;
    }

    @Override
    public String formatSql() {
        return "SELECT parcel_id, hub_id, courier_id FROM parcel WHERE parcel_id %% %d = %d"
                .formatted(MODULUS, residue % MODULUS);
    }

    @Override
    public long[] computeTotals(List<List<String>> rows) {
        return new long[] {WorkloadQuery.sumColumn(rows, 0)};
    }

    @Override
    public long[] computeExpectedTotals(SourceGenerator source) {
        return new long[] {new Selection(Table.PARCEL).countCandidates(source)};
    }

    @Override
    public boolean hasExactTotals() {
        return false;
    }

    @Override
    public long[] computeSums(SourceGenerator source) {
        long[] sums = new long[2];
        source.forEachRow(Table.PARCEL, row -> {
            long parcelId = row[ParcelRows.PARCEL_ID.index()];
            if (parcelId % MODULUS == residue % MODULUS) {
                sums[0]++;
                sums[1] += hashRow(
                        parcelId, row[ParcelRows.HUB_ID.index()], Math.max(0, row[ParcelRows.COURIER_ID.index()]));
            }
        });
        return sums;
    }
}
