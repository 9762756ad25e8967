// Follows one seller's row of the view seller_totals. The token selects the row.
const RECONNECT_DELAY_MILLIS = 500;
// After a longer interruption, the page skips to the next window.
const MAX_RESUME_AGE_MILLIS = 60_000;
const FRACTION_DIGITS = { revenue: 2, order_count: 0, buyer_count: 0 };

let lastEventId = "";
let lastEventMillis = 0;
let connectionCount = 0;

/** @param {string} id @param {string} text */
function setText(id, text) {
  document.getElementById(id)?.replaceChildren(text);
}

/** @param {{window_end: string, rows: Record<string, number>[]}} result */
function showWindow(result) {
  for (const [column, minimumFractionDigits] of Object.entries(FRACTION_DIGITS)) {
    setText(column, (result.rows[0]?.[column] ?? 0).toLocaleString(undefined, { minimumFractionDigits }));
  }
  setText("status", `Until ${new Date(result.window_end).toLocaleTimeString()}`);
}

/** Rejects when the stream ends, as it does when the token expires or the node fails. */
async function followView() {
  /** @type {{token: string, urls: string[]}} */
  const { token, urls } = await (await fetch("token")).json();
  const url = new URL("/v1/views/seller_totals/stream", urls[connectionCount++ % urls.length]);
  url.searchParams.set("access_token", token);
  if (Date.now() - lastEventMillis < MAX_RESUME_AGE_MILLIS) {
    url.searchParams.set("last_event_id", lastEventId);
  }
  const source = new EventSource(url);
  source.onmessage = (event) => {
    lastEventId = event.lastEventId;
    lastEventMillis = Date.now();
    showWindow(JSON.parse(event.data));
  };
  const event = await new Promise((resolve) => (source.onerror = resolve));
  source.close();
  throw new Error(event.data ? JSON.parse(event.data).message : "the connection failed");
}

function keepFollowingView() {
  followView().catch((error) => {
    setText("status", `Reconnecting: ${error.message}`);
    setTimeout(keepFollowingView, RECONNECT_DELAY_MILLIS * (1 + Math.random()));
  });
}

keepFollowingView();
