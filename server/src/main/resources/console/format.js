const DURATION_UNITS = [["days", 86_400_000], ["h", 3_600_000], ["min", 60_000], ["s", 1000]];
const BYTE_UNITS = [["TiB", 2 ** 40], ["GiB", 2 ** 30], ["MiB", 2 ** 20], ["KiB", 2 ** 10]];

function formatQuantity(value, units, baseUnit) {
  if (value === null) return "";
  const [unit, size] = units.find(([, unitSize]) => value >= unitSize) ?? [baseUnit, 1];
  return `${(value / size).toLocaleString("en", { maximumFractionDigits: 1 })} ${unit}`;
}

export function formatDuration(millis) {
  return formatQuantity(millis, DURATION_UNITS, "ms");
}

export function formatBytes(byteCount) {
  return formatQuantity(byteCount, BYTE_UNITS, "B");
}

export function formatCount(count) {
  return count === null ? "" : Math.round(count).toLocaleString("en");
}

export function formatTimestamp(micros) {
  const millis = Math.floor(micros / 1000);
  const microsDigits = String(micros - millis * 1000).padStart(3, "0");
  return new Date(millis).toISOString().replace("T", " ").replace("Z", `${microsDigits} UTC`);
}
