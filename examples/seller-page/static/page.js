// Follows one seller's row of the view seller_totals. The token selects the row.
const RECONNECT_DELAY_MILLIS = 500;
// The view has a window each second. An EventSource hides heartbeats, and has no timeout of its own.
const SILENCE_TIMEOUT_MILLIS = 5000;
// After a longer interruption, the page skips to the next window.
const MAX_RESUME_AGE_MILLIS = 60_000;
const INVALID_POSITION_ERRORS = ["expired", "history_lost", "view_dropped"];
const FRACTION_DIGITS = { revenue: 2, order_count: 0, buyer_count: 0 };
const REVENUE_NUMBER = /"revenue":(-?[\d.]+)(?=[,}])/;

/**
 * @typedef {{window_start: string, window_end: string, skipped?: true, incomplete?: true,
 *   rows: Record<string, number | `${number}` | null>[]}} ResultWindow
 * @typedef {{error?: string, message: string}} Failure
 */

let lastEventId = "";
let lastEventMillis = 0;
let connectionCount = 0;

/** @param {string} id @param {string} text */
function setText(id, text) {
  document.getElementById(id)?.replaceChildren(text);
}

/** @param {ResultWindow} result */
function showWindow(result) {
  const [row] = result.rows;
  for (const [column, minimumFractionDigits] of Object.entries(FRACTION_DIGITS)) {
    const value = row === undefined ? 0 : row[column];
    const isUnknown = result.skipped || (value === null && row._error !== undefined);
    setText(column, isUnknown ? "–" : new Intl.NumberFormat(undefined, { minimumFractionDigits }).format(value ?? 0));
  }
  // A total starts later than its day if the view was created or restarted since.
  setText("heading", `Your sales since ${new Date(result.window_start).toLocaleString()}`);
  setText("status", [
    `Until ${new Date(result.window_end).toLocaleTimeString()}`,
    result.skipped && "These figures are unavailable",
    result.incomplete && "Some sales may be missing",
    row?._error && `Error: ${row._error}`,
  ].filter(Boolean).join(". "));
  document.body.classList.remove("stale");
}

/** An EventSource hides the response that refused it, so this repeats the request. @param {URL} url @returns {Promise<Failure>} */
async function fetchRefusal(url) {
  const response = await fetch(url, { signal: AbortSignal.timeout(SILENCE_TIMEOUT_MILLIS) }).catch(() => null);
  if (response === null) {
    return { message: `${url.host} does not respond, or its http.allowed-origins lacks ${location.origin}` };
  }
  return response.ok ? { message: "the connection failed" } : response.json();
}

/** Shows windows until the stream ends, as it does when the token expires or the node fails. @param {URL} url @returns {Promise<Failure>} */
function readStream(url) {
  return new Promise((resolve) => {
    const source = new EventSource(url);
    const close = (/** @type {Failure | Promise<Failure>} */ failure) => {
      clearTimeout(timer);
      source.close();
      resolve(failure);
    };
    const startTimer = () => setTimeout(() => close({ message: `no figures from ${url.host}` }), SILENCE_TIMEOUT_MILLIS);
    let timer = startTimer();
    source.onmessage = (event) => {
      clearTimeout(timer);
      timer = startTimer();
      lastEventId = event.lastEventId;
      lastEventMillis = Date.now();
      // A double cannot hold every DECIMAL, but Intl.NumberFormat formats its text exactly.
      showWindow(JSON.parse(event.data.replace(REVENUE_NUMBER, '"revenue":"$1"')));
    };
    source.onerror = (event) => {
      if (event instanceof MessageEvent) {
        close(JSON.parse(event.data));
      } else {
        close(source.readyState === EventSource.CLOSED ? fetchRefusal(url) : { message: "the connection failed" });
      }
    };
  });
}

/** Returns why the stream from the next node has ended. */
async function followView() {
  /** @type {{token: string, urls: string[]}} */
  const { token, urls } = await (await fetch("token", { signal: AbortSignal.timeout(SILENCE_TIMEOUT_MILLIS) })).json();
  const url = new URL("/v1/views/seller_totals/stream", urls[connectionCount++ % urls.length]);
  url.searchParams.set("access_token", token);
  if (Date.now() - lastEventMillis < MAX_RESUME_AGE_MILLIS) {
    url.searchParams.set("last_event_id", lastEventId);
  }
  return readStream(url);
}

async function keepFollowingView() {
  const failure = await followView().catch((/** @type {Failure} */ error) => error);
  if (INVALID_POSITION_ERRORS.includes(failure.error ?? "")) {
    lastEventMillis = 0;
  }
  document.body.classList.add("stale");
  setText("status", `Reconnecting: ${failure.message}`);
  setTimeout(keepFollowingView, RECONNECT_DELAY_MILLIS * (1 + Math.random()));
}

void keepFollowingView();
