/** @file Turns successive readings of cumulative counters into the samples that are plotted. */

/** @import {Latency, Shard, Status} from "./api.js" */

/**
 * @typedef {{timeMillis: number, status: Status, latency: Latency}} Reading
 * @typedef {"completed" | "compensated" | "p50" | "p99" | "inFlight" | "approving" | "held"} Metric
 * @typedef {{timeMillis: number} & Record<Metric, number | null>} Sample
 */

export const WINDOW_MILLIS = 60_000;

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

  /** @param {Reading} reading */
  addReading(reading) {
    if (this.#previous !== undefined) {
      const counts = computeBucketIncrements(this.#previous.latency, reading.latency);
      this.samples.push({
        timeMillis: reading.timeMillis,
        completed: computeRate(this.#previous, reading, "completed"),
        compensated: computeRate(this.#previous, reading, "compensated"),
        p50: estimateQuantile(reading.latency.bounds_ms, counts, 0.5),
        p99: estimateQuantile(reading.latency.bounds_ms, counts, 0.99),
        inFlight: sumShards(reading.status.shards, "in_flight"),
        approving: sumShards(reading.status.shards, "approving"),
        held: sumShards(reading.status.shards, "held"),
      });
    }
    this.#previous = reading;
    this.samples = this.samples.filter((sample) => sample.timeMillis >= reading.timeMillis - WINDOW_MILLIS);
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
 * Interpolates linearly within a bucket, as Prometheus does. Returns null for an empty histogram.
 * @param {number[]} upperBounds
 * @param {number[]} counts
 * @param {number} quantile
 */
function estimateQuantile(upperBounds, counts, quantile) {
  let rank = quantile * counts.reduce((sum, count) => sum + count, 0);
  for (const [index, count] of counts.entries()) {
    if (count > 0 && rank <= count) {
      const lowerBound = upperBounds[index - 1] ?? 0;
      return lowerBound + (((upperBounds[index] ?? lowerBound) - lowerBound) * rank) / count;
    }
    rank -= count;
  }
  return null;
}
