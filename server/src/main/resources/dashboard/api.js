/**
 * @typedef {{id: number, state: string, voter: boolean, http_address: string, worker_count: number,
 *   backlog_ms: number, disk_full: boolean, overload_reason: string | null, version: string | null}} NodeStatus
 * @typedef {{name: string, delay_ms: number, refusal_reason: string | null, stored_bytes: number | null,
 *   skipped_change_count: number | null, watermark: string | null}} TableStatus
 * @typedef {{client_id: string, rejected_batch_count: number, last_time: string}} RejectedClient
 * @typedef {{group: string, topic: string, lag_rows: number, lost_rows: number, retention_use: number}} GroupLag
 * @typedef {{node: number, sequencer_leader: number | null, plan: string, plan_epoch: number,
 *   worker_count: number, key_group_count: number, nodes: NodeStatus[], serving: boolean, time: string,
 *   dead_letter_count: number, tables: TableStatus[], unavailable_data: {message: string} | null,
 *   lost_commits: {message: string}[],
 *   producers: {table: string, non_idempotent_clients: RejectedClient[]}[]}} Status
 * @typedef {{time: string, input_rate: number, delay_ms: number | null, worker_count: number}} Sample
 * @typedef {{name: string, type: string}} Column
 * @typedef {{id: number, name: string, table: string, sql: string, window_ms: number, window_kind: string,
 *   window_size_ms: number, columns: Column[], key_columns: string[], ranked: boolean, rank_column: string | null,
 *   effective_time: string, window_time: string, row_stream: boolean}} View
 * @typedef {{tables: {name: string, primary_key: string[], format: string}[], views: View[]}} Catalog
 * @typedef {Record<string, unknown>} Row
 * @typedef {{window_start: string, window_end: string, row_count: string, rows: Row[], skipped?: true,
 *   incomplete?: true}} ResultWindow
 */

const TOKEN_STORAGE_KEY = "spillway.token";
const REQUEST_TIMEOUT_MILLIS = 5000;
/** A string, a number, a bracket or white space. */
const JSON_TOKEN = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*|[[\]{}\s]/g;

export class ApiError extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** Returns false, and stores nothing, if a header cannot hold the token. @param {string} token */
export function storeToken(token) {
  const isValid = /^[ -~]{1,16000}$/.test(token);
  if (isValid) {
    sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
  }
  return isValid;
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_STORAGE_KEY) !== null;
}

export function removeToken() {
  sessionStorage.removeItem(TOKEN_STORAGE_KEY);
}

/** @param {unknown} error of a request */
export function describeError(error) {
  return error instanceof ApiError ? error.message : "The node does not respond.";
}

/** @param {string} path */
export async function fetchText(path) {
  const token = sessionStorage.getItem(TOKEN_STORAGE_KEY);
  const response = await fetch(path, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  if (!response.ok) {
    throw new ApiError(response.status, (await response.json()).message);
  }
  return response.text();
}

/** @param {string} path @returns {Promise<any>} */
export async function fetchJson(path) {
  return JSON.parse(await fetchText(path));
}

/**
 * Like fetchJson, but returns each number and each nested column as its source text: a double cannot hold every BIGINT or DECIMAL.
 * @param {string} path
 * @param {number} rowDepth the number of brackets around the columns of a row
 * @returns {Promise<any>}
 */
export async function fetchExactJson(path, rowDepth = 3) {
  let depth = 0;
  return JSON.parse((await fetchText(path)).replace(JSON_TOKEN, (token) => {
    if (token === "[" || token === "{") {
      return depth++ === rowDepth ? `"${token}` : token;
    }
    if (token === "]" || token === "}") {
      return --depth === rowDepth ? `${token}"` : token;
    }
    if (depth > rowDepth) {
      return JSON.stringify(token.trim()).slice(1, -1);
    }
    return /^[-\d]/.test(token) ? `"${token}"` : token;
  }));
}
