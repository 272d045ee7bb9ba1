/** @file The node's HTTP API, and the types of the fields that the console reads. */

/**
 * @typedef {{id: number, owner: string | null, epoch: number, lease: boolean, lag: number, recovering: boolean,
 *   serving: boolean, in_flight: number, approving: number, held: number, inherited: number, completed: number,
 *   compensated: number, fenced_decisions: number}} Shard
 * @typedef {{id: string, reachable: boolean}} Site
 * @typedef {{node: string, site: string, has_quorum: boolean, sites: Site[],
 *   nodes: {id: string, site: string, reachable: boolean}[], shards: Shard[]}} Status
 * @typedef {{bounds_ms: number[], bucket_counts: Record<string, number[]>}} Latency
 * @typedef {{currencies: Record<string, {issued: number, balances: number, open_holds: number}>,
 *   losses?: {count: number,
 *   transfers: {id: string, missing: string, payee: number, currency: string, amount: number}[]}}} Audit
 * @typedef {{name: string, site: string, epoch: number, time: string}} Step
 * @typedef {{id: string, kind: string, key: string | null, payer: number | null, payee: number | null, amount: number,
 *   captured_amount: number, fee: number, currency: string, state: string, reason: string | null,
 *   deadline: string, reference?: string, refund_of?: string, group_id?: string, leg?: number, window?: number,
 *   payer_participant: string | null, payee_participant: string | null, refunded_amount: number | null,
 *   reason_code: string | null, transaction_id?: string,
 *   metadata?: Record<string, string>, voidable?: boolean, steps: Step[]}} Transfer
 * @typedef {{id: string, state: string, reason: string | null, failed_leg: number | null,
 *   legs: Transfer[]}} TransferGroup
 * @typedef {{id: number, currency: string, status: string, balance: number, held: number,
 *   limits?: {per_transfer?: number, daily?: number}, operator_controls?: {status: string},
 *   participant_controls?: {status: string}}} Account
 * @typedef {{transfer_id: string | null, type: string, amount: number, balance: number, time: string}} Entry
 * @typedef {{kind: "no_quorum" | "unreachable" | "takeover" | "restart" | "pause", node: string, start_ms: number,
 *   end_ms: number | null, ongoing: boolean,
 *   owner_changes: {previous_owner: string, owner: string, shards: number[]}[]}} Incident
 * @typedef {{matches: {account: number, transfer_id: string}[], next_cursor: string | null}} KeyMatchPage
 * @typedef {{name: string, delivery: "push" | "pull" | "none", streams: number,
 *   state: "available" | "signed off" | "unreachable" | "failing" | "suspended",
 *   totals: Record<string, number>}} Participant
 * @typedef {{has_quorum: boolean, nodes: string[], participants: Participant[]}} ParticipantList
 * @typedef {{id: number, state: "open" | "closing" | "closed", opened_at: string, cutoff_at: string | null,
 *   closed_at: string | null, recovered: boolean, positions?: {participant: string | null, currency: string,
 *   sent: number, received: number, fees: number, net: number, sent_count: number,
 *   received_count: number}[]}} SettlementWindow
 * @typedef {{now_ms: number, incidents: Incident[]}} Timeline
 * @typedef {{control_shard: number, nodes: {id: string, host: string, api_port: number}[]}} ClusterMap
 */

const TOKEN_STORAGE_KEY = "sagaledger.token";
const DEFAULT_TIMEOUT_MILLIS = 10_000;

/** A problem response. */
export class ApiError extends Error {
  /**
   * @param {number} status
   * @param {{code: string, detail: string}} problem
   */
  constructor(status, problem) {
    super(`${problem.code}: ${problem.detail}`);
    this.status = status;
  }
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_STORAGE_KEY);
}

/** @param {string} token */
export function saveToken(token) {
  sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
}

export function deleteToken() {
  sessionStorage.removeItem(TOKEN_STORAGE_KEY);
}

/**
 * @template Result
 * @param {string} path
 * @returns {Promise<Result>}
 */
export async function fetchJson(path, timeoutMillis = DEFAULT_TIMEOUT_MILLIS) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${getToken()}` },
    cache: "no-store",
    signal: AbortSignal.timeout(timeoutMillis),
  });
  const body = await response.json();
  if (!response.ok) {
    throw new ApiError(response.status, body);
  }
  return body;
}
