import { describeError, fetchText, hasToken, removeToken, storeToken } from "./api.js";
import { getElement } from "./dom.js";

/** Connects the controls that store, use and remove the bearer token. */
export function addSessionListeners() {
  const input = /** @type {HTMLInputElement} */ (getElement("token-input"));
  getElement("sign-out").hidden = !hasToken();
  getElement("token-form").addEventListener("submit", (event) => {
    event.preventDefault();
    getElement("token-error").hidden = storeToken(input.value.trim());
    getElement("sign-out").hidden = !hasToken();
    input.value = "";
  });
  getElement("sign-out").addEventListener("click", () => {
    removeToken();
    // The reload also removes the results from the page.
    location.reload();
  });
  getElement("metrics-link").addEventListener("click", (event) => {
    if (hasToken()) {
      event.preventDefault();
      void openMetrics();
    }
  });
}

/** A link cannot send the token. The tab opens before the request, since a browser blocks one that opens later. */
async function openMetrics() {
  const tab = open();
  const text = await fetchText("metrics").catch(describeError);
  (tab ?? window).location.assign(URL.createObjectURL(new Blob([text], { type: "text/plain; charset=utf-8" })));
}
