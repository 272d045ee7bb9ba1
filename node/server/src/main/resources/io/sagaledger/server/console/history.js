/** @file Turns successive readings of cumulative counters into the samples that are plotted. */

/** @import {Latency, Shard, Status} from "./api.js" */
import { formatInteger } from "./format.js";

/**
 * @typedef {{timeMillis: number, status: Status, latency: Latency}} Reading
 * @typedef {"completed" | "compensated" | "p50" | "p99" | "inFlight" | "approving" | "held"} Metric
 * @typedef {{timeMillis: number, labels?: Partial<Record<Metric, string>>} & Record<Metric, number | null>} Sample
 */

export const WINDOW_MILLIS = 60_000;

/** The counters stop before a node detects an outage, and they catch up after its end. */
const OUTAGE_MARGIN_MILLIS = 3000;

const UNKNOWN_METRICS = {
  completed: null,
  compensated: null,
  p50: null,
  p99: null,
  inFlight: null,
  approving: null,
  held: null,
};

/**
 * Returns whether the counters of `status` are current and cover the whole cluster.
 * @param {Status} status
 * @param {number} shardCount
 */
export function hasCurrentCounters(status, shardCount) {
  return (
    status.has_quorum &&
    status.shards.length >= shardCount &&
    status.shards.every((shard) => shard.serving && !shard.recovering)
  );
}

/**
 * @param {Shard[]} shards
 * @param {"in_flight" | "approving" | "held" | "inherited" | "fenced_decisions"} field
 */
export function sumShards(shards, field) {
  return shards.reduce((sum, shard) => sum + shard[field], 0);
}

/** The samples of the last WINDOW_MILLIS. */
export class SampleHistory {
  /** @type {Sample[]} */
  samples = [];
  /** @type {Reading | undefined} */
  #previous;
  #outageMillis = -Infinity;

  /** @param {Reading} reading */
  addReading(reading) {
    const { timeMillis, status, latency } = reading;
    if (timeMillis - this.#outageMillis < OUTAGE_MARGIN_MILLIS) {
      this.#addSample({ timeMillis, ...UNKNOWN_METRICS });
      return;
    }
    if (this.#previous !== undefined && timeMillis - this.#previous.timeMillis > OUTAGE_MARGIN_MILLIS) {
      // The tab was hidden, and nothing shows when in that time the counters rose.
      this.#addSample({ timeMillis, ...UNKNOWN_METRICS });
    } else if (this.#previous !== undefined) {
      const counts = computeBucketIncrements(this.#previous.latency, latency);
      const p50 = findQuantileBucket(latency.bounds_ms, counts, 0.5);
      const p99 = findQuantileBucket(latency.bounds_ms, counts, 0.99);
      this.#addSample({
        timeMillis,
        completed: computeRate(this.#previous, reading, "completed"),
        compensated: computeRate(this.#previous, reading, "compensated"),
        p50: p50?.lowerBound ?? null,
        p99: p99?.lowerBound ?? null,
        labels: { p50: p50?.label, p99: p99?.label },
        inFlight: sumShards(status.shards, "in_flight"),
        approving: sumShards(status.shards, "approving"),
        held: sumShards(status.shards, "held"),
      });
    }
    this.#previous = reading;
  }

  /**
   * Records that the counters are unknown. No rate spans an outage.
   * @param {number} timeMillis
   */
  addOutage(timeMillis) {
    this.#previous = undefined;
    this.#outageMillis = timeMillis;
    this.samples = this.samples.map((sample) =>
      timeMillis - sample.timeMillis < OUTAGE_MARGIN_MILLIS
        ? { timeMillis: sample.timeMillis, ...UNKNOWN_METRICS }
        : sample,
    );
    this.#addSample({ timeMillis, ...UNKNOWN_METRICS });
  }

  /** @param {Sample} sample */
  #addSample(sample) {
    this.samples = [
      ...this.samples.filter(({ timeMillis }) => timeMillis >= sample.timeMillis - WINDOW_MILLIS),
      sample,
    ];
  }
}

/**
 * Sums per shard, so that a replica that returns or is rebuilt does not add its whole count to one interval.
 * @param {Reading} previous
 * @param {Reading} current
 * @param {"completed" | "compensated"} counter
 */
function computeRate(previous, current, counter) {
  const previousShards = new Map(previous.status.shards.map((shard) => [shard.id, shard]));
  let increment = 0;
  for (const shard of current.status.shards) {
    const previousShard = previousShards.get(shard.id);
    if (previousShard !== undefined && !previousShard.recovering) {
      increment += Math.max(0, shard[counter] - previousShard[counter]);
    }
  }
  return (1000 * increment) / (current.timeMillis - previous.timeMillis);
}

/**
 * Sums per node, because a restart resets that node's counts.
 * @param {Latency} previous
 * @param {Latency} current
 */
function computeBucketIncrements(previous, current) {
  const increments = Array.from({ length: current.bounds_ms.length + 1 }, () => 0);
  for (const [node, counts] of Object.entries(current.bucket_counts)) {
    const previousCounts = previous.bucket_counts[node] ?? counts;
    for (const [index, count] of counts.entries()) {
      increments[index] += Math.max(0, count - previousCounts[index]);
    }
  }
  return increments;
}

/**
 * Returns null for an empty histogram. An interpolation within the bucket could exceed the slowest transfer.
 * @param {number[]} upperBounds
 * @param {number[]} counts
 * @param {number} quantile
 */
function findQuantileBucket(upperBounds, counts, quantile) {
  let rank = quantile * counts.reduce((sum, count) => sum + count, 0);
  for (const [index, count] of counts.entries()) {
    if (count > 0 && rank <= count) {
      const lowerBound = upperBounds[index - 1] ?? 0;
      const suffix = index < upperBounds.length ? `–${formatInteger(upperBounds[index])}` : "+";
      return { lowerBound, label: formatInteger(lowerBound) + suffix };
    }
    rank -= count;
  }
  return null;
}
