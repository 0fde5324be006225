const COMPACT_FORMAT = new Intl.NumberFormat('en', {notation: 'compact', maximumSignificantDigits: 3});
const TIME_FORMAT = new Intl.DateTimeFormat('en', {
  month: 'short',
  day: 'numeric',
  hour: '2-digit',
  minute: '2-digit',
  second: '2-digit',
  hourCycle: 'h23',
});
const MINUTE_MILLIS = 60_000;
const MAX_LISTED_NAMES = 3;
const BYTE_UNITS = ['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB'];

export function formatCount(count) {
  return count.toLocaleString('en');
}

export function formatQuantity(count, singularNoun) {
  return `${formatCount(count)} ${singularNoun}${count === 1 ? '' : 's'}`;
}

export function formatRate(rate) {
  return COMPACT_FORMAT.format(Math.round(rate * 10) / 10);
}

export function formatBytes(byteCount) {
  const exponent = Math.min(BYTE_UNITS.length - 1, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  const amount = byteCount / 1024 ** exponent;
  return `${amount.toFixed(exponent === 0 || amount >= 100 ? 0 : 1)} ${BYTE_UNITS[exponent]}`;
}

export function formatMillis(millis) {
  return millis < 1000 ? `${Number(millis.toPrecision(3))} ms` : `${Number((millis / 1000).toPrecision(3))} s`;
}

export function formatDuration(millis) {
  const seconds = Math.ceil(millis / 1000);
  const minutes = Math.floor(seconds / 60);
  if (minutes >= 48 * 60) {
    return `${Math.floor(minutes / (24 * 60))} days`;
  }
  if (minutes >= 60) {
    return minutes % 60 === 0 ? `${minutes / 60} h` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
  }
  if (minutes > 0) {
    return seconds % 60 === 0 ? `${minutes} min` : `${minutes} min ${seconds % 60} s`;
  }
  return `${seconds} s`;
}

/** Rounds down to minutes, so that the text does not change with each refresh. */
export function formatAge(ageMillis) {
  const minutes = Math.floor(Math.max(0, ageMillis) / MINUTE_MILLIS);
  return minutes === 0 ? 'just now' : `${formatDuration(minutes * MINUTE_MILLIS)} ago`;
}

export function formatPercentage(fraction) {
  return `${Math.floor(100 * fraction)}%`;
}

/** In the browser's time zone. */
export function formatTime(timeMillis) {
  return TIME_FORMAT.format(timeMillis);
}

/** Names the first few of `names`, and counts the others. */
export function formatNames(names) {
  const remainder = names.length > MAX_LISTED_NAMES ? ` and ${names.length - MAX_LISTED_NAMES} more` : '';
  return names.slice(0, MAX_LISTED_NAMES).join(', ') + remainder;
}

/** Turns CATCHING_UP into "catching up". */
export function formatConstant(constant) {
  return constant.toLowerCase().replaceAll('_', ' ');
}
